package io.cellfleet.cli.converter;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time with its offset. Without one it would be ambiguous, so it is refused. */
public final class InstantConverter implements ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    try {
      return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException _) {
      throw new TypeConversionException(
          "the time is '%s', expected one with an offset, such as 2027-01-10T14:05:00Z or 2027-01-10T15:05+01:00"
              .formatted(text));
    }
  }
}
