package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Pattern;
import tools.jackson.core.StreamReadConstraints;

/**
 * Parsers for the scalar types whose JDK parser turns some malformed text into another value. Each
 * throws {@link IllegalArgumentException} or {@link DateTimeParseException} instead.
 */
final class ScalarParsers {
  /** Arithmetic on a short literal such as {@code 1e999999999} would otherwise take minutes. */
  static final int MAX_DECIMAL_SCALE = 1000;

  /** The limit of a JSON number, applied to quoted ones too. Parsing takes quadratic time. */
  static final int MAX_DECIMAL_LENGTH = StreamReadConstraints.DEFAULT_MAX_NUM_LEN;

  private static final CharMatcher DECIMAL_CHARACTERS =
      CharMatcher.anyOf("0123456789+-.eE").precomputed();

  private static final Pattern DATE_AND_SPACE = Pattern.compile("^([-+0-9]+) ");

  private static final Pattern ZONE_SUFFIX = Pattern.compile("\\[[\\w/+ -]++]\\z");

  private ScalarParsers() {}

  /** Refuses an unpaired surrogate, which has no UTF-8 form. */
  static String parseString(String text) {
    var _ = Utf8.encodedLength(text);
    return text;
  }

  /** Refuses overflow, underflow to zero, and Java literals such as {@code 7d}. */
  static double parseDouble(String text) {
    checkArgument(text.length() <= MAX_DECIMAL_LENGTH && DECIMAL_CHARACTERS.matchesAllOf(text));
    double value = Double.parseDouble(text);
    checkArgument(Double.isFinite(value) && (value != 0 || new BigDecimal(text).signum() == 0));
    return value;
  }

  static BigDecimal parseDecimal(String text) {
    checkArgument(text.length() <= MAX_DECIMAL_LENGTH);
    BigDecimal value = new BigDecimal(text);
    checkArgument(value.scale() >= -MAX_DECIMAL_SCALE && value.scale() <= MAX_DECIMAL_SCALE);
    return value;
  }

  /** Refuses groups of the wrong length, which {@link UUID#fromString} pads or truncates. */
  static UUID parseUuid(String text) {
    UUID value = UUID.fromString(text);
    checkArgument(Ascii.equalsIgnoreCase(value.toString(), text));
    return value;
  }

  /** Refuses a leap second, which {@link Instant#parse} reads as the second before it. */
  static Instant parseInstant(String text) {
    try {
      TemporalAccessor parsed = DateTimeFormatter.ISO_INSTANT.parse(text);
      checkArgument(!parsed.query(DateTimeFormatter.parsedLeapSecond()));
      return Instant.from(parsed);
    } catch (DateTimeParseException _) {
      // This format makes the seconds optional, but does not reach Instant.MIN and Instant.MAX.
      return OffsetDateTime.parse(normalizeDateTime(text)).toInstant();
    }
  }

  /**
   * RFC 3339 permits a space between the date and the time. A later space is a plus sign that a
   * query string did not escape.
   */
  static String normalizeDateTime(String text) {
    return DATE_AND_SPACE.matcher(text).replaceFirst("$1T").replace(' ', '+');
  }

  /** Removes a zone such as {@code [Europe/Paris]}, which RFC 9557 lets a reader ignore. */
  static String removeZoneSuffix(String text) {
    return text.endsWith("]") ? ZONE_SUFFIX.matcher(text).replaceFirst("") : text;
  }

  /** A space is a plus sign that a query string did not escape. */
  static ZoneId parseZone(String text) {
    return ZoneId.of(text.replace(' ', '+'));
  }

  /**
   * Refuses a {@code text} whose offset its zone does not have at that time. Its parsed {@code
   * time} has another time of day.
   */
  static void checkOffset(ZonedDateTime time, String text) {
    ZoneOffset offset =
        DateTimeFormatter.ISO_ZONED_DATE_TIME.parse(normalizeDateTime(text), ZoneOffset::from);
    // RFC 9557 reads Z as an instant whose local offset is unknown.
    if (!offset.equals(time.getOffset()) && !text.contains("Z[")) {
      throw DecodingException.forText(
          "the offset %s, which %s has at that instant".formatted(time.getOffset(), time.getZone()),
          text);
    }
  }

  /** Accepts both alphabets of RFC 4648, with or without padding. */
  static byte[] parseBytes(String text) {
    return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
  }
}
