package io.cellfleet.core.storage.reader;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A node crashes during a write whose segments are lost, and whose mark arrives during the
 * recovery. A reader of the bucket must agree with the recovery on whether that write counts.
 */
class DelayedMarkTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final CompletableFuture<Void> recoveryResumed = new CompletableFuture<>();
  private TestNode survivor;
  private TestNode writer;
  private String id;

  @BeforeEach
  void writeFirstVersion() {
    List<TestNode> nodes = List.of(fleet.startNode("node0"), fleet.startNode("node1"));
    fleet.runSeconds(90);
    // The election depends on the random incarnations.
    long segmentCount = nodes.getFirst().getCounter("segments_started");
    nodes.getFirst().sendRequest(buildCommand("probe"));
    int writerIndex = nodes.getFirst().getCounter("segments_started") > segmentCount ? 0 : 1;
    writer = nodes.get(writerIndex);
    survivor = nodes.get(1 - writerIndex);
    id = fleet.findCellOwnedBy("node" + writerIndex, writer);
    writer.sendRequest(buildCommand(id));
    fleet.runSeconds(1);
  }

  @Test
  void waitsForRecoveryThatHasReadMarks() {
    crashAndPauseRecoveryAt(this::isPublication);

    CompletableFuture<Long> version = readVersion();
    fleet.runSeconds(2);
    recoveryResumed.complete(null);

    assertThat(environment.loop.awaitResult(version)).isEqualTo(1);
    assertThat(queryVersion()).isEqualTo(1);
  }

  @Test
  void failsIfRecoveryDoesNotFinish() {
    String incarnation = writer.getIncarnation();
    crashAndPauseRecoveryAt(this::isPublication);
    survivor.kill();

    assertThatThrownBy(() -> environment.loop.awaitResult(readVersion()))
        .hasStackTraceContaining("(incarnation " + incarnation + ") has begun")
        .hasStackTraceContaining("Start a node");
  }

  @Test
  void recoversMarkThatWasReadBeforeFirstSeal() {
    crashAndPauseRecoveryAt(
        request -> request instanceof StoreRequest.Create seal && seal.key().startsWith("logs/"));

    long version = environment.loop.awaitResult(readVersion());
    recoveryResumed.complete(null);

    assertThat(version).isEqualTo(2);
    assertThat(queryVersion()).isEqualTo(2);
  }

  /** The delayed mark is stored one second after the recovery has paused. */
  private void crashAndPauseRecoveryAt(Predicate<StoreRequest> pausesRecovery) {
    var recoveryPaused = new CompletableFuture<Void>();
    var markArrived = new CompletableFuture<Void>();
    writer.store =
        (request, pool, timeout) ->
            request instanceof StoreRequest.Replace write && write.key().startsWith("marks/")
                ? markArrived.thenCompose(_ -> environment.store.send(request, pool, timeout))
                : new CompletableFuture<>();
    environment.scope.spawn(writer.node.handleClientRequest(buildCommand(id).build()));
    environment.loop.runFor(Duration.ofMillis(30));
    writer.kill();
    survivor.store =
        (request, pool, timeout) -> {
          if (pausesRecovery.test(request)) {
            recoveryPaused.complete(null);
            return recoveryResumed.thenCompose(_ -> environment.store.send(request, pool, timeout));
          }
          return environment.store.send(request, pool, timeout);
        };
    environment.loop.awaitResult(recoveryPaused);
    fleet.runSeconds(1);
    markArrived.complete(null);
    fleet.runSeconds(1);
  }

  private boolean isPublication(StoreRequest request) {
    String leaseKey = LeaseStore.getKey(writer.getIncarnation());
    return request instanceof StoreRequest.Replace write
        && write.key().equals(leaseKey)
        && LeaseStore.hasFinalRecords(Frames.decode(leaseKey, write.body(), Lease.parser()));
  }

  private CompletableFuture<Long> readVersion() {
    var cell = new CellId(CellId.computeHash("type", id), "type", id);
    return new BucketReader(environment.scope, environment.createBucket())
        .readShard(ShardId.ROOT, Range.closedOpen(cell.hash(), cell.hash() + 1))
        .thenApply(shard -> shard.cells().get(cell).version());
  }

  private long queryVersion() {
    fleet.runSeconds(20);
    return survivor.sendRequest(buildQuery(id)).getReply().getVersion();
  }
}
