package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.CellState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkheadTest {
  private static final Duration LONG = Duration.ofDays(1);

  private final ResultBudget budget = new ResultBudget(1 << 20);
  private int invocationCount;

  @Test
  void startsFewNewCallsOfOneMethodAndChecksTheHeapForThem() {
    var bulkhead = new Bulkhead(new Bulkhead.Limits(100, LONG, /* maxNewCallCount= */ 4, LONG));

    List<Invocation> started = startCalls(bulkhead, "method");

    assertThat(started).hasSize(4).allMatch(bulkhead::hasManyCalls);
    assertThat(startCalls(bulkhead, "other")).hasSize(4);
  }

  @Test
  void slowCallsLetOthersStartOnlyWhileAllValuesFit() {
    var bulkhead =
        new Bulkhead(
            new Bulkhead.Limits(/* maxValueBytes= */ 100, Duration.ZERO, 4, Duration.ZERO));
    bulkhead.recordLargeValue(createInvocation("known"), /* valueBytes= */ 20);
    assertThat(startCalls(bulkhead, "known")).hasSize(5);

    bulkhead.recordLargeValue(createInvocation("refused"), Long.MAX_VALUE);
    assertThat(startCalls(bulkhead, "refused")).hasSize(1);
  }

  /** Submits calls to 20 cells, and returns those that have started. */
  private List<Invocation> startCalls(Bulkhead bulkhead, String method) {
    return IntStream.range(0, 20)
        .mapToObj(_ -> createInvocation(method))
        .filter(bulkhead::startOrQueue)
        .toList();
  }

  private Invocation createInvocation(String method) {
    return new Invocation(
        (_, _) -> Failure.RESULTS_OVERLOADED,
        CellRequest.newBuilder().setId("cell" + invocationCount++).setMethod(method).build(),
        new MemoryMeter(CellState.EMPTY.data(), budget));
  }
}
