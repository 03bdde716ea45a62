package io.cellfleet.cli.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.cli.inspection.StoredJson;
import io.cellfleet.core.proto.MethodSignature;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.SchemaMember;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.core.storage.schema.SchemaTypes;
import io.cellfleet.executor.codec.ArgumentCodec;
import io.cellfleet.executor.codec.StoredTypes;
import io.cellfleet.executor.codec.ValueCodec;
import java.time.ZonedDateTime;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks imported JSON against the fleet's recorded schema. A node would read a misspelled name as
 * an absent one, without an error. Every method throws {@link IllegalArgumentException}, with the
 * member's path, for JSON that no version of the application stores. Immutable.
 */
final class SchemaChecker {
  private static final Pattern CONTAINER_TYPE = Pattern.compile("(Optional|List|Set|Map)<(.*)>");

  private static final Map<String, Class<?>> SCALAR_TYPES =
      Maps.uniqueIndex(StoredTypes.listScalarTypes(), StoredTypes::formatType);

  /** Lets the decoder of a client's argument check a time's offset. */
  record ZonedArgument(ZonedDateTime time) {}

  private static final ArgumentCodec ZONED_ARGUMENT_CODEC =
      ArgumentCodec.forJsonBody(ZonedArgument.class);

  private final boolean allowsOutdatedOffsets;
  private final Set<String> paths = new HashSet<>();

  /** The tasks, and the handlers that take an outcome. */
  private final Set<String> nonAlarmMethodPaths = new HashSet<>();

  private final SetMultimap<String, String> typesByPath = LinkedHashMultimap.create();
  private final SetMultimap<String, String> requiredNamesByPath = LinkedHashMultimap.create();

  /** The states with computed names, by their paths. */
  private final Map<String, Predicate<String>> statePatterns = new LinkedHashMap<>();

  /**
   * @param allowsOutdatedOffsets whether a {@code ZonedDateTime} may have an offset that its zone
   *     does not have, as a stored one does after a change of the zone's rules
   */
  SchemaChecker(RecordedSchema schema, boolean allowsOutdatedOffsets) {
    this.allowsOutdatedOffsets = allowsOutdatedOffsets;
    schema.getMethodsList().stream()
        .filter(MethodSignature::getTask)
        .forEach(task -> nonAlarmMethodPaths.add(task.getPath()));
    schema
        .getMembersList()
        .forEach(entry -> {
          SchemaMember member = entry.getMember();
          addMember(member.getPath(), member);
          if (!entry.getRemoved() && member.getPath().endsWith(SchemaPaths.OUTCOME_SUFFIX)) {
            nonAlarmMethodPaths.add(member.getPath().replace(SchemaPaths.OUTCOME_SUFFIX, ""));
          }
          if (!entry.getRemoved() && SchemaTypes.isRequiredInStoredValue(member)) {
            int nameIndex = member.getPath().lastIndexOf('.');
            requiredNamesByPath.put(
                member.getPath().substring(0, nameIndex),
                member.getPath().substring(nameIndex + 1));
          }
        });
    // Only a class records a state that cell code has opened by reflection.
    schema
        .getClassesList()
        .forEach(stored ->
            stored
                .getMembersList()
                .forEach(member -> addMember(stored.getPath() + member.getPath(), member)));
  }

  private void addMember(String path, SchemaMember member) {
    paths.add(path);
    typesByPath.putAll(path, member.getTypesList());
    if (member.getKind() == SchemaMember.Kind.STATE && path.contains(SchemaPaths.WILDCARD)) {
      statePatterns.put(path, SchemaPaths.createMatcher(path));
    }
  }

  /** A fleet of the example types records no member, so every name passes. */
  boolean isEmpty() {
    return paths.isEmpty();
  }

  void checkPath(String path) {
    checkArgument(isEmpty() || paths.contains(path), "the fleet's schema has no %s", path);
  }

  /** {@code statePath} is like {@code cart.note} or {@code cart.items[String]}. */
  void checkState(String statePath, JsonNode value) {
    checkMember(
        paths.contains(statePath)
            ? statePath
            : statePatterns.entrySet().stream()
                .filter(pattern -> pattern.getValue().test(statePath))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(statePath),
        value);
  }

  /** {@code methodPath} is like {@code cart.expire()}. */
  void checkAlarmMethod(String methodPath, JsonNode argument) {
    checkPath(methodPath);
    checkArgument(
        !nonAlarmMethodPaths.contains(methodPath),
        "%s is a task or takes an outcome, so no alarm can call it",
        methodPath);
    checkValue(methodPath, "record", argument);
  }

  /**
   * A member has several types if the application has widened it, or has several classes for it.
   */
  private void checkMember(String path, JsonNode value) {
    checkPath(path);
    IllegalArgumentException lastMismatch = null;
    for (String type : typesByPath.get(path)) {
      try {
        checkValue(path, type, value);
        return;
      } catch (IllegalArgumentException mismatch) {
        lastMismatch = mismatch;
      }
    }
    if (lastMismatch != null) {
      throw lastMismatch;
    }
  }

  private void checkValue(String path, String type, JsonNode value) {
    Matcher container = CONTAINER_TYPE.matcher(type);
    String outerType = container.matches() ? container.group(1) : type;
    switch (outerType) {
      case "Optional" -> {
        if (!value.isNull()) {
          checkValue(path, container.group(2), value);
        }
      }
      case "List", "Set", "Map" -> {
        checkNodeType(
            outerType.equals("Map") ? value.isObject() : value.isArray(), path, type, value);
        value.forEach(element -> checkValue(path, container.group(2), element));
        if (outerType.equals("Set")) {
          checkDistinct(path, container.group(2), value);
        }
      }
      case "record" -> {
        checkNodeType(value.isObject(), path, type, value);
        value.forEachEntry((name, member) -> checkMember(appendName(path, name), member));
        requiredNamesByPath
            .get(path)
            .forEach(name -> checkArgument(value.has(name), "%s lacks its member %s", path, name));
      }
      case "sealed" -> {
        checkNodeType(value.isObject(), path, type, value);
        checkAlternative(path, (ObjectNode) value);
      }
      case "enum" -> {
        checkNodeType(value.isString(), path, type, value);
        checkPath(appendName(path, value.asString()));
      }
      default ->
          StoredTypes.findRecursionTarget(path, type)
              .ifPresentOrElse(
                  target -> checkValue(target, isSealed(target) ? "sealed" : "record", value),
                  () -> checkScalar(path, type, value));
    }
  }

  /** A name with a dot would match the path of a nested member. */
  private static String appendName(String path, String name) {
    checkArgument(!name.contains("."), "%s has no member '%s'", path, name);
    return path + "." + name;
  }

  /**
   * A cell reads only the first of equal elements. A record may have an array, which equals no
   * other.
   */
  private static void checkDistinct(String path, String elementType, JsonNode set) {
    Set<JsonNode> elements = new HashSet<>();
    if (!elementType.equals("byte[]")) {
      set.valueStream()
          .filter(JsonNode::isValueNode)
          .forEach(element ->
              checkArgument(elements.add(element), "the Set %s has %s twice", path, element));
    }
  }

  private void checkAlternative(String path, ObjectNode value) {
    ObjectNode components = value.objectNode().setAll(value);
    JsonNode name = components.remove(StoredTypes.TYPE_MEMBER);
    checkArgument(
        name != null && name.isString(), "%s lacks its member %s", path, StoredTypes.TYPE_MEMBER);
    String alternativePath = appendName(path, name.asString());
    checkPath(alternativePath);
    checkValue(alternativePath, "record", components);
  }

  private boolean isSealed(String path) {
    return typesByPath.get(path).stream().anyMatch(type -> type.contains("sealed"));
  }

  private void checkScalar(String path, String type, JsonNode value) {
    Class<?> scalarType = SCALAR_TYPES.get(type);
    checkArgument(scalarType != null, "%s has the type %s, which this release lacks", path, type);
    try {
      var _ = new ValueCodec<>(scalarType).decodeValue(StoredJson.encodeValue(value), path);
    } catch (RuntimeException failure) {
      throw new IllegalArgumentException("%s is no %s".formatted(path, type), failure);
    }
    if (scalarType == ZonedDateTime.class && !allowsOutdatedOffsets) {
      checkOffset(path, value);
    }
  }

  private static void checkOffset(String path, JsonNode time) {
    try {
      var _ =
          ZONED_ARGUMENT_CODEC.decodeArgument(
              StoredJson.encodeValue(JsonNodeFactory.instance.objectNode().set("time", time)));
    } catch (InvalidArgumentException failure) {
      throw new IllegalArgumentException(
          ("%s would be read with another time of day (if its zone's rules have changed since it"
                  + " was stored, pass --allow-outdated-offsets)")
              .formatted(path),
          failure);
    }
  }

  private static void checkNodeType(boolean matches, String path, String type, JsonNode value) {
    checkArgument(matches, "%s has the JSON type %s, expected %s", path, value.getNodeType(), type);
  }
}
