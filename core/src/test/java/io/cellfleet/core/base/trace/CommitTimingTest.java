package io.cellfleet.core.base.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.WriterTiming;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitTimingTest {
  /** The batch was sent again after 100 ms, and then took 50 ms, of which the writer had 40. */
  @ParameterizedTest
  @CsvSource({
    "153, true, 3, 100, 10, 40",
    "70, true, 0, 20, 10, 40",
    "45, true, 0, 0, 5, 40",
    "15, true, 0, 0, 0, 15",
    "153, false, 3, 100, 0, 50",
  })
  void dividesWaitFromItsEnd(
      long waitMillis,
      boolean writerReports,
      int queueMillis,
      int writerChangeMillis,
      int logHopMillis,
      int storeMillis) {
    WriterTiming writer =
        writerReports
            ? WriterTiming.newBuilder().setStoreMicros(40_000).build()
            : WriterTiming.getDefaultInstance();
    var durations = new StageDurations();

    new CommitTiming(100_000_000, 50_000_000, writer).divideWait(waitMillis * 1_000_000, durations);

    assertThat(List.of(Stage.QUEUE, Stage.WRITER_CHANGE, Stage.LOG_HOP, Stage.STORE))
        .map(stage -> durations.getMicros(stage) / 1_000)
        .containsExactly(queueMillis, writerChangeMillis, logHopMillis, storeMillis);
  }
}
