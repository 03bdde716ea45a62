package io.cellfleet.executor.codec;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells whether code could change a value in place. */
final class ModifiableValues {
  private ModifiableValues() {}

  /**
   * Returns whether {@code value}, of the type of {@code codec}, is or contains a modifiable array
   * or collection.
   */
  static boolean isModifiable(TypeCodec codec, @Nullable Object value) {
    return switch (value) {
      case null -> false;
      case byte[] bytes -> bytes.length > 0;
      case Optional<?> optional -> isModifiable(codec, optional.orElse(null));
      case Collection<?> elements ->
          !isImmutable(elements) || hasModifiableElement(codec, elements);
      case Map<?, ?> map -> !isImmutable(map) || hasModifiableElement(codec, map.values());
      default ->
          switch (codec) {
            case SealedCodec sealed -> isModifiable(sealed.getAlternative(value), value);
            case RecordCodec record ->
                record.getMembers().stream()
                    .anyMatch(
                        member -> isModifiable(member.getCodec(), member.findComponent(value)));
            default -> false;
          };
    };
  }

  private static boolean hasModifiableElement(TypeCodec codec, Collection<?> elements) {
    return elements.stream()
        .anyMatch(element -> isModifiable(codec.listChildren().getFirst(), element));
  }

  /** {@code copyOf} returns its argument if that is one of the JDK's unmodifiable collections. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isImmutable(Object collection) {
    return switch (collection) {
      case List<?> list -> list == Collections.emptyList() || list == List.copyOf(list);
      case Set<?> set -> set == Collections.emptySet() || set == Set.copyOf(set);
      case Map<?, ?> map -> map == Collections.emptyMap() || map == Map.copyOf(map);
      default -> false;
    };
  }
}
