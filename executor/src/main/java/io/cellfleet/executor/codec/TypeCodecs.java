package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Builds the codec of a Java type, and refuses a type that has no stable JSON form. */
final class TypeCodecs {
  private TypeCodecs() {}

  /**
   * Returns a codec for {@code type} at the position {@code scope}.
   *
   * @throws IllegalArgumentException if the type is not supported
   */
  static TypeCodec createCodec(Type type, CodecScope scope) {
    if (type instanceof Class<?> plain) {
      if (plain.isEnum() && scope.naming() == Naming.STORED) {
        StoredEnumCodec codec = StoredEnumCodec.forType(plain);
        if (codec.hasRenamedConstant()) {
          return codec;
        }
      }
      if (plain.isRecord()) {
        return scope.findEnclosingCodec(plain).orElseGet(() -> new RecordCodec(plain, scope));
      }
      if (SealedCodec.isSealedInterface(plain)) {
        return scope.findEnclosingCodec(plain).orElseGet(() -> new SealedCodec(plain, scope));
      }
      return ScalarCodecs.findCodec(plain).orElseThrow(() -> createUnsupportedTypeError(type));
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return new ListCodec(createCodec(arguments[0], scope), /* isSet= */ false);
      }
      if (generic.getRawType().equals(Set.class)) {
        checkArgument(
            !arguments[0].equals(byte[].class),
            "unsupported type Set<byte[]>, since equal arrays are distinct elements; use a List");
        return new ListCodec(createCodec(arguments[0], scope), /* isSet= */ true);
      }
      if (generic.getRawType().equals(Map.class) && arguments[0].equals(String.class)) {
        return new MapCodec(createCodec(arguments[1], scope));
      }
    }
    throw createUnsupportedTypeError(type);
  }

  /** Returns {@code root} and each codec within it, once. */
  static Stream<TypeCodec> streamCodecs(TypeCodec root) {
    return Streams.stream(Traverser.forGraph(TypeCodec::listChildren).depthFirstPreOrder(root));
  }

  private static IllegalArgumentException createUnsupportedTypeError(Type type) {
    return new IllegalArgumentException(
        "unsupported type "
            + type.getTypeName()
            + "; expected a record, sealed interface of records, enum, String, boolean, int, long,"
            + " double, BigDecimal, UUID, byte[], Instant, LocalDate, LocalTime, LocalDateTime,"
            + " OffsetDateTime, ZonedDateTime, ZoneId or Duration, or within a record Optional<T>,"
            + " List<T>, Set<T> or Map<String, T>");
  }
}
