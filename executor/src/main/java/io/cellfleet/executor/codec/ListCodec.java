package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkNotNull;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A {@code List}, as a JSON array. */
record ListCodec(TypeCodec elementCodec) implements TypeCodec {
  private record StoredElement(Object value, ByteString json) {}

  @Override
  public Object readValue(JsonParser parser, Source source) {
    if (!parser.isExpectedStartArrayToken()) {
      throw DecodingException.forToken("an array", parser);
    }
    List<Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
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
    checkElements(value).forEach(element -> elementCodec.writeValue(generator, element));
    generator.writeEndArray();
  }

  /**
   * An element inherits the unknown members of the previous element that equals it or, failing
   * that, of the first remaining one with the same key.
   */
  @Override
  public void rewriteValue(JsonGenerator generator, Object value, JsonParser previous) {
    if (elementCodec instanceof ScalarCodec || !previous.isExpectedStartArrayToken()) {
      previous.skipChildren();
      writeValue(generator, value);
      return;
    }
    List<StoredElement> unmatched = new ArrayList<>();
    while (previous.nextToken() != JsonToken.END_ARRAY) {
      ByteString json = Json.writeDocument(copy -> Json.copyValue(previous, copy));
      unmatched.add(
          new StoredElement(
              Json.readDocument(json, parser -> elementCodec.readValue(parser, Source.STORAGE)),
              json));
    }
    List<?> elements = checkElements(value);
    ByteString[] previousJson = new ByteString[elements.size()];
    unmatched = matchElements(elements, unmatched, UnaryOperator.identity(), previousJson);
    if (elementCodec instanceof RecordCodec recordCodec) {
      var _ = matchElements(elements, unmatched, recordCodec::getKey, previousJson);
    }
    generator.writeStartArray();
    for (int index = 0; index < elements.size(); index++) {
      elementCodec.replaceValue(generator, elements.get(index), previousJson[index]);
    }
    generator.writeEndArray();
  }

  /**
   * Fills empty entries of {@code previousJson} by key, and returns the unused {@code candidates}.
   */
  private static List<StoredElement> matchElements(
      List<?> elements,
      List<StoredElement> candidates,
      UnaryOperator<Object> keyFunction,
      ByteString[] previousJson) {
    Map<Object, Queue<StoredElement>> candidatesByKey = new LinkedHashMap<>();
    for (StoredElement candidate : candidates) {
      candidatesByKey
          .computeIfAbsent(keyFunction.apply(candidate.value()), _ -> new ArrayDeque<>(1))
          .add(candidate);
    }
    for (int index = 0; index < elements.size(); index++) {
      Queue<StoredElement> matches = candidatesByKey.get(keyFunction.apply(elements.get(index)));
      if (previousJson[index] == null && matches != null && !matches.isEmpty()) {
        previousJson[index] = matches.remove().json();
      }
    }
    return candidatesByKey.values().stream().flatMap(Queue::stream).toList();
  }

  private static List<?> checkElements(Object list) {
    return ((List<?>) list)
        .stream().map(element -> checkNotNull(element, "A list element is null")).toList();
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
