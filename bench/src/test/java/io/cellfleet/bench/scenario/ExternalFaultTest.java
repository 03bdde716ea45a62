package io.cellfleet.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalFaultTest {
  @Test
  void recordsFaultOfKnownNodeOnHistoryClock(@TempDir Path directory) throws IOException {
    try (var history = new HistoryWriter(directory.resolve("history"))) {
      Files.writeString(
          directory.resolve("faults.jsonl"),
          "{\"name\":\"pause\",\"nodes\":[\"a\"],\"startEpochSeconds\":%d,\"durationSeconds\":15}"
              .formatted(System.currentTimeMillis() / 1_000 - 3_600));
      assertThatThrownBy(() -> ExternalFault.recordFaults(directory, List.of("b"), history))
          .hasMessageContaining("nodes=[a], expected any of [b]");
      ExternalFault.recordFaults(directory, List.of("a", "b"), history);
      List<Event> events = history.getEvents(0);
      assertThat(events)
          .extracting(Event::type)
          .containsExactly(EventType.FAULT_STARTED, EventType.FAULT_ENDED);
      assertThat(events.getFirst().timeUs() + 3_600_000_000L).isBetween(-60_000_000L, 60_000_000L);
      assertThat(events.getLast().timeUs() - events.getFirst().timeUs()).isEqualTo(15_000_000);
    }
  }
}
