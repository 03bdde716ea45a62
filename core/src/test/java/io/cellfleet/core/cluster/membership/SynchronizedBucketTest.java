package io.cellfleet.core.cluster.membership;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node on a copy of the fleet's bucket, while the two are synchronized in both directions. */
class SynchronizedBucketTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void nodeOnCopyGetsNoShardOfOriginalFleet() {
    checkFleetsStaySeparate(Duration.ofMillis(500), Duration.ZERO);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 500, 700})
  void slowNodeOnCopyGetsNoShardIfSynchronizationIsFasterThanItsWrites(int requestDelayMillis) {
    checkFleetsStaySeparate(Duration.ofMillis(100), Duration.ofMillis(requestDelayMillis));
  }

  @Test
  void slowNodeOnSameBucketGetsShards() {
    TestNode entry = fleet.startNode("entry");
    TestNode slow = fleet.createNode("slow", 1L << 30);
    slow.delayStoreRequests(
        Duration.ofMillis(500), request -> request instanceof StoreRequest.Create);
    slow.start();
    fleet.runSeconds(60);

    assertThat(slow.sendRequest(buildCommand(fleet.findCellOwnedBy("slow", entry))).hasReply())
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Assumption A-4: The two buckets behave as one during the join",
      withExceptions = AssertionError.class)
  void nodeOnCopyGetsNoShardIfSynchronizationIsInstantaneous() {
    checkFleetsStaySeparate(Duration.ZERO, Duration.ZERO);
  }

  /** Each side then has a directory, which knows the leases of both. */
  @Test
  void noDirectoryVouchesForNodesOnTheOtherBucket() {
    Tuning defaults = Tuning.DEFAULT;
    environment.tuning =
        new Tuning(
            /* shardsPerNode= */ 4,
            defaults.maxShardCells(),
            defaults.maxShardBytes(),
            defaults.maxCellBytes(),
            defaults.blockBytes(),
            defaults.largeRecordBytes(),
            defaults.checkpointBytes(),
            defaults.checkpointInterval(),
            defaults.sharedLogBytesPerSecond(),
            defaults.hotShardRequestRate(),
            /* maxSmallFleetSize= */ 1,
            defaults.minBacklogBytes(),
            defaults.messageLimits());
    checkFleetsStaySeparate(
        Duration.ofMillis(500), Duration.ZERO, /* nodeCount= */ 3, /* copyNodeCount= */ 3);
  }

  private void checkFleetsStaySeparate(Duration copyDelay, Duration requestDelay) {
    checkFleetsStaySeparate(copyDelay, requestDelay, /* nodeCount= */ 2, /* copyNodeCount= */ 1);
  }

  private void checkFleetsStaySeparate(
      Duration copyDelay, Duration requestDelay, int nodeCount, int copyNodeCount) {
    List<String> nodeIds = IntStream.range(0, nodeCount).mapToObj(index -> "node" + index).toList();
    TestNode original = nodeIds.stream().map(fleet::startNode).toList().getFirst();
    fleet.runSeconds(30);
    var copy = new InMemoryStore(environment.loop, environment.random);
    copy.objects.putAll(environment.store.objects);
    Set<String> originalLeaseKeys = Set.copyOf(copy.objects.subMap("leases/", "leases0").keySet());
    // Each lease reaches the other bucket at once, renewals included, and a probe after copyDelay.
    environment.scope.repeat(
        Duration.ofMillis(20),
        () -> {
          originalLeaseKeys.forEach(
              key -> copy.objects.put(key, environment.store.objects.get(key)));
          copy.objects
              .subMap("leases/", "leases0")
              .forEach((key, lease) -> {
                if (!originalLeaseKeys.contains(key)) {
                  environment.store.objects.putIfAbsent(key, lease);
                }
              });
        });
    copyProbes(copy, environment.store, copyDelay);
    copyProbes(environment.store, copy, copyDelay);
    for (int copyIndex = 0; copyIndex < copyNodeCount; copyIndex++) {
      TestNode staging = fleet.createNode("staging" + copyIndex, 1L << 30);
      staging.store =
          (request, pool, timeout) ->
              environment
                  .scope
                  .sleep(requestDelay)
                  .thenCompose(_ -> copy.send(request, pool, timeout));
      staging.start();
    }

    fleet.runSeconds(60);

    assertThat(
            IntStream.range(0, 100)
                .mapToObj(index ->
                    original.sendRequest(buildCommand("cell" + index)).getReply().getOwnerNodeId()))
        .hasSameElementsAs(nodeIds);
  }

  @Test
  void nodeThatJoinsRacesWithFewPeersAndLeavesNoObject() {
    List<TestNode> peers =
        IntStream.range(0, 20).mapToObj(index -> fleet.startNode("node" + index)).toList();
    Set<TestNode> racingPeers = new HashSet<>();
    for (TestNode peer : peers) {
      peer.store =
          (request, pool, timeout) -> {
            if (request instanceof StoreRequest.Create create
                && create.key().startsWith("probes/")) {
              racingPeers.add(peer);
            }
            return environment.store.send(request, pool, timeout);
          };
    }

    TestNode joining = fleet.createNode("joining", 1L << 30);
    List<String> raceTargets = new ArrayList<>();
    joining.transport =
        (target, request) -> {
          if (request.getBucketChallenge().hasRaceId()) {
            raceTargets.add(target.incarnation());
          }
          return fleet.deliverCall(target, request);
        };

    assertThat(joining.start().node.isReady()).isTrue();

    assertThat(raceTargets).hasSizeBetween(2, 10).containsOnly(raceTargets.getFirst());

    // The node races with one peer. Any other that calls it meanwhile, at 4 calls a second from the
    // whole fleet, does so too.
    assertThat(racingPeers).hasSizeBetween(1, 6);
    assertThat(environment.store.objects.subMap("probes/", "probes0")).isEmpty();
  }

  private void copyProbes(InMemoryStore source, InMemoryStore target, Duration delay) {
    source.handler =
        request -> {
          if (request instanceof StoreRequest.Create create && create.key().startsWith("probes/")) {
            Runnable copy = () -> target.applyRequest(request);
            if (delay.isZero()) {
              copy.run();
            } else {
              environment.scope.schedule(delay, copy);
            }
          }
          return source.applyRequest(request);
        };
  }
}
