package io.cellfleet.cli.converter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;

/**
 * Parses a byte count. Every unit is binary, as in the JVM's own flags: {@code 512MiB}, {@code
 * 512Mi}, {@code 512mb} and {@code 512m} are equal. A number without a unit counts bytes.
 */
public final class ByteSizeConverter implements ITypeConverter<Long> {
  private static final QuantityParser BYTES =
      new QuantityParser("a size such as 512MiB or 2GiB", createUnits());

  @Override
  public Long convert(String text) {
    return BYTES.parseQuantity(text);
  }

  private static Map<String, Long> createUnits() {
    Map<String, Long> units = new HashMap<>(Map.of("", 1L, "b", 1L));
    long multiplier = 1;
    for (String prefix : List.of("k", "m", "g", "t")) {
      multiplier *= 1024;
      for (String suffix : List.of("", "b", "i", "ib")) {
        units.put(prefix + suffix, multiplier);
      }
    }
    return units;
  }
}
