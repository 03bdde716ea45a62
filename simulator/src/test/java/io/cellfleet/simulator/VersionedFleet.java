package io.cellfleet.simulator;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.Node;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.simulator.environment.EventLoop;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A fleet of version v1 under load, which further nodes of any version can join. */
final class VersionedFleet {
  private String nextVersion = "v1";
  private @Nullable CellError nextError;
  private final int zoneCount;
  final FleetRun run;
  final List<NodeProcess> initialNodes;

  VersionedFleet() {
    this(1);
  }

  /** Replaces the simulator's clients, which treat an error of cell code as a violation. */
  VersionedFleet(int zoneCount) {
    this.zoneCount = zoneCount;
    run = new FleetRun(0, this::createNode);
    initialNodes = run.fleet.getProcesses();
    run.clients.stopTraffic();
    runSeconds(2);
    sendQuery();
    runSeconds(6);
  }

  /** Returns a ready node. If {@code error} is not null, each query fails with it. */
  NodeProcess addNode(String version, @Nullable CellError error) {
    nextVersion = version;
    nextError = error;
    NodeProcess process = run.fleet.addNode();
    waitUntilReady(process);
    return process;
  }

  /** Kills {@code process}, and starts one with its id and {@code version}. */
  NodeProcess restartNode(NodeProcess process, String version) {
    if (run.fleet.getProcesses().contains(process)) {
      run.fleet.endProcess(process, /* silent= */ false);
    }
    nextVersion = version;
    nextError = null;
    run.fleet.restartNode(process);
    NodeProcess restarted = run.fleet.getProcesses().getLast();
    waitUntilReady(restarted);
    return restarted;
  }

  /** Pauses {@code process} until it has been fenced, and waits until it has rejoined. */
  void pauseAndRejoin(NodeProcess process) {
    Runnable resume = process.getLoop().pause();
    runSeconds(5);
    resume.run();
    runSeconds(2);
    waitUntilReady(process);
  }

  void runSeconds(int seconds) {
    run.queue.runFor(seconds * Nanos.SECOND);
  }

  <T> T callNode(NodeProcess process, Function<Node, CompletableFuture<T>> method) {
    List<T> results = new ArrayList<>();
    submitCall(process, method, results::add);
    run.queue.runUntil(() -> !results.isEmpty(), 60 * Nanos.SECOND);
    return results.getFirst();
  }

  /** The nodes n0, n1 and so on are in the zones in turn. */
  int getZoneIndex(NodeConfig config) {
    return Integer.parseInt(config.nodeId().substring(1)) % zoneCount;
  }

  private void sendQuery() {
    CellRequest request =
        CellRequest.newBuilder()
            .setType("probe")
            .setId("c" + run.world.random().nextInt(400))
            .setMethod("getValue")
            .build();
    run.fleet
        .pickProcess(NodeProcess::isRunning)
        .ifPresent(
            process -> submitCall(process, node -> node.handleClientRequest(request), _ -> {}));
    run.queue.schedule(10 * Nanos.MILLISECOND, this::sendQuery);
  }

  private static <T> void submitCall(
      NodeProcess process, Function<Node, CompletableFuture<T>> method, Consumer<T> callback) {
    EventLoop loop = process.getLoop();
    loop.submit(() -> loop.observeFuture(method.apply(process.getNode()), callback));
  }

  private void waitUntilReady(NodeProcess process) {
    if (!run.queue.pollUntil(process::isReady, 60 * Nanos.SECOND)) {
      throw new IllegalStateException(process + " is not ready after 60 s");
    }
  }

  private Node createNode(NodeConfig config, NodeEnvironment environment) {
    ExecutionResult probeResult =
        nextError == null
            ? new ExecutionResult.Returned(ByteString.EMPTY, Map.of())
            : new ExecutionResult.Failed(nextError);
    return new FleetNode(
        new NodeConfig(
            config.nodeId(),
            config.peerHost(),
            config.peerPort(),
            config.cellUrl(),
            nextVersion,
            config.schema(),
            "zone" + getZoneIndex(config),
            config.memoryLimitBytes(),
            config.commitInterval(),
            config.tuning(),
            config.postponesFinalization()),
        new NodeEnvironment(
            environment.clock(),
            environment.scheduler(),
            environment.random(),
            environment.store(),
            environment.transport(),
            (request, state) ->
                request.getType().equals("probe")
                    ? environment.scheduler().compute(() -> probeResult)
                    : environment.executor().execute(request, state),
            environment.invariantViolationHandler()));
  }
}
