package io.cellfleet.client;

import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.CopyOnWriteArraySet;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Writes the elements of a set in the order of their JSON. A repeated idempotency key needs the
 * same body, and {@code Set.of} iterates in another order in each process.
 *
 * <p>A set with a defined order, such as a {@code LinkedHashSet}, keeps it. Other sets of enum
 * constants are in the order of declaration.
 */
final class SortedSetSerializer extends DelegatingSerializer {
  private SortedSetSerializer(ValueSerializer<?> delegate) {
    super(delegate);
  }

  static SimpleModule createModule() {
    return new SimpleModule(SortedSetSerializer.class.getName())
        .setSerializerModifier(
            new ValueSerializerModifier() {
              @Override
              public ValueSerializer<?> modifyCollectionSerializer(
                  SerializationConfig config,
                  CollectionType type,
                  BeanDescription.Supplier description,
                  ValueSerializer<?> serializer) {
                return type.isTypeOrSubTypeOf(Set.class)
                    ? new SortedSetSerializer(serializer)
                    : serializer;
              }
            });
  }

  /** Asks the instance, because a declared type or an unmodifiable view hides the order. */
  private static boolean hasDefinedOrder(Set<?> set) {
    return set.spliterator().hasCharacteristics(Spliterator.ORDERED)
        || set instanceof EnumSet
        || set instanceof CopyOnWriteArraySet;
  }

  @Override
  protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
    return new SortedSetSerializer(delegate);
  }

  @Override
  public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
    var set = (Set<?>) value;
    if (hasDefinedOrder(set)) {
      super.serialize(set, generator, context);
    } else if (set.stream().allMatch(Enum.class::isInstance)) {
      // This may be a view of an EnumSet, whose spliterator does not report its order.
      Set<Object> constants = new LinkedHashSet<>();
      set.stream()
          .map(constant -> (Enum<?>) constant)
          .sorted(Comparator.<Enum<?>>comparingInt(Enum::ordinal).thenComparing(Enum::name))
          .forEach(constants::add);
      super.serialize(constants, generator, context);
    } else {
      serializeSorted(set, generator, context);
    }
  }

  private void serializeSorted(
      Set<?> value, JsonGenerator generator, SerializationContext context) {
    JsonNode elements;
    try (TokenBuffer buffer = context.bufferForValueConversion()) {
      super.serialize(value, buffer, context);
      elements = Json.MAPPER.readTree(buffer.asParser());
    }
    generator.writeStartArray();
    elements
        .valueStream()
        .map(element -> Map.entry(element.toString(), element))
        .sorted(Map.Entry.comparingByKey())
        .forEach(entry -> entry.getValue().serialize(generator, context));
    generator.writeEndArray();
  }
}
