package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkNotNull;

import io.cellfleet.executor.WorkerThread;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;

/** A {@code Map} with string keys, as a JSON object in iteration order. */
record MapCodec(TypeCodec valueCodec) implements TypeCodec {
  @Override
  public Object readValue(JsonParser parser, Source source) {
    Map<String, Object> entries = new LinkedHashMap<>();
    Json.forEachMember(
        parser,
        key -> {
          WorkerThread.checkCancellation();
          if (entries.put(key, valueCodec.readValue(parser, source)) != null) {
            throw new DecodingException("given more than once");
          }
        });
    return Collections.unmodifiableMap(entries);
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    generator.writeStartObject();
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
      valueCodec.writeValue(generator, startEntry(generator, entry));
    }
    generator.writeEndObject();
  }

  /** Writes the key of {@code entry}, and returns its value. */
  static Object startEntry(JsonGenerator generator, Map.Entry<?, ?> entry) {
    String key = (String) entry.getKey();
    Object value = checkNotNull(entry.getValue(), "The value of map key '%s' is null", key);
    Json.checkMemberName(key);
    generator.writeName(key);
    return value;
  }

  @Override
  public List<TypeCodec> listChildren() {
    return List.of(valueCodec);
  }

  @Override
  public @Nullable Class<?> findRecordType() {
    return valueCodec.findRecordType();
  }

  @Override
  public boolean containsUnknownMember(JsonParser parser) {
    if (!parser.isExpectedStartObjectToken()) {
      return TypeCodec.super.containsUnknownMember(parser);
    }
    while (parser.nextName() != null) {
      parser.nextToken();
      if (valueCodec.containsUnknownMember(parser)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.of(Map.of());
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    generator.writeStartObject().writeName("sample");
    valueCodec.writeSample(generator, random);
    generator.writeEndObject();
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    return Map.of("type", "object", "additionalProperties", valueCodec.describeSchema(schemas));
  }
}
