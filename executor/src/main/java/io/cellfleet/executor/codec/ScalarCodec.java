package io.cellfleet.executor.codec;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A type that is one JSON token or one query parameter.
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

  /** A query string reads an unescaped plus sign as a space, which Base64 does not have. */
  Object parseParameter(String text) {
    return parseText(zeroValue instanceof byte[] ? text.replace(' ', '+') : text, Source.REQUEST);
  }

  private Object parseText(String text, Source source) {
    try {
      // A client without the schema sends one form of a time in a zone for every type.
      boolean ignoresZone = source == Source.REQUEST && "date-time".equals(schema.get("format"));
      Object value = textParser.apply(ignoresZone ? ScalarParsers.removeZoneSuffix(text) : text);
      // A stored offset may predate a change of the zone's rules, and then gives the instant.
      if (value instanceof ZonedDateTime time && source == Source.REQUEST) {
        ScalarParsers.checkOffset(time, text);
      }
      return value;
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
    return parseText(parser.getString(), source);
  }

  @Override
  public void writeValue(JsonGenerator generator, Object value) {
    switch (value) {
      case Long number -> generator.writeNumber(number.longValue());
      case Integer number -> generator.writeNumber(number.intValue());
      case Boolean flag -> generator.writeBoolean(flag);
      case byte[] bytes -> generator.writeBinary(bytes);
      default -> writeText(generator, formatText(value));
    }
  }

  /** Refuses text that could not be read back, such as NaN. */
  private void writeText(JsonGenerator generator, String text) {
    var _ = parseText(text, Source.STORAGE);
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

  /** Unlike {@code toString}, the formatters of times keep zero seconds, as RFC 3339 requires. */
  static String formatText(Object value) {
    return switch (value) {
      case String text -> text;
      case Enum<?> constant -> constant.name();
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      case LocalDateTime time -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
      case OffsetDateTime time -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time);
      case ZonedDateTime time -> DateTimeFormatter.ISO_ZONED_DATE_TIME.format(time);
      default -> value.toString();
    };
  }
}
