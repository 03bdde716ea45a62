package io.cellfleet.simulator.scale;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.SimulatedNodes;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One process of the production core, whose peer calls are counted.
 *
 * <p>Invariant: the core runs no task after the process has exited. Its actor owns the state; the
 * package-private methods are for the controller.
 */
final class MeteredProcess implements Scheduler {
  private static final Duration WORKER_DELAY = Duration.ofNanos(100 * Nanos.MICROSECOND);

  private final NodeConfig config;
  private final ActorSystem system;
  private final Actor actor;
  private final PeerWork work;
  private final ThrottledStore store;
  private final Map<Integer, MeteredProcess> processesByPort;
  private final Node node;
  private final Set<Consumer<PeerResult>> inboundCalls = new LinkedHashSet<>();
  private final Totals peerCalls = new Totals();
  private final BitSet calledPorts = new BitSet();
  private Map<String, Long> reportedCounters = Map.of();
  private long peerBytes;
  private boolean exited;

  MeteredProcess(
      NodeConfig config,
      int messageMicros,
      ActorSystem system,
      RandomGenerator random,
      ThrottledStore store,
      Map<Integer, MeteredProcess> processesByPort) {
    this.config = config;
    this.system = system;
    this.store = store;
    this.processesByPort = processesByPort;
    actor = system.createActor();
    work = new PeerWork(actor, messageMicros);
    node =
        new FleetNode(
            config,
            new NodeEnvironment(
                actor,
                this,
                random,
                (request, _, timeout) -> callStore(request, timeout),
                (target, _, request, timeout) -> callPeer(target, request, timeout),
                (request, state) -> compute(() -> CounterLoad.executeRequest(request, state)),
                this::abortRun));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return actor.scheduleTask(
        delay.toNanos(),
        () -> {
          if (!exited) {
            task.run();
          }
        });
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> schedule(WORKER_DELAY, task));
  }

  int getPort() {
    return config.peerPort();
  }

  boolean isReady() {
    return !exited && node.isReady();
  }

  String getIncarnation() {
    return SimulatedNodes.findIncarnation(node).orElse("");
  }

  /**
   * Runs {@code method} on the node, and then {@code callback} on the controller, unless the
   * process exits first.
   */
  <T> void callNode(Function<Node, CompletableFuture<T>> method, Consumer<T> callback) {
    Actor controller = system.getController();
    controller.sendTask(
        actor,
        () -> {
          if (!exited) {
            observeFuture(
                method.apply(node),
                result -> actor.sendTask(controller, () -> callback.accept(result)));
          }
        });
  }

  void exit() {
    exited = true;
    system
        .getController()
        .sendTask(
            actor,
            () ->
                inboundCalls.forEach(
                    call -> call.accept(new PeerResult.Indeterminate("connection reset"))));
    system.removeActor(actor);
  }

  /** Adds what has happened since the previous call to {@code measurements}. */
  void transferCounts(Measurements measurements) {
    peerCalls.transferTo(measurements.peerCalls);
    measurements.peerBytes += peerBytes;
    peerBytes = 0;
    measurements.contactedPeers.accept(calledPorts.cardinality());
    calledPorts.clear();
    Map<String, Long> counters = node.getReport().counters();
    counters.forEach((name, total) ->
        measurements.coreEvents.addAmount(name, total - reportedCounters.getOrDefault(name, 0L)));
    measurements.falseFenceCount += countRejoins(counters) - countRejoins(reportedCounters);
    reportedCounters = counters;
  }

  private static long countRejoins(Map<String, Long> counters) {
    return Math.max(0, counters.getOrDefault("incarnations_started", 0L) - 1);
  }

  private CompletableFuture<StoreResponse> callStore(StoreRequest request, Duration timeout) {
    var response = new CompletableFuture<StoreResponse>();
    store.sendRequest(
        actor,
        request,
        startTimeout(
            response, timeout, new StoreResponse(new StoreResult.Indeterminate("timeout"), 0)));
    return response;
  }

  private CompletableFuture<PeerResult> callPeer(
      PeerAddress target, ByteString request, Duration timeout) {
    peerCalls.addAmount(Messages.classifyPeerRequest(request), 1);
    peerBytes += request.size();
    calledPorts.set(target.port());
    var future = new CompletableFuture<PeerResult>();
    Consumer<PeerResult> callback =
        startTimeout(future, timeout, new PeerResult.Indeterminate("timeout"));
    work.connectTo(target.port());
    work.handleMessage(request.size(), () -> sendCall(target, request, callback));
    return future;
  }

  private void sendCall(PeerAddress target, ByteString request, Consumer<PeerResult> callback) {
    MeteredProcess receiver = processesByPort.get(target.port());
    if (receiver == null) {
      actor.scheduleTask(2 * ActorSystem.STEP_NANOS, () -> callback.accept(new PeerResult.Gone()));
    } else {
      actor.sendTask(
          receiver.actor,
          () ->
              receiver.work.handleMessage(
                  request.size(),
                  () ->
                      receiver.servePeer(
                          target,
                          request,
                          result ->
                              receiver.actor.sendTask(actor, () -> callback.accept(result)))));
    }
  }

  private void servePeer(PeerAddress target, ByteString request, Consumer<PeerResult> caller) {
    Optional<PeerResult> refusal =
        exited ? Optional.of(new PeerResult.Gone()) : SimulatedNodes.findRefusal(node, target);
    if (refusal.isPresent()) {
      caller.accept(refusal.get());
      return;
    }
    inboundCalls.add(caller);
    observeFuture(
        node.handlePeerRequest(request),
        response -> {
          peerBytes += response.size();
          work.handleMessage(
              response.size(),
              () -> {
                inboundCalls.remove(caller);
                caller.accept(new PeerResult.Answered(response));
              });
        });
  }

  /** Returns the callback that completes {@code future}, unless the timeout has done so. */
  private <T> Consumer<T> startTimeout(
      CompletableFuture<T> future, Duration timeout, T timeoutResult) {
    Timer timer = schedule(timeout, () -> future.complete(timeoutResult));
    return result -> {
      timer.cancel();
      if (!exited) {
        future.complete(result);
      }
    };
  }

  private <T> void observeFuture(CompletableFuture<T> future, Consumer<T> action) {
    var _ =
        future.whenComplete((result, failure) -> {
          if (failure == null) {
            action.accept(result);
          } else {
            abortRun(failure);
          }
        });
  }

  /** Throws in a separate task, where the core cannot catch the exception. */
  private void abortRun(Throwable failure) {
    actor.scheduleTask(
        0,
        () -> {
          throw new IllegalStateException(
              "Unexpected exception on node " + config.nodeId(), failure);
        });
  }
}
