package io.cellfleet.client;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.std.StdDeserializer;
import tools.jackson.databind.deser.std.StdScalarDeserializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads the scalar types that Jackson converts lossily whatever its settings: it rounds a number to
 * a {@code double}, takes a number for a time, moves a time to UTC, and an empty string for null.
 */
final class ExactScalars {
  private ExactScalars() {}

  static SimpleModule createModule() {
    var module = new SimpleModule();
    addTextType(module, Instant.class, Instant::parse);
    addTextType(module, LocalDate.class, LocalDate::parse);
    addTextType(module, LocalTime.class, LocalTime::parse);
    addTextType(module, LocalDateTime.class, LocalDateTime::parse);
    addTextType(module, OffsetDateTime.class, OffsetDateTime::parse);
    addTextType(module, ZonedDateTime.class, ZonedDateTime::parse);
    addTextType(module, ZoneId.class, ZoneId::of);
    addTextType(module, byte[].class, Base64.getDecoder()::decode);
    addTextType(module, Duration.class, Duration::parse);
    addTextType(module, UUID.class, UUID::fromString);
    addNumberType(module, Double.class, Double::valueOf);
    addNumberType(module, double.class, Double::valueOf);
    addNumberType(module, Float.class, Float::valueOf);
    addNumberType(module, float.class, Float::valueOf);
    addNumberType(module, Byte.class, Byte::valueOf);
    addNumberType(module, byte.class, Byte::valueOf);
    addConvertedType(
        module,
        double[].class,
        Double[].class,
        values -> Stream.of(values).mapToDouble(Double::doubleValue).toArray(),
        null);
    addConvertedType(module, float[].class, Float[].class, ExactScalars::unboxFloats, null);
    addConvertedType(
        module, OptionalDouble.class, Double.class, OptionalDouble::of, OptionalDouble.empty());
    addConvertedType(
        module, OptionalLong.class, Long.class, OptionalLong::of, OptionalLong.empty());
    addConvertedType(
        module, OptionalInt.class, Integer.class, OptionalInt::of, OptionalInt.empty());
    return module;
  }

  private static <T> void addTextType(
      SimpleModule module, Class<T> type, Function<String, T> parser) {
    module.addDeserializer(type, new Deserializer<>(type, /* isNumber= */ false, parser));
  }

  /** A number fits if the shortest decimal form of its converted value is the same number. */
  private static <T extends Number> void addNumberType(
      SimpleModule module, Class<T> type, Function<String, T> parser) {
    Function<String, T> exactParser =
        text -> {
          T value = parser.apply(text);
          if (!isShortestForm(new BigDecimal(text), value)) {
            throw new NumberFormatException("it would be rounded to " + value);
          }
          return value;
        };
    module.addDeserializer(type, new Deserializer<>(type, /* isNumber= */ true, exactParser));
  }

  /**
   * Returns whether {@code decimal} is what a node writes for {@code value}. Before Java 19, {@code
   * toString} can return more digits (JDK-4511638). Since then it returns at least two, which makes
   * a difference for the smallest doubles.
   */
  private static boolean isShortestForm(BigDecimal decimal, Number value) {
    String shortest =
        value instanceof Float
            ? NumberOutput.toString(value.floatValue(), /* useFastWriter= */ true)
            : NumberOutput.toString(value.doubleValue(), /* useFastWriter= */ true);
    return decimal.compareTo(new BigDecimal(shortest)) == 0
        || decimal.compareTo(new BigDecimal(value.doubleValue(), new MathContext(2))) == 0;
  }

  /** Reads {@code type} as {@code boxedType}, whose deserializer Jackson's own would bypass. */
  private static <T, B> void addConvertedType(
      SimpleModule module,
      Class<T> type,
      Class<B> boxedType,
      Function<B, T> converter,
      @Nullable T absentValue) {
    module.addDeserializer(
        type,
        new StdDeserializer<T>(type) {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context) {
            return converter.apply(context.readValue(parser, boxedType));
          }

          @Override
          public @Nullable Object getNullValue(DeserializationContext context) {
            return absentValue;
          }
        });
  }

  private static float[] unboxFloats(Float[] values) {
    float[] floats = new float[values.length];
    for (int index = 0; index < values.length; index++) {
      floats[index] = values[index];
    }
    return floats;
  }

  private static final class Deserializer<T> extends StdScalarDeserializer<T> {
    private final boolean isNumber;
    private final Function<String, T> textParser;

    Deserializer(Class<T> type, boolean isNumber, Function<String, T> textParser) {
      super(type);
      this.isNumber = isNumber;
      this.textParser = textParser;
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) {
      JsonToken token = parser.currentToken();
      if (isNumber ? !token.isNumeric() : token != JsonToken.VALUE_STRING) {
        throw context.wrongTokenException(
            parser,
            handledType(),
            isNumber ? JsonToken.VALUE_NUMBER_FLOAT : JsonToken.VALUE_STRING,
            "cannot read a " + handledType().getSimpleName());
      }
      try {
        return textParser.apply(parser.getString());
      } catch (DateTimeException | IllegalArgumentException e) {
        throw context.weirdStringException(parser.getString(), handledType(), e.getMessage());
      }
    }
  }
}
