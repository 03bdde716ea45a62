package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node joins beside one peer, and its heap grows until that is cancelled. */
class HeapGrowthTest {
  private final TestFleet fleet = new TestFleet();
  private final TestNode peer = fleet.startNode("peer");
  private final TestNode joining = fleet.createNode("joining", 1L << 30);
  private Future<?> growthCancellation;

  @BeforeEach
  void startGrowth() {
    assertThat(peer.sendRequest(TestFleet.buildCommand("cell")).hasReply()).isTrue();
    joining.heap =
        (_, cancellation) -> {
          growthCancellation = cancellation;
          return new CompletableFuture<>();
        };
    joining.start();
    assertThat(growthCancellation).isNotDone();
    assertThat(joining.node.isReady()).isFalse();
  }

  @Test
  void recoversCellsOnceNoPeerIsLeft() {
    peer.kill();
    fleet.runSeconds(8);

    assertThat(growthCancellation).isDone();
    assertThat(joining.sendRequest(TestFleet.buildQuery("cell")).getReply().getVersion()).isOne();
  }

  @Test
  void cancelsGrowthAtStop() {
    CompletableFuture<Void> stopped = joining.node.stop();
    fleet.runSeconds(3);

    assertThat(growthCancellation).isDone();
    assertThat(stopped).isCompleted();
  }
}
