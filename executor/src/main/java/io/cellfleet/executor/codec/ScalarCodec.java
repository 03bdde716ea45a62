package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Primitives;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A type that is one JSON token or one query parameter. Its text is the value's {@code toString}.
 *
 * @param expected the valid values, in words, for error messages
 */
record ScalarCodec(
    Syntax syntax,
    String expected,
    Map<String, Object> schema,
    Function<String, Object> textParser,
    @Nullable Object zeroValue,
    List<?> samples)
    implements TypeCodec {
  enum Syntax {
    STRING,
    NUMBER,
    /** A number that a client may quote, so that its own JSON library does not round it. */
    NUMBER_OR_STRING,
    BOOLEAN
  }

  /** Samples are few, so that sample requests meet the keys that earlier ones wrote. */
  private static final Map<Class<?>, ScalarCodec> CODECS =
      Map.of(
          String.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "a Unicode string",
                  Map.of("type", "string"),
                  ScalarParsers::parseString,
                  "",
                  List.of("a", "sample-1", "sample-2", "échantillon", "sample text ".repeat(20))),
          Boolean.class,
              new ScalarCodec(
                  Syntax.BOOLEAN,
                  "true or false",
                  Map.of("type", "boolean"),
                  createLookup(Map.of("true", true, "false", false)),
                  false,
                  List.of(true, false)),
          Integer.class,
              new ScalarCodec(
                  Syntax.NUMBER,
                  "a 32-bit integer",
                  Map.of("type", "integer", "format", "int32"),
                  Integer::valueOf,
                  0,
                  List.of(1, 2, 5, 200)),
          Long.class,
              new ScalarCodec(
                  Syntax.NUMBER,
                  "a 64-bit integer",
                  Map.of("type", "integer", "format", "int64"),
                  Long::valueOf,
                  0L,
                  List.of(1L, 2L, 5L, 200L)),
          Double.class,
              new ScalarCodec(
                  Syntax.NUMBER,
                  "a finite number in the range of a double",
                  Map.of("type", "number", "format", "double"),
                  ScalarParsers::parseDouble,
                  0.0,
                  List.of(0.5, 2.0)),
          BigDecimal.class,
              new ScalarCodec(
                  Syntax.NUMBER_OR_STRING,
                  "a decimal with an exponent within ±%d and a length of at most %d"
                      .formatted(ScalarParsers.MAX_DECIMAL_SCALE, ScalarParsers.MAX_DECIMAL_LENGTH),
                  // Generators map a number, and in Go the format decimal, to a binary float.
                  Map.of("type", "string", "description", "A decimal number, such as 19.90."),
                  ScalarParsers::parseDecimal,
                  BigDecimal.ZERO,
                  List.of(new BigDecimal("9.95"))),
          UUID.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "a UUID of 8-4-4-4-12 hexadecimal digits",
                  Map.of("type", "string", "format", "uuid"),
                  ScalarParsers::parseUuid,
                  null,
                  List.of(new UUID(1, 1), new UUID(2, 2))),
          Instant.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 instant such as 2027-03-04T09:30:00Z",
                  Map.of("type", "string", "format", "date-time"),
                  ScalarParsers::parseInstant,
                  null,
                  List.of(Instant.EPOCH)),
          LocalDate.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 date",
                  Map.of("type", "string", "format", "date"),
                  LocalDate::parse,
                  null,
                  List.of(LocalDate.EPOCH)),
          Duration.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 duration",
                  Map.of("type", "string", "format", "duration"),
                  Duration::parse,
                  null,
                  List.of(Duration.ofMinutes(5))));

  static Optional<ScalarCodec> findCodec(Class<?> type) {
    if (!type.isEnum()) {
      return Optional.ofNullable(CODECS.get(Primitives.wrap(type)));
    }
    Map<String, Object> constants = new LinkedHashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(formatText(constant), constant);
    }
    checkArgument(!constants.isEmpty(), "enum %s has no constants", type.getName());
    return Optional.of(
        new ScalarCodec(
            Syntax.STRING,
            "one of " + constants.keySet(),
            Map.of("type", "string", "enum", List.copyOf(constants.keySet())),
            createLookup(constants),
            null,
            List.copyOf(constants.values())));
  }

  Object parseText(String text) {
    try {
      return textParser.apply(text);
    } catch (IllegalArgumentException | DateTimeException _) {
      throw DecodingException.forText(expected, text);
    }
  }

  @Override
  public Object readValue(JsonParser parser, Source source) {
    JsonToken token = parser.currentToken();
    boolean matches =
        switch (syntax) {
          case STRING -> token == JsonToken.VALUE_STRING;
          case NUMBER -> token.isNumeric();
          case NUMBER_OR_STRING ->
              token.isNumeric() || (token == JsonToken.VALUE_STRING && source == Source.REQUEST);
          case BOOLEAN -> token.isBoolean();
        };
    if (!matches) {
      throw DecodingException.forToken(expected, parser);
    }
    return parseText(parser.getString());
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    switch (value) {
      case Long number -> generator.writeNumber(number.longValue());
      case Integer number -> generator.writeNumber(number.intValue());
      case Boolean flag -> generator.writeBoolean(flag);
      default -> writeText(generator, formatText(value));
    }
  }

  /** Refuses text that could not be read back, such as NaN. */
  private void writeText(JsonGenerator generator, String text) {
    var _ = parseText(text);
    if (syntax == Syntax.STRING
        || (syntax == Syntax.NUMBER_OR_STRING && Json.getOptions(generator).quotesDecimals())) {
      generator.writeString(text);
    } else {
      generator.writeNumber(text);
    }
  }

  @Override
  public Optional<Object> findZeroValue() {
    return Optional.ofNullable(zeroValue);
  }

  @Override
  public void writeSample(JsonGenerator generator, RandomGenerator random) {
    writeValue(generator, samples.get(random.nextInt(samples.size())));
  }

  @Override
  public Map<String, Object> describeSchema(SchemaRegistry schemas) {
    return schema;
  }

  private static String formatText(Object value) {
    return value instanceof Enum<?> constant ? constant.name() : value.toString();
  }

  private static Function<String, Object> createLookup(Map<String, Object> values) {
    return text -> Optional.ofNullable(values.get(text)).orElseThrow(IllegalArgumentException::new);
  }
}
