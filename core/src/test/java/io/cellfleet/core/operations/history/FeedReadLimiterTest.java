package io.cellfleet.core.operations.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeedReadLimiterTest {
  private final FeedReadLimiter limiter =
      new FeedReadLimiter(new TestEnvironment(1).scope, /* capacityBytes= */ 10, Optional::empty);
  private final List<CompletableFuture<Void>> startedReads = new ArrayList<>();

  @Test
  void runsReadAboveCapacityAloneAndContinuesAfterItsFailure() {
    for (long bytes : List.of(30L, 5L, 5L, 30L)) {
      var _ = limiter.runRead(bytes, this::startRead);
    }
    assertThat(startedReads).hasSize(1);

    startedReads.getFirst().completeExceptionally(new IllegalStateException());

    assertThat(startedReads).hasSize(3);
  }

  private CompletableFuture<Void> startRead() {
    startedReads.add(new CompletableFuture<>());
    return startedReads.getLast();
  }
}
