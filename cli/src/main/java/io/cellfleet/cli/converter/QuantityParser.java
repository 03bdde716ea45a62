package io.cellfleet.cli.converter;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses a non-negative decimal number followed by a case-insensitive unit. Zero needs no unit.
 *
 * @param expectedFormat describes valid input in error messages
 * @param multipliers the number of base units in each lower-case unit
 */
record QuantityParser(String expectedFormat, Map<String, Long> multipliers) {
  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*([a-z]*)");

  long parseQuantity(String text) {
    String normalizedText = text.strip().toLowerCase(Locale.ROOT);
    if (normalizedText.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(normalizedText);
    Long multiplier = matcher.matches() ? multipliers.get(matcher.group(2)) : null;
    if (multiplier == null) {
      throw new TypeConversionException("'%s' is not %s".formatted(text, expectedFormat));
    }
    BigInteger quantity =
        new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(multiplier)).toBigInteger();
    if (quantity.bitLength() >= Long.SIZE) {
      throw new TypeConversionException("'%s' is too large".formatted(text));
    }
    return quantity.longValue();
  }
}
