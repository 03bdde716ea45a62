package io.cellfleet.cli.converter;

import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration such as {@code 150ms} or {@code 1.5s}. Applies to every Duration option. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final QuantityParser NANOSECONDS =
      new QuantityParser(
          "a duration with a unit (us, ms, s, m, h or d), such as 150ms or 2s",
          Map.of(
              "us",
              1_000L,
              "ms",
              1_000_000L,
              "s",
              1_000_000_000L,
              "sec",
              1_000_000_000L,
              "m",
              60_000_000_000L,
              "min",
              60_000_000_000L,
              "h",
              3_600_000_000_000L,
              "d",
              86_400_000_000_000L));

  @Override
  public Duration convert(String text) {
    // Other tools read M as months, and a retention of one minute would forget data for good.
    if (text.strip().matches("[\\d.\\s]+M")) {
      throw new TypeConversionException(
          "'%s' is ambiguous; write m for minutes, or d for days".formatted(text));
    }
    return Duration.ofNanos(NANOSECONDS.parseQuantity(text));
  }
}
