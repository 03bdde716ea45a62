package io.cellfleet.core.operations.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RolloutObjectStoreTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final RolloutObjectStore store = new RolloutObjectStore(environment.createBucket());

  @Test
  void concurrentWritersBothGetObjectOfWinner() {
    CompletableFuture<Optional<RolloutObject>> first = writeObject(1);
    CompletableFuture<Optional<RolloutObject>> second = writeObject(2);

    assertThat(environment.loop.awaitResult(second))
        .isPresent()
        .isEqualTo(environment.loop.awaitResult(first));
  }

  @Test
  void refusesWritesOnlyWhileTooManyAreInProgress() {
    var writes = IntStream.range(0, 20).mapToObj(this::writeObject).toList();

    assertThat(writes.stream().map(environment.loop::awaitResult).filter(Optional::isPresent))
        .hasSize(8);
    assertThat(environment.loop.awaitResult(writeObject(20))).isPresent();
  }

  private CompletableFuture<Optional<RolloutObject>> writeObject(int number) {
    return store.writeObject(new RolloutObject("", Integer.toString(number)));
  }
}
