package io.cellfleet.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.tuple;

import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.report.StepReport.StageShare;
import io.cellfleet.bench.report.StepReport.TailStages;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StageStatisticsTest {
  private static final NodeAges AGES = new NodeAges(new EventLog(List.of()));

  /** The store is the longest stage, but the forward has the largest excess over its median. */
  private static final String SLOW_FORWARD =
      "total;dur=70.0, forward;dur=30.0;median=1.0, store;dur=40.0;median=35.0, writer;desc=\"w%3A1\", gc_pause;desc=\"entry owner\"";

  private static final String SLOW_STORE =
      "total;dur=200.0, forward;dur=2.0;median=1.0, store;dur=198.0;median=35.0, writer;desc=\"w%3A1\"";

  @Test
  void attributesTailOfMergedPartitionsToStages() {
    var first = new StageStatistics();
    var second = new StageStatistics();
    addWrites(first, 990, 40, null);
    addWrites(first, 1, 204, SLOW_STORE);
    addWrites(second, 9, 74, SLOW_FORWARD);

    first.addAll(
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(second), StageStatistics.class));

    TailStages narrow = first.toReport().getFirst();
    assertThat(narrow.writeCount()).isEqualTo(1);
    assertThat(narrow.stages().getFirst()).isEqualTo(new StageShare("store", 198, 163, 100));
    assertThat(narrow.markPercents()).isEmpty();
    TailStages wide = first.toReport().getLast();
    assertThat(wide.meanMs()).isEqualTo(88);
    assertThat(wide.stages())
        .extracting(StageShare::name, StageShare::meanMs, StageShare::largestExcessPercent)
        .containsExactly(
            tuple("forward", 27.2, 90.0),
            tuple("store", 55.8, 10.0),
            tuple("network", 4.0, 0.0),
            tuple("schedule_lag", 1.0, 0.0),
            tuple("retries", 0.0, 0.0));
    assertThat(wide.markPercents())
        .containsExactly(
            entry("gc_pause", 90.0),
            entry("gc_pause of entry", 90.0),
            entry("gc_pause of owner", 90.0));
    assertThat(wide.nodePercents()).containsOnlyKeys("entry e", "owner o", "writer w:1");
  }

  @Test
  void countsAttemptWithoutHeaderAsUnreported() {
    var statistics = new StageStatistics();
    addWrites(statistics, 1, 300, null);

    assertThat(statistics.toReport().getFirst().stages().getFirst())
        .isEqualTo(new StageShare("unreported", 300, 300, 100));
  }

  /** Each write is sent 1 ms after its scheduled time. */
  private static void addWrites(
      StageStatistics statistics, int count, long attemptMs, @Nullable String serverTiming) {
    var reply = new AttemptRecord.Reply(1, 1, "o", false, false, false, null);
    var attempt =
        new AttemptRecord(
            "e", 1_000, 1_000 + 1_000 * attemptMs, 200, null, null, reply, serverTiming);
    var write =
        new Operation(
            "cart/c1",
            "addItem",
            "key",
            Json.createObject(),
            Operation.Origin.LOAD,
            0,
            List.of(attempt));
    for (int index = 0; index < count; index++) {
      statistics.addSample(new RequestSample(write, AGES, 0));
    }
  }
}
