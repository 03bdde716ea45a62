package io.cellfleet.executor.codec;

import com.google.common.primitives.Primitives;
import io.cellfleet.api.StoredAs;
import io.cellfleet.core.proto.SchemaMember;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Describes a supported Java type as the members of a stored schema. The description omits what
 * stored JSON omits: class names and boxing.
 */
public final class StoredTypes {
  /** The JSON member that names the record of a sealed interface. */
  public static final String TYPE_MEMBER = SealedCodec.TYPE_MEMBER;

  private static final Pattern RECURSIVE_TYPE = Pattern.compile("recursive\\((\\d+)\\)");

  private StoredTypes() {}

  /** Returns a name such as {@code Optional<List<record>>}. */
  public static String formatType(Type type) {
    return formatType(type, /* recursionDistance= */ 0);
  }

  /**
   * {@code recursionDistance} is positive if the innermost type is that many levels further out.
   */
  private static String formatType(Type type, int recursionDistance) {
    if (type instanceof ParameterizedType generic) {
      return "%s<%s>"
          .formatted(
              formatType(generic.getRawType()),
              formatType(getElementType(generic), recursionDistance));
    }
    Class<?> plain = Primitives.unwrap((Class<?>) type);
    if (recursionDistance > 0) {
      return "recursive(" + recursionDistance + ")";
    }
    if (SealedCodec.isSealedInterface(plain)) {
      return "sealed";
    }
    return plain.isRecord() ? "record" : plain.isEnum() ? "enum" : plain.getSimpleName();
  }

  /**
   * Returns the record components, enum constants and sealed alternatives, at any depth, of the
   * member {@code path}, in declaration order. A recursive type has its members only at its
   * outermost position.
   */
  public static List<SchemaMember> listMembers(String path, Class<?> type) {
    List<SchemaMember> members = new ArrayList<>();
    TypeCodec codec = TypeCodecs.createCodec(type, CodecScope.createRoot(Naming.STORED));
    addMembers(path, type, codec, new ArrayList<>(), members);
    return members;
  }

  /** {@code ancestors} has the codecs around {@code codec}, outermost first. */
  private static void addMembers(
      String path,
      Class<?> type,
      TypeCodec codec,
      List<TypeCodec> ancestors,
      List<SchemaMember> members) {
    ancestors.addLast(codec);
    if (codec instanceof RecordCodec record) {
      record.getMembers().forEach(member -> addComponent(path, member, ancestors, members));
    } else if (codec instanceof SealedCodec sealed) {
      sealed
          .getAlternatives()
          .forEach((name, alternative) -> {
            Class<?> recordType = alternative.findRecordType();
            members.add(createChoice(path + "." + name, recordType));
            addMembers(path + "." + name, recordType, alternative, ancestors, members);
          });
    } else if (type.isEnum()) {
      StoredEnumCodec.forType(type)
          .constants()
          .forEach((name, constant) ->
              members.add(createChoice(path + "." + name, StoredEnumCodec.getField(constant))));
    }
    ancestors.removeLast();
  }

  private static void addComponent(
      String recordPath,
      RecordMember member,
      List<TypeCodec> ancestors,
      List<SchemaMember> members) {
    TypeCodec innermostCodec = member.getCodec();
    while (innermostCodec instanceof ListCodec || innermostCodec instanceof MapCodec) {
      innermostCodec = innermostCodec.listChildren().getFirst();
    }
    RecordComponent component = member.getRecordComponent();
    Type innermostType = component.getGenericType();
    while (innermostType instanceof ParameterizedType generic) {
      innermostType = getElementType(generic);
    }
    int recursionDistance = ancestors.reversed().indexOf(innermostCodec) + 1;
    String path = recordPath + "." + member.getName();
    members.add(
        SchemaMember.newBuilder()
            .setPath(path)
            .setKind(SchemaMember.Kind.RECORD_COMPONENT)
            .addTypes(formatType(component.getGenericType(), recursionDistance))
            .setRequired(member.isRequiredInStorage())
            .setStoredAs(component.isAnnotationPresent(StoredAs.class))
            .build());
    if (recursionDistance == 0) {
      addMembers(path, (Class<?>) innermostType, innermostCodec, ancestors, members);
    }
  }

  /** An alternative evolves like an enum constant, so it has that kind, which 0.3.0 knows. */
  private static SchemaMember createChoice(String path, AnnotatedElement declaration) {
    return SchemaMember.newBuilder()
        .setPath(path)
        .setKind(SchemaMember.Kind.ENUM_CONSTANT)
        .setStoredAs(declaration.isAnnotationPresent(StoredAs.class))
        .build();
  }

  /** If the member {@code path} has a recursive {@code type}, returns the path of its members. */
  public static Optional<String> findRecursionTarget(String path, String type) {
    Matcher matcher = RECURSIVE_TYPE.matcher(type);
    if (!matcher.find()) {
      return Optional.empty();
    }
    String target = path;
    for (int distance = Integer.parseInt(matcher.group(1)); distance > 0; distance--) {
      target = target.substring(0, target.lastIndexOf('.'));
    }
    return Optional.of(target);
  }

  /** Returns the supported types that are one JSON token, except enums. */
  public static Set<Class<?>> listScalarTypes() {
    return ScalarCodecs.listTypes();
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
