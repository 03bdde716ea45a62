package io.cellfleet.core.base.async;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CallbackBatcherTest {
  private final CallbackBatcher batcher = new CallbackBatcher(new TestEnvironment(1).scope);
  private final List<String> events = new ArrayList<>();

  @Test
  void runsEachCallbackOnceItsOwnFutureHasCompleted() {
    var first = new CompletableFuture<Void>();
    var second = new CompletableFuture<Void>();
    batcher.runAfter(first, () -> events.add("a"));
    batcher.runAfter(first, () -> events.add("b"));
    batcher.runAfter(second, () -> events.add("c"));
    assertThat(events).isEmpty();

    second.complete(null);
    assertThat(events).containsExactly("c");
    first.complete(null);
    assertThat(events).containsExactly("c", "a", "b");
  }

  @Test
  void runsCallbackThatIsAddedWhileItsBatchRuns() {
    var future = new CompletableFuture<Void>();
    batcher.runAfter(future, () -> batcher.runAfter(future, () -> events.add("nested")));

    future.complete(null);

    assertThat(events).containsExactly("nested");
  }
}
