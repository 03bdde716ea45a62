package io.cellfleet.server.trace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.base.trace.StageDurations;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RequestStages;
import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.server.eventloop.NodeEventLoop;
import java.lang.ref.WeakReference;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestTracerTest {
  private static final long MILLISECOND = 1_000_000;

  private final NodeEventLoop loop = new NodeEventLoop();
  private final RequestTracer tracer =
      new RequestTracer(loop, _ -> JvmMonitor.YOUNG_JVM, (_, _) -> {});
  private long nowNanos = System.nanoTime();

  @BeforeEach
  void recordNormalCommands() {
    for (int index = 0; index < 256; index++) {
      nowNanos += 50 * MILLISECOND;
      finishCommand(/* storeMillis= */ 30 + index % 21);
    }
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void explainsOnlyCommandThatIsSlowerThanMostRecentOnes() {
    assertThat(finishCommand(45)).isEmpty();
    assertThat(finishCommand(70))
        .hasValue(
            "total;dur=72.0, entry;dur=2.0;median=2.0, store;dur=70.0;median=40.0,"
                + " writer;desc=\"n%221\", young_jvm;desc=\"entry writer\", gc_pause;desc=\"owner\"");
  }

  @Test
  void explainsSlowCommandAfterBurstOfSlowerOnes() {
    for (int index = 0; index < 10_000; index++) {
      nowNanos += 1_000;
      finishCommand(400);
    }

    assertThat(finishCommand(70)).isPresent();
  }

  @Test
  void explainsCommandsOfNodeThatIsAlwaysSlow() {
    for (int index = 0; index < 1_000; index++) {
      nowNanos += 50 * MILLISECOND;
      assertThat(finishCommand(400)).isPresent();
    }
  }

  @Test
  void slowRequestLogKeepsNoArgumentOrResultOnHeap() {
    var loopReleased = new Semaphore(0);
    loop.execute(loopReleased::acquireUninterruptibly); // Prevents the flush of the log.
    try {
      WeakReference<ByteString> payload = finishSlowCommandWithPayload();

      System.gc();

      assertThat(payload.refersTo(null)).isTrue();
    } finally {
      loopReleased.release();
    }
  }

  private WeakReference<ByteString> finishSlowCommandWithPayload() {
    ByteString payload = ByteString.copyFrom(new byte[1 << 20]);
    assertThat(
            tracer.finishRequest(
                CellRequest.newBuilder().setCommand(true).setArgument(payload).build(),
                CellResponse.newBuilder().setReply(CellReply.newBuilder().setBody(payload)).build(),
                nowNanos - 2_000 * MILLISECOND,
                nowNanos))
        .isPresent();
    return new WeakReference<>(payload);
  }

  /** The command also spends 2 ms outside the core. */
  private Optional<String> finishCommand(long storeMillis) {
    var durations = new StageDurations();
    durations.addNanos(Stage.STORE, storeMillis * MILLISECOND);
    RequestStages.Builder stages =
        durations
            .encodeStages()
            .setOwnerMarks(JvmMonitor.COLLECTOR_PAUSE)
            .setWriterMarks(JvmMonitor.YOUNG_JVM)
            .setWriterNodeId("n\"1");
    return tracer.finishRequest(
        CellRequest.newBuilder().setCommand(true).build(),
        CellResponse.newBuilder().setStages(stages).build(),
        nowNanos - (storeMillis + 2) * MILLISECOND,
        nowNanos);
  }
}
