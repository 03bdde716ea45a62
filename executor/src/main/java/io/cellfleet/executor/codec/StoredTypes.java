package io.cellfleet.executor.codec;

import com.google.common.primitives.Primitives;
import io.cellfleet.core.proto.SchemaMember;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes a supported Java type as the members of a stored schema. The description omits what
 * stored JSON omits: class names, boxing and the order of components.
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

  /** Returns the record components and enum constants, at any depth, of the member {@code path}. */
  public static List<SchemaMember> listMembers(String path, Type type) {
    if (type instanceof ParameterizedType generic) {
      return listMembers(path, getElementType(generic));
    }
    Class<?> plain = (Class<?>) type;
    List<SchemaMember> members = new ArrayList<>();
    if (plain.isEnum()) {
      for (String name : StoredEnumCodec.forType(plain).constants().keySet()) {
        members.add(
            SchemaMember.newBuilder()
                .setPath(path + "." + name)
                .setKind(SchemaMember.Kind.ENUM_CONSTANT)
                .build());
      }
    } else if (plain.isRecord()) {
      for (RecordComponent component : plain.getRecordComponents()) {
        var member = new RecordMember(0, component, Naming.STORED, List.of(plain));
        String memberPath = path + "." + member.getName();
        members.add(
            SchemaMember.newBuilder()
                .setPath(memberPath)
                .setKind(SchemaMember.Kind.RECORD_COMPONENT)
                .addTypes(formatType(component.getGenericType()))
                .setRequired(member.isRequiredInStorage())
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
