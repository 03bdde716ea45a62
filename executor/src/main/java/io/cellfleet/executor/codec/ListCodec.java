package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import io.cellfleet.executor.WorkerThread;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A {@code List} or {@code Set}, as a JSON array in iteration order. */
record ListCodec(TypeCodec elementCodec, boolean isSet) implements TypeCodec {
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
    return createCollection(elements);
  }

  /** Returns an unmodifiable collection. A set keeps the first of equal {@code elements}. */
  Collection<Object> createCollection(List<Object> elements) {
    return isSet
        ? Collections.unmodifiableSet(new LinkedHashSet<>(elements))
        : Collections.unmodifiableList(elements);
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    generator.writeStartArray();
    // A copy of the list would precede the reservation for its JSON.
    for (Object element : (Collection<?>) value) {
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
    return checkNotNull(element, "An element of a List or Set is null");
  }

  /** Throws if {@link ElementMatcher} could not find the predecessor of an element. */
  void checkStorable() {
    Class<?> recordType = findRecordType();
    if (recordType == null) {
      return;
    }
    checkArgument(
        elementCodec instanceof RecordCodec || elementCodec instanceof SealedCodec,
        "a stored List or Set has a collection of %s as its element; wrap that element in a record with an @ElementKey",
        recordType.getName());
    for (TypeCodec codec :
        elementCodec instanceof SealedCodec ? elementCodec.listChildren() : listChildren()) {
      checkArgument(
          isSet || ((RecordCodec) codec).isIdentifiable(),
          "record %s is an element of a stored List and has no @ElementKey; annotate the components that identify an element",
          ((RecordCodec) codec).findRecordType().getName());
    }
  }

  /** Returns what identifies {@code element}, which is a record. */
  Object getElementKey(Object element) {
    return getRecordCodec(element).getKey(element);
  }

  /** Returns the codec of {@code element}, which is a record. */
  RecordCodec getRecordCodec(Object element) {
    return elementCodec instanceof SealedCodec sealed
        ? sealed.getAlternative(element)
        : (RecordCodec) elementCodec;
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.of(isSet ? Set.of() : List.of());
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    generator.writeStartArray();
    elementCodec.writeSample(generator, random);
    generator.writeEndArray();
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    Map<String, Object> items = elementCodec.describeSchema(schemas);
    return isSet
        ? Map.of("type", "array", "items", items, "uniqueItems", true)
        : Map.of("type", "array", "items", items);
  }
}
