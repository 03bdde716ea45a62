package io.cellfleet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.Node;
import io.cellfleet.core.NodeReport;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.simulator.fleet.NodeFactory;
import io.cellfleet.simulator.fleet.Scenario.Mode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Runs whole simulations with faulty nodes, to show that each fleet invariant can fail. */
class FaultyNodeTest {
  private static final int MAX_SEED_COUNT = 300;

  @Test
  void detectsUnansweredRequest() {
    assertDetected(
        "ResponseDeadline", Mode.FAULT_FREE, replaceResponses(new CompletableFuture<>()));
  }

  @Test
  void detectsFailureWithoutFault() {
    assertDetected("NoFailureWithoutFault", Mode.FAULT_FREE, failRequests(ErrorKind.UNAVAILABLE));
  }

  @Test
  void detectsPermanentUnavailability() {
    assertDetected(
        "Convergence: a WRITE is not served", Mode.MIXED, failRequests(ErrorKind.UNAVAILABLE));
  }

  @Test
  void detectsFalseCorruptionError() {
    assertDetected(
        "AccurateCorruptionErrors: DATA_CORRUPT without",
        Mode.FAULT_FREE,
        failRequests(ErrorKind.DATA_CORRUPT));
  }

  @Test
  void detectsCorruptionErrorWithoutObjectKey() {
    assertDetected(
        "AccurateCorruptionErrors: DATA_CORRUPT does not name",
        Mode.CORRUPTION,
        (config, environment) ->
            new ForwardingNode(config, environment) {
              @Override
              public CompletableFuture<CellResponse> handleClientRequest(CellRequest request) {
                return super.handleClientRequest(request)
                    .thenApply(FaultyNodeTest::clearErrorDetail);
              }
            });
  }

  @Test
  void detectsDrainThatNeverCompletes() {
    assertDetected(
        "DrainDeadline: timeout in phase DRAINING",
        Mode.FAULT_FREE,
        replaceDrainResult(new CompletableFuture<>()));
  }

  @Test
  void detectsDrainThatCompletesEarly() {
    assertDetected(
        "DrainDeadline: a drained node owns",
        Mode.FAULT_FREE,
        replaceDrainResult(CompletableFuture.completedFuture(null)));
  }

  @Test
  void detectsEarlyDrainWithFalseReport() {
    assertDetected(
        "DrainDeadline: a record names a drained node",
        Mode.FAULT_FREE,
        (config, environment) ->
            new ForwardingNode(config, environment) {
              @Override
              public CompletableFuture<Void> drain() {
                var _ = super.drain();
                return CompletableFuture.completedFuture(null);
              }

              @Override
              public NodeReport getReport() {
                return new NodeReport(
                    "", "drained", "", "", List.of(), 0, 0, 0, Map.of(), Map.of(), List.of());
              }
            });
  }

  @Test
  void detectsStopThatEndsOver40SecondsAfterDrainStarts() {
    assertDetected(
        "DrainDeadline: timeout in phase STOPPING",
        Mode.FAULT_FREE,
        (config, environment) ->
            new ForwardingNode(config, environment) {
              @Override
              public CompletableFuture<Void> stop() {
                var stopped = new CompletableFuture<Void>();
                environment
                    .scheduler()
                    .schedule(Duration.ofSeconds(39), () -> stopped.complete(null));
                return CompletableFuture.allOf(super.stop(), stopped);
              }
            });
  }

  @Test
  void detectsReadinessBeforeLeaseExists() {
    assertDetected(
        "ReadyOnlyWithLiveLease: ready without",
        Mode.FAULT_FREE,
        (config, environment) ->
            new ForwardingNode(config, environment) {
              @Override
              public boolean isReady() {
                return true;
              }
            });
  }

  @Test
  void detectsReadinessAfterLeaseExpires() {
    assertDetected(
        "ReadyOnlyWithLiveLease: ready with an expired",
        Mode.MIXED,
        (config, environment) ->
            new ForwardingNode(config, environment) {
              @Override
              public boolean isReady() {
                return super.isReady() || getReport().state().equals("lease_lapsed");
              }
            });
  }

  @Test
  void detectsGateThatNeverOpens() {
    assertDetected(
        "Convergence: a deploy is incomplete",
        Mode.FAULT_FREE,
        (config, environment) ->
            new ForwardingNode(config, environment) {
              @Override
              public CompletableFuture<GateDecision> checkRolloutGate(GateQuery query) {
                return CompletableFuture.completedFuture(List.of("closed"))
                    .thenApply(GateDecision::forReasons);
              }
            });
  }

  @Test
  void detectsOwnershipThatKeepsChanging() {
    var reportCount = new AtomicLong();
    assertDetected(
        "Convergence: ownership still changes",
        Mode.FAULT_FREE,
        replaceOwnedShards(() -> List.of("s" + reportCount.incrementAndGet())));
  }

  @Test
  void detectsOverlappingShards() {
    assertDetected(
        "Convergence: owned shards overlap",
        Mode.FAULT_FREE,
        replaceOwnedShards(() -> List.of("s0", "s01")));
  }

  @Test
  void detectsFleetThatFencesHealthyPeer() {
    assertDetected(
        "HealthyNodeNeverFenced",
        Mode.MIXED,
        (config, environment) -> {
          // All nodes take the same half of the incarnations for gone.
          PeerTransport transport =
              (target, channel, request, timeout) ->
                  target.incarnation().hashCode() % 2 == 0
                      ? environment.scheduler().compute(PeerResult.Gone::new)
                      : environment.transport().call(target, channel, request, timeout);
          return createNode(config, environment, environment.store(), transport);
        });
  }

  @Test
  void detectsFleetThatNeverFencesUnreachablePeer() {
    assertDetected(
        "FailoverDeadline",
        Mode.MIXED,
        (config, environment) -> {
          // No lease expires while the store's date is constant.
          ObjectStore store =
              (request, pool, timeout) ->
                  environment
                      .store()
                      .send(request, pool, timeout)
                      .thenApply(response -> new StoreResponse(response.result(), 1_800_000_000L));
          return createNode(config, environment, store, environment.transport());
        });
  }

  @Test
  void detectsCallOfViolationHandler() {
    assertDetected(
        "NoUnexpectedException: ArithmeticException",
        Mode.FAULT_FREE,
        (config, environment) -> {
          environment.invariantViolationHandler().accept(new ArithmeticException());
          return NodeFactory.PRODUCTION.createNode(config, environment);
        });
  }

  @Test
  void detectsDeletedLease() {
    assertDetected("MutableKeysNeverDeleted", Mode.FAULT_FREE, replaceDeletedKeys("leases/other"));
  }

  @Test
  void detectsMissingGarbageCollection() {
    assertDetected("BoundedBucketGrowth", Mode.FAULT_FREE, replaceDeletedKeys("logs/absent"));
  }

  /** Asserts that some seed fails with a message that starts with {@code expectedPrefix}. */
  private static void assertDetected(String expectedPrefix, Mode mode, NodeFactory faultyFactory) {
    var summaries = new TreeSet<String>();
    Predicate<String> isExpected = summary -> summary.startsWith(expectedPrefix);
    for (int seed = 0; seed < MAX_SEED_COUNT && summaries.stream().noneMatch(isExpected); seed++) {
      Simulation.runSeed(seed, mode, faultyFactory, null)
          .violation()
          .ifPresent(violation -> summaries.add(violation.getSummary()));
    }
    assertThat(summaries).anyMatch(isExpected);
  }

  private static NodeFactory failRequests(ErrorKind kind) {
    return replaceResponses(
        CompletableFuture.completedFuture(
            CellResponse.newBuilder().setError(CellError.newBuilder().setKind(kind)).build()));
  }

  private static NodeFactory replaceResponses(CompletableFuture<CellResponse> response) {
    return (config, environment) ->
        new ForwardingNode(config, environment) {
          @Override
          public CompletableFuture<CellResponse> handleClientRequest(CellRequest request) {
            return response;
          }
        };
  }

  private static NodeFactory replaceDrainResult(CompletableFuture<Void> result) {
    return (config, environment) ->
        new ForwardingNode(config, environment) {
          @Override
          public CompletableFuture<Void> drain() {
            var _ = super.drain();
            return result;
          }
        };
  }

  private static NodeFactory replaceOwnedShards(Supplier<List<String>> shards) {
    return (config, environment) ->
        new ForwardingNode(config, environment) {
          @Override
          public NodeReport getReport() {
            return isReady()
                ? new NodeReport(
                    "", "ready", "", "", shards.get(), 0, 0, 0, Map.of(), Map.of(), List.of())
                : super.getReport();
          }
        };
  }

  private static NodeFactory replaceDeletedKeys(String key) {
    var replacement = new StoreRequest.Delete(List.of(key));
    return (config, environment) -> {
      ObjectStore store =
          (request, pool, timeout) ->
              environment
                  .store()
                  .send(
                      request instanceof StoreRequest.Delete ? replacement : request,
                      pool,
                      timeout);
      return createNode(config, environment, store, environment.transport());
    };
  }

  private static Node createNode(
      NodeConfig config, NodeEnvironment base, ObjectStore store, PeerTransport transport) {
    return NodeFactory.PRODUCTION.createNode(
        config,
        new NodeEnvironment(
            base.clock(),
            base.scheduler(),
            base.random(),
            store,
            transport,
            base.executor(),
            base.invariantViolationHandler()));
  }

  private static CellResponse clearErrorDetail(CellResponse response) {
    return response.hasError()
        ? response.toBuilder().setError(response.getError().toBuilder().clearDetail()).build()
        : response;
  }
}
