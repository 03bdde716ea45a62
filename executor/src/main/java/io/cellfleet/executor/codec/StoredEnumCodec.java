package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableBiMap;
import java.lang.reflect.Field;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * An enum, as the stored name of its constant.
 *
 * @param constants the constants by their stored names
 */
record StoredEnumCodec(ImmutableBiMap<String, Enum<?>> constants) implements TypeCodec {
  /** Throws {@link IllegalArgumentException} if a stored name is invalid or not unique. */
  static StoredEnumCodec forType(Class<?> enumType) {
    Map<String, Enum<?>> constants = new LinkedHashMap<>();
    for (Enum<?> constant : (Enum<?>[]) enumType.getEnumConstants()) {
      String name = Naming.STORED.getName(getField(constant), constant.name());
      checkArgument(
          constants.put(name, constant) == null,
          "two constants of enum %s are stored as '%s'",
          enumType.getName(),
          name);
    }
    return new StoredEnumCodec(ImmutableBiMap.copyOf(constants));
  }

  static Field getField(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalArgumentException(
          "enum %s has no field %s"
              .formatted(constant.getDeclaringClass().getName(), constant.name()),
          e);
    }
  }

  boolean hasRenamedConstant() {
    return constants.entrySet().stream()
        .anyMatch(entry -> !entry.getKey().equals(entry.getValue().name()));
  }

  @Override
  public Object readValue(JsonParser parser, Source source) {
    Object constant =
        parser.hasToken(JsonToken.VALUE_STRING) ? constants.get(parser.getString()) : null;
    if (constant == null) {
      throw DecodingException.forToken("one of " + constants.keySet(), parser);
    }
    return constant;
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    generator.writeString(constants.inverse().get((Enum<?>) value));
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.empty();
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    generator.writeString(constants.keySet().asList().get(random.nextInt(constants.size())));
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    return Map.of("type", "string", "enum", constants.keySet().asList());
  }
}
