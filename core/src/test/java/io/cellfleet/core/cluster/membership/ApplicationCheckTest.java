package io.cellfleet.core.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.FleetNode;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ApplicationCheckTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final LeaseStore leases = new LeaseStore(environment.scope, environment.createBucket());

  @Test
  void refusesNodeWithoutCommonCellTypeBeforeItJoins() {
    assertThat(startNode("account", "cart")).isCompleted();

    assertThat(startNode("game").exceptionNow())
        .hasMessageContaining("[account, cart], and this node has [game]");
    assertThat(startNode().exceptionNow()).hasMessageContaining("this node has no application");
    assertThat(runLoop(leases.listIncarnations(Priority.OWNERSHIP)).resultNow()).hasSize(1);
  }

  @Test
  void acceptsAddedAndRemovedCellTypes() {
    assertThat(startNode("account", "cart")).isCompleted();

    assertThat(checkFleet("account", "cart", "order")).isCompleted();
    assertThat(checkFleet("account")).isCompleted();
  }

  @Test
  void acceptsAnyApplicationIfLeasesNameNoCellType() {
    assertThat(startNode()).isCompleted();

    assertThat(checkFleet("game")).isCompleted();
    assertThat(checkFleet()).isCompleted();
  }

  @Test
  void nodeWithoutApplicationDrainsWhenNodeWithOneJoins() {
    var node = new FleetNode(TestEnvironment.createConfig(), environment.services);
    assertThat(runLoop(node.start())).isCompleted();
    assertThat(node.isReady()).isTrue();

    Lease.Builder lease =
        Lease.newBuilder()
            .setIncarnation("peer")
            .setProtocolRevision(Releases.PROTOCOL_REVISION)
            .addCellTypes("account");
    assertThat(
            runLoop(
                CompletableFuture.allOf(
                    leases.writeLease(lease, null, Priority.OWNERSHIP),
                    leases.createMarker("peer"))))
        .isCompleted();
    environment.loop.runFor(Duration.ofMinutes(2));

    assertThat(node.getReport().state()).isIn("draining", "drained");
  }

  @Test
  void ignoresMissingLeaseAndLeaseOfCrashedNode() {
    Lease.Builder lease = Lease.newBuilder().setIncarnation("crashed").addCellTypes("account");
    CompletableFuture<Void> writes =
        CompletableFuture.allOf(
            leases.writeLease(lease, null, Priority.OWNERSHIP),
            leases.createMarker("crashed"),
            leases.createMarker("missing"));
    assertThat(runLoop(writes)).isCompleted();

    assertThat(checkFleet("game")).isCompleted();
  }

  private CompletableFuture<Void> startNode(String... cellTypes) {
    return runLoop(
        new FleetNode(TestEnvironment.createConfig(cellTypes), environment.services).start());
  }

  private CompletableFuture<Void> checkFleet(String... cellTypes) {
    return runLoop(new ApplicationCheck(leases, List.of(cellTypes)).checkFleet());
  }

  private <T> CompletableFuture<T> runLoop(CompletableFuture<T> operation) {
    environment.loop.runFor(Duration.ofSeconds(10));
    return operation;
  }
}
