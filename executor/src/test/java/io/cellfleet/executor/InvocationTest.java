package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellRequest;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class InvocationTest {
  /** The runner has already classified each error of the method itself. */
  @Test
  void heapErrorOfTheRuntimeIsRetryable() throws Exception {
    var invocation =
        new Invocation(
            (_, _) -> {
              throw new OutOfMemoryError("Java heap space");
            },
            CellRequest.getDefaultInstance(),
            new MemoryMeter(MemoryState.EMPTY, new ResultBudget(1 << 20)));
    var call = new FutureTask<>(invocation::runOnWorker);

    new WorkerThread(call).start();

    assertThat(TestHost.formatResult(call.get())).startsWith("OVERLOADED");
  }
}
