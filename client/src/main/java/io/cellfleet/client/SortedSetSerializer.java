package io.cellfleet.client;

import java.util.Map;
import java.util.Set;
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
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Writes the elements of a set in the order of their JSON. A repeated idempotency key needs the
 * same body, and {@code Set.of} iterates in another order in each process.
 *
 * <p>A set with a defined order, such as a {@code LinkedHashSet}, keeps it.
 */
final class SortedSetSerializer extends DelegatingSerializer {
  /** Names, because Java 17 has no {@code SequencedSet}. */
  private static final Set<String> ORDERED_TYPE_NAMES =
      Set.of("java.util.LinkedHashSet", "java.util.SequencedSet", "java.util.SortedSet");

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
                return type.isTypeOrSubTypeOf(Set.class) && !hasDefinedOrder(type.getRawClass())
                    ? new SortedSetSerializer(serializer)
                    : serializer;
              }
            });
  }

  private static boolean hasDefinedOrder(Class<?> setType) {
    return ClassUtil.findRawSuperTypes(setType, Object.class, /* addClassItself= */ true).stream()
        .anyMatch(type -> ORDERED_TYPE_NAMES.contains(type.getName()));
  }

  @Override
  protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> delegate) {
    return new SortedSetSerializer(delegate);
  }

  @Override
  public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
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
