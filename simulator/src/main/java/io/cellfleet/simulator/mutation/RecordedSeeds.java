package io.cellfleet.simulator.mutation;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The seed that last detected each mutation. It is only a hint for the order of the search: it runs
 * like any other seed. Thread-safe.
 */
final class RecordedSeeds {
  private static final String HEADER = "# Written by simulator/mutate --record-seeds.\n";

  private final Path file;
  private final SortedMap<String, Long> seedsByName = new TreeMap<>();

  /** Ignores the lines of {@code file} whose mutation is not in {@code mutationNames}. */
  RecordedSeeds(Path file, List<String> mutationNames) throws IOException {
    this.file = file;
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split(" ", 2);
      if (mutationNames.contains(fields[0])) {
        seedsByName.put(fields[0], Long.parseLong(fields[1]));
      }
    }
  }

  synchronized OptionalLong findSeed(String mutationName) {
    Long seed = seedsByName.get(mutationName);
    return seed == null ? OptionalLong.empty() : OptionalLong.of(seed);
  }

  /** Writes the file at once, so that an interrupted search keeps its results. */
  synchronized void recordSeed(String mutationName, long seed) throws IOException {
    seedsByName.put(mutationName, seed);
    Files.writeString(
        file,
        seedsByName.entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue() + "\n")
            .collect(joining("", HEADER, "")));
  }
}
