package io.cellfleet.executor.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;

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
      return plain.isRecord()
          ? new RecordCodec(plain, scope)
          : ScalarCodec.findCodec(plain).orElseThrow(() -> createUnsupportedTypeError(type));
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return new ListCodec(createCodec(arguments[0], scope));
      }
      if (generic.getRawType().equals(Map.class) && arguments[0].equals(String.class)) {
        return new MapCodec(createCodec(arguments[1], scope));
      }
    }
    throw createUnsupportedTypeError(type);
  }

  private static IllegalArgumentException createUnsupportedTypeError(Type type) {
    return new IllegalArgumentException(
        "unsupported type "
            + type.getTypeName()
            + "; expected a record, enum, String, boolean, int, long, double, BigDecimal, UUID,"
            + " Instant, LocalDate or Duration, or within a record Optional<T>, List<T> or"
            + " Map<String, T>");
  }
}
