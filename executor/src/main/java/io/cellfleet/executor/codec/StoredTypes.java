package io.cellfleet.executor.codec;

import static java.util.stream.Collectors.toSet;

import com.google.common.primitives.Primitives;
import io.cellfleet.api.StoredAs;
import io.cellfleet.core.proto.SchemaMember;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Describes a supported Java type as the members of a stored schema. The description omits what
 * stored JSON omits: class names and boxing.
 */
public final class StoredTypes {
  private StoredTypes() {}

  /** Returns a name such as {@code Optional<List<record>>}. */
  public static String formatType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return formatType(generic.getRawType()) + "<" + formatType(getElementType(generic)) + ">";
    }
    Class<?> plain = Primitives.unwrap((Class<?>) type);
    return plain.isRecord() ? "record" : plain.isEnum() ? "enum" : plain.getSimpleName();
  }

  /**
   * Returns the record components and enum constants, at any depth, of the member {@code path}, in
   * declaration order.
   */
  public static List<SchemaMember> listMembers(String path, Type type) {
    if (type instanceof ParameterizedType generic) {
      return listMembers(path, getElementType(generic));
    }
    Class<?> plain = (Class<?>) type;
    List<SchemaMember> members = new ArrayList<>();
    if (plain.isEnum()) {
      Set<String> annotatedNames =
          Stream.of(plain.getFields())
              .filter(field -> field.isAnnotationPresent(StoredAs.class))
              .map(field -> Naming.STORED.getName(field, field.getName()))
              .collect(toSet());
      for (String name : StoredEnumCodec.forType(plain).constants().keySet()) {
        members.add(
            SchemaMember.newBuilder()
                .setPath(path + "." + name)
                .setKind(SchemaMember.Kind.ENUM_CONSTANT)
                .setStoredAs(annotatedNames.contains(name))
                .build());
      }
    } else if (plain.isRecord()) {
      var codec = new RecordCodec(plain, CodecScope.createRoot(Naming.STORED));
      for (RecordMember member : codec.getMembers()) {
        RecordComponent component = plain.getRecordComponents()[member.getIndex()];
        String memberPath = path + "." + member.getName();
        members.add(
            SchemaMember.newBuilder()
                .setPath(memberPath)
                .setKind(SchemaMember.Kind.RECORD_COMPONENT)
                .addTypes(formatType(component.getGenericType()))
                .setRequired(member.isRequiredInStorage())
                .setStoredAs(component.isAnnotationPresent(StoredAs.class))
                .build());
        members.addAll(listMembers(memberPath, component.getGenericType()));
      }
    }
    return members;
  }

  /** Returns whether cell code can store a value of {@code type}. */
  public static boolean isStorable(Class<?> type) {
    try {
      var _ = ValueCodec.forState(type);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static Type getElementType(ParameterizedType container) {
    return List.of(container.getActualTypeArguments()).getLast();
  }
}
