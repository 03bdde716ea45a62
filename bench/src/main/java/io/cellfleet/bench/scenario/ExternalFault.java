package io.cellfleet.bench.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;

/** A fault that others injected: one line of {@code faults.jsonl} in the output directory. */
public record ExternalFault(
    @JsonProperty(required = true) String name,
    @JsonProperty(required = true) List<String> nodes,
    @JsonProperty(required = true) double startEpochSeconds,
    @JsonProperty(required = true) double durationSeconds) {

  /** Adds the faults that {@code directory} declares, if any, to the history. */
  public static void recordFaults(Path directory, List<String> nodeIds, HistoryWriter history)
      throws IOException {
    Path file = directory.resolve("faults.jsonl");
    if (!Files.exists(file)) {
      return;
    }
    long originEpochUs = 1_000 * System.currentTimeMillis() - history.getTimeUs();
    try (MappingIterator<ExternalFault> faults =
        Json.MAPPER.readerFor(ExternalFault.class).readValues(file)) {
      for (ExternalFault fault : faults.readAll()) {
        checkState(
            nodeIds.containsAll(fault.nodes),
            "%s has nodes=%s, expected any of %s",
            file,
            fault.nodes,
            nodeIds);
        long startUs = Math.round(fault.startEpochSeconds * 1e6) - originEpochUs;
        long endUs = startUs + Math.round(fault.durationSeconds * 1e6);
        history.recordEvents(startUs, EventType.FAULT_STARTED, fault.nodes, fault.name);
        history.recordEvents(endUs, EventType.FAULT_ENDED, fault.nodes, fault.name);
      }
    } catch (JacksonException e) {
      throw new IOException("Cannot read " + file, e);
    }
  }
}
