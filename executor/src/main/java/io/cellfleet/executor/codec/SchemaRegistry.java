package io.cellfleet.executor.codec;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The named schemas of one OpenAPI document: one per record or sealed interface. Not thread-safe.
 */
public final class SchemaRegistry {
  /** A record has a second schema, with the member that names it, within a sealed interface. */
  private record SchemaKey(Class<?> type, boolean isAlternative) {}

  private final Map<SchemaKey, String> names = new HashMap<>();
  private final Map<String, Object> schemas = new TreeMap<>();

  /** Returns the schema of {@code type}, which for a record is a reference. */
  public Map<String, Object> describeType(Class<?> type) {
    return TypeCodecs.createCodec(type, CodecScope.createRoot(Naming.JAVA)).describeSchema(this);
  }

  /** Returns one query parameter per component of {@code recordType}. */
  public List<Map<String, Object>> describeParameters(Class<?> recordType) {
    return new RecordCodec(recordType, CodecScope.createRoot(Naming.JAVA)).describeParameters(this);
  }

  /** Returns the value of {@code components.schemas}. */
  public Map<String, Object> getSchemas() {
    return Collections.unmodifiableMap(schemas);
  }

  /** Returns a reference to the schema of {@code type}, which {@code describer} builds once. */
  Map<String, Object> registerSchema(
      Class<?> type, boolean isAlternative, Supplier<Map<String, Object>> describer) {
    var key = new SchemaKey(type, isAlternative);
    String name = names.get(key);
    if (name == null) {
      name = chooseName(type);
      // A recursive type finds this name while it is described.
      names.put(key, name);
      schemas.put(name, describer.get());
    }
    return Map.of("$ref", "#/components/schemas/" + name);
  }

  /** {@code Cart.Item} becomes {@code CartItem}, or {@code CartItem2} if that name is in use. */
  private String chooseName(Class<?> type) {
    Class<?> enclosing = type.getEnclosingClass();
    String baseName =
        ((enclosing == null ? "" : enclosing.getSimpleName()) + type.getSimpleName())
            .replaceAll("\\W", "_");
    String name = baseName;
    for (int suffix = 2; names.containsValue(name); suffix++) {
      name = baseName + suffix;
    }
    return name;
  }
}
