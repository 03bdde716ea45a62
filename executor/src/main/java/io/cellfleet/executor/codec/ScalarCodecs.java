package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Primitives;
import io.cellfleet.executor.codec.ScalarCodec.Syntax;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** The table of the supported scalar types. */
final class ScalarCodecs {
  /** Samples are few, so that sample requests meet the keys that earlier ones wrote. */
  private static final Map<Class<?>, ScalarCodec> CODECS =
      ImmutableMap.<Class<?>, ScalarCodec>builder()
          .put(
              String.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "a Unicode string",
                  Map.of("type", "string"),
                  ScalarParsers::parseString,
                  "",
                  List.of("a", "sample-1", "sample-2", "échantillon", "sample text ".repeat(20))))
          .put(
              Boolean.class,
              new ScalarCodec(
                  Syntax.BOOLEAN,
                  "true or false",
                  Map.of("type", "boolean"),
                  createLookup(Map.of("true", true, "false", false)),
                  false,
                  List.of(true, false)))
          .put(
              Integer.class,
              new ScalarCodec(
                  Syntax.NUMBER,
                  "a 32-bit integer",
                  Map.of("type", "integer", "format", "int32"),
                  Integer::valueOf,
                  0,
                  List.of(1, 2, 5, 200)))
          .put(
              Long.class,
              new ScalarCodec(
                  Syntax.NUMBER,
                  "a 64-bit integer",
                  Map.of("type", "integer", "format", "int64"),
                  Long::valueOf,
                  0L,
                  List.of(1L, 2L, 5L, 200L)))
          .put(
              Double.class,
              new ScalarCodec(
                  Syntax.NUMBER,
                  "a finite number in the range of a double",
                  Map.of("type", "number", "format", "double"),
                  ScalarParsers::parseDouble,
                  0.0,
                  List.of(0.5, 2.0)))
          .put(
              BigDecimal.class,
              new ScalarCodec(
                  Syntax.NUMBER_OR_STRING,
                  "a decimal with an exponent within ±%d and a length of at most %d"
                      .formatted(ScalarParsers.MAX_DECIMAL_SCALE, ScalarParsers.MAX_DECIMAL_LENGTH),
                  // Generators map a number, and in Go the format decimal, to a binary float.
                  Map.of("type", "string", "description", "A decimal number, such as 19.90."),
                  ScalarParsers::parseDecimal,
                  BigDecimal.ZERO,
                  List.of(new BigDecimal("9.95"))))
          .put(
              UUID.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "a UUID of 8-4-4-4-12 hexadecimal digits",
                  Map.of("type", "string", "format", "uuid"),
                  ScalarParsers::parseUuid,
                  null,
                  List.of(new UUID(1, 1), new UUID(2, 2))))
          .put(
              Instant.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 instant such as 2027-03-04T09:30:00Z",
                  Map.of("type", "string", "format", "date-time"),
                  ScalarParsers::parseInstant,
                  null,
                  List.of(Instant.EPOCH)))
          .put(
              LocalDate.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 date",
                  Map.of("type", "string", "format", "date"),
                  LocalDate::parse,
                  null,
                  List.of(LocalDate.EPOCH)))
          .put(
              Duration.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 duration",
                  Map.of("type", "string", "format", "duration"),
                  Duration::parse,
                  null,
                  List.of(Duration.ofMinutes(5))))
          .put(
              byte[].class,
              new ScalarCodec(
                  Syntax.STRING,
                  "a Base64 string",
                  Map.of("type", "string", "format", "byte"),
                  ScalarParsers::parseBytes,
                  new byte[0],
                  List.of(new byte[] {1, 2, 3})))
          .put(
              OffsetDateTime.class,
              new ScalarCodec(
                  Syntax.STRING,
                  "an ISO 8601 time with an offset such as 2027-03-04T09:30:00+01:00",
                  Map.of("type", "string", "format", "date-time"),
                  text -> OffsetDateTime.parse(ScalarParsers.normalizeDateTime(text)),
                  null,
                  List.of(OffsetDateTime.parse("2027-03-04T09:30:00+01:00"))))
          .put(LocalTime.class, createTextCodec("a time of day", "09:30:00", LocalTime::parse))
          .put(
              LocalDateTime.class,
              createTextCodec(
                  "a date and time without an offset",
                  "2027-03-04T09:30:00",
                  text -> LocalDateTime.parse(ScalarParsers.normalizeDateTime(text))))
          .put(
              ZonedDateTime.class,
              createTextCodec(
                  "a time with an offset and a time zone",
                  "2027-03-04T09:30:00+01:00[Europe/Paris]",
                  text -> ZonedDateTime.parse(ScalarParsers.normalizeDateTime(text))))
          .put(
              ZoneId.class,
              createTextCodec("a time zone", "Europe/Paris", ScalarParsers::parseZone))
          .buildOrThrow();

  private ScalarCodecs() {}

  /** Returns the codec of a string type for which OpenAPI has no format. */
  private static ScalarCodec createTextCodec(
      String description, String example, Function<String, Object> textParser) {
    String expected = description + " such as " + example;
    return new ScalarCodec(
        Syntax.STRING,
        expected,
        Map.of(
            "type", "string", "description", "A" + expected.substring(1) + ".", "example", example),
        textParser,
        null,
        List.of(textParser.apply(example)));
  }

  static Set<Class<?>> listTypes() {
    return CODECS.keySet();
  }

  static Optional<ScalarCodec> findCodec(Class<?> type) {
    if (!type.isEnum()) {
      return Optional.ofNullable(CODECS.get(Primitives.wrap(type)));
    }
    Map<String, Object> constants = new LinkedHashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(ScalarCodec.formatText(constant), constant);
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

  private static Function<String, Object> createLookup(Map<String, Object> values) {
    return text -> Optional.ofNullable(values.get(text)).orElseThrow(IllegalArgumentException::new);
  }
}
