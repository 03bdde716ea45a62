package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkNotNull;

import io.cellfleet.executor.WorkerThread;
import io.cellfleet.executor.codec.RecordSources.StateView;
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
    StateView sources = Json.findSources(parser);
    long unknownMemberCount = sources == null ? 0 : sources.getUnknownMemberCount();
    int startOffset = sources == null ? 0 : Json.getTokenOffset(parser);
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
    if (sources != null
        && sources.getUnknownMemberCount() > unknownMemberCount
        && elementCodec instanceof RecordCodec recordCodec) {
      sources.addList(elements, recordCodec, Json.sliceFrom(parser, startOffset));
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

  /** Each element is written as the successor of the one that {@link ElementMatcher} finds. */
  @Override
  public void rewriteValue(JsonGenerator generator, Object value, JsonParser previous) {
    List<?> elements = ((List<?>) value).stream().map(ListCodec::checkElement).toList();
    // The elements of another stored list contain no record.
    if (!(elementCodec instanceof RecordCodec recordCodec)
        || elements.isEmpty()
        || !previous.isExpectedStartArrayToken()) {
      previous.skipChildren();
      writeValue(generator, value);
      return;
    }
    List<ElementMatcher.StoredElement> stored = new ArrayList<>();
    while (previous.nextToken() != JsonToken.END_ARRAY) {
      int startOffset = Json.getTokenOffset(previous);
      Object element = recordCodec.readValue(previous, Source.STORAGE);
      stored.add(new ElementMatcher.StoredElement(element, Json.sliceFrom(previous, startOffset)));
    }
    StateView sources = Json.findSources(generator);
    var matcher = new ElementMatcher(elements, stored, recordCodec, sources);
    generator.writeStartArray();
    for (int index = 0; index < elements.size(); index++) {
      recordCodec.replaceValue(generator, elements.get(index), matcher.findPreviousJson(index));
    }
    generator.writeEndArray();
    if (sources != null && ElementIndexes.hasRepeatedKey(elements, recordCodec::getKey)) {
      // A further write of the transaction replaces this list.
      for (int index = 0; index < elements.size(); index++) {
        sources
            .getElementIndexes()
            .setPosition(elements.get(index), index, matcher.findPreviousJson(index));
      }
    }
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

  private static Object checkElement(@Nullable Object element) {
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
