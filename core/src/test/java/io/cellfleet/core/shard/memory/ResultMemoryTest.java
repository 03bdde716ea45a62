package io.cellfleet.core.shard.memory;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.PageMisses;
import io.cellfleet.core.storage.state.Table;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Bounds the memory that calls hold outside their executor. */
class ResultMemoryTest {
  private static final int MIB = 1 << 20;
  private static final int RESULT_BYTES = 4 * MIB;

  private final TestEnvironment environment = new TestEnvironment(1);
  private final MeteredExecutor executor = new MeteredExecutor();
  private final FleetNode node = environment.startNode(64 * MIB, executor);

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void waitingQueriesHoldNoMoreStateThanNodeTolerates() {
    int cellCount = 60;
    for (int index = 0; index < cellCount; index++) {
      assertThat(sendRequest(buildWrite("cell" + index, 4 * MIB)).hasReply()).isTrue();
      environment.loop.runFor(Duration.ofSeconds(1));
    }

    for (int index = 0; index < cellCount; index++) {
      var _ = node.handleClientRequest(buildQuery("cell" + index).build());
      environment.loop.runFor(Duration.ofMillis(100));
    }

    assertThat(executor.peakQueriedBytes).isBetween(32L * MIB, 112L * MIB);
    environment.loop.runFor(Duration.ofSeconds(10));
    assertThat(sendRequest(buildWrite("cell0", 1)).hasReply()).isTrue();
  }

  @Test
  void retainsResultWithItsCopiesUntilItIsAnswered() {
    sendRequest(buildLargeCommand());

    assertThat(executor.recordedResultBytes).containsExactly(RESULT_BYTES);
  }

  @Test
  void copiesNoResultForReplayThatIsRefusedMemory() {
    assertThat(sendRequest(buildLargeCommand()).hasReply()).isTrue();
    environment.loop.runFor(Duration.ofSeconds(60));
    executor.admitsReplays = false;
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    for (int index = 0; index < 20; index++) {
      assertThat(sendRequest(buildLargeCommand()).getError().getKind())
          .isEqualTo(ErrorKind.OUTCOME_UNKNOWN);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(5L * RESULT_BYTES);
  }

  @Test
  void replayRenewsLargeRecord() {
    sendRequest(buildLargeCommand());
    for (int index = 0; index < 4; index++) {
      environment.loop.runFor(Duration.ofSeconds(119));
      assertThat(sendRequest(buildLargeCommand()).getReply().getReplayed()).isTrue();
    }
  }

  private static CellRequest.Builder buildLargeCommand() {
    return buildCommand("id").setMethod("return").setIdempotencyKey("key");
  }

  private CellResponse sendRequest(CellRequest.Builder request) {
    return environment.loop.awaitResult(node.handleClientRequest(request.build()));
  }

  /** Makes each query wait, as one does for the memory of its result. */
  private final class MeteredExecutor implements CellExecutor {
    final List<Integer> recordedResultBytes = new ArrayList<>();
    final ByteString largeResult = ByteString.copyFrom(new byte[RESULT_BYTES]);
    boolean admitsReplays = true;
    long queriedBytes;
    long peakQueriedBytes;

    @Override
    public CompletableFuture<ExecutionResult> execute(CellRequest request, StateSnapshot state) {
      if (request.getCommand()) {
        return environment.loop.compute(() ->
            request.getMethod().equals("return")
                ? new ExecutionResult.Returned(largeResult, Map.of())
                : TestFleet.writeZeros(request, state));
      }
      ExecutionResult read =
          PageMisses.runChecked(
              state, view -> new ExecutionResult.Rejected(view.get(request.getMethodBytes())));
      if (PageMisses.findMissingKey(read).isPresent()) {
        return environment.loop.compute(() -> read);
      }
      long stateBytes = ((Table) state).getEncodedBytes();
      queriedBytes += stateBytes;
      peakQueriedBytes = Math.max(peakQueriedBytes, queriedBytes);
      return environment
          .scope
          .sleep(Duration.ofSeconds(6))
          .thenApply(_ -> {
            queriedBytes -= stateBytes;
            return new ExecutionResult.Returned(ByteString.EMPTY, Map.of());
          });
    }

    @Override
    public void retainRecordedResult(ExecutionResult result, CompletableFuture<?> response) {
      if (!response.isDone()) {
        recordedResultBytes.add(((ExecutionResult.Answered) result).body().size());
      }
    }

    @Override
    public boolean tryRetainReplay(int bodyBytes, CompletableFuture<?> response) {
      return admitsReplays;
    }
  }
}
