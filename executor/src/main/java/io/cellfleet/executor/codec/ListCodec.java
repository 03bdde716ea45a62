package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkNotNull;

import io.cellfleet.executor.WorkerThread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A {@code List}, as a JSON array. */
record ListCodec(TypeCodec elementCodec) implements TypeCodec {
  @Override
  public Object readValue(JsonParser parser, Source source) {
    if (!parser.isExpectedStartArrayToken()) {
      throw DecodingException.forToken("an array", parser);
    }
    List<Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      // Scalars run no application code, whose checks would let the heap guard stop the call.
      WorkerThread.checkCancellation();
      try {
        elements.add(elementCodec.readValue(parser, source));
      } catch (DecodingException e) {
        throw e.prependPath(Integer.toString(elements.size()));
      }
    }
    return Collections.unmodifiableList(elements);
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    generator.writeStartArray();
    // A copy of the list would precede the reservation for its JSON.
    for (Object element : (List<?>) value) {
      elementCodec.writeValue(generator, checkElement(element));
    }
    generator.writeEndArray();
  }

  @Override
  public List<TypeCodec> listChildren() {
    return List.of(elementCodec);
  }

  @Override
  public @Nullable Class<?> findRecordType() {
    return elementCodec.findRecordType();
  }

  @Override
  public boolean containsUnknownMember(JsonParser parser) {
    if (!parser.isExpectedStartArrayToken()) {
      return TypeCodec.super.containsUnknownMember(parser);
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (elementCodec.containsUnknownMember(parser)) {
        return true;
      }
    }
    return false;
  }

  static Object checkElement(@Nullable Object element) {
    return checkNotNull(element, "A list element is null");
  }

  @Override
  public void checkStorable(int listDistance) {
    elementCodec.checkStorable(listDistance + 1);
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.of(List.of());
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    generator.writeStartArray();
    elementCodec.writeSample(generator, random);
    generator.writeEndArray();
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    return Map.of("type", "array", "items", elementCodec.describeSchema(schemas));
  }
}
