package io.cellfleet.simulator.environment;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The network between nodes. Each message has its own latency, so messages are reordered. */
public final class SimulatedNetwork {
  /**
   * Drops the messages from each node id in {@code senders} to each in {@code receivers}.
   *
   * @param requestsOnly whether responses pass, as they do through a stateful firewall
   */
  public record Partition(List<String> senders, List<String> receivers, boolean requestsOnly) {}

  private final World world;
  private final StepFaults stepFaults;
  private final Map<Integer, Endpoint> endpointsByPort = new HashMap<>();
  private final List<Partition> partitions = new ArrayList<>();

  public SimulatedNetwork(World world, StepFaults stepFaults) {
    this.world = world;
    this.stepFaults = stepFaults;
  }

  public PeerTransport createTransport(NodeProcess sender) {
    return (target, _, request, timeout) -> {
      var call = new Call(sender, target, request, timeout);
      stepFaults.reachPeerStep(sender, "before sending", request);
      sender.getLoop().submit(call::transmitRequest);
      stepFaults.reachPeerStep(sender, "after sending", request);
      return call.pending.getFuture();
    };
  }

  /** Routes the port of {@code process}, which is unique in the fleet, to it. */
  public void openPort(NodeProcess process) {
    endpointsByPort.put(process.getConfig().peerPort(), new Endpoint(process));
  }

  /** Resets and then refuses connections to {@code process}, or drops packets if {@code silent}. */
  public void closePort(NodeProcess process, boolean silent) {
    Endpoint endpoint = getEndpoint(process.getConfig().peerPort());
    endpoint.silent = silent;
    List.copyOf(endpoint.inboundCalls)
        .forEach(
            call -> call.sendResult(endpoint, new PeerResult.Indeterminate("connection reset")));
  }

  /** Starts {@code partition}. The result ends it. */
  public Runnable startPartition(Partition partition) {
    partitions.add(partition);
    return () -> partitions.remove(partition);
  }

  private Endpoint getEndpoint(int port) {
    return Objects.requireNonNull(endpointsByPort.get(port));
  }

  private boolean drawLoss(
      NodeProcess sender, NodeProcess receiver, ByteString request, boolean isRequest) {
    for (Partition partition : partitions) {
      if ((isRequest || !partition.requestsOnly())
          && partition.senders().contains(sender.getConfig().nodeId())
          && partition.receivers().contains(receiver.getConfig().nodeId())) {
        return true;
      }
    }
    return drawFault(FaultKind.PEER_LOSS, sender, receiver, request);
  }

  private long drawLatencyNanos(NodeProcess sender, NodeProcess receiver, ByteString request) {
    return drawFault(FaultKind.PEER_DELAY, sender, receiver, request)
        ? world.random().nextLogUniform(2 * Nanos.MILLISECOND, World.MAX_DELAY_NANOS)
        : world.random().nextLong(50 * Nanos.MICROSECOND, 2 * Nanos.MILLISECOND);
  }

  private static boolean drawFault(
      FaultKind kind, NodeProcess sender, NodeProcess receiver, ByteString request) {
    return sender.getFaults().drawFault(kind, request)
        || receiver.getFaults().drawFault(kind, request);
  }

  private static final class Endpoint {
    final NodeProcess process;
    final Set<Call> inboundCalls = new LinkedHashSet<>();
    boolean silent;

    Endpoint(NodeProcess process) {
      this.process = process;
    }
  }

  private final class Call {
    final NodeProcess caller;
    final PeerAddress target;
    final ByteString request;
    final PendingCall<PeerResult> pending;

    Call(NodeProcess caller, PeerAddress target, ByteString request, Duration timeout) {
      this.caller = caller;
      this.target = target;
      this.request = request;
      pending =
          new PendingCall<>(
              caller.getLoop(),
              timeout,
              () -> {
                recordEvent(caller, "timed out");
                return new PeerResult.Indeterminate("timeout");
              });
    }

    void transmitRequest() {
      Endpoint endpoint = getEndpoint(target.port());
      NodeProcess receiver = endpoint.process;
      if (endpoint.silent || drawLoss(caller, receiver, request, /* isRequest= */ true)) {
        recordEvent(caller, "request lost");
        if (world.random().nextBoolean()) {
          world
              .queue()
              .schedule(
                  world.random().nextLogUniform(Nanos.MILLISECOND, 2 * Nanos.SECOND),
                  () -> pending.complete(new PeerResult.NotSent("no connection")));
        }
      } else if (receiver.getLoop().hasExited()
          || receiver.getFaults().drawFault(FaultKind.CONNECTION_REFUSAL, request)) {
        sendResult(endpoint, new PeerResult.Gone());
      } else {
        endpoint.inboundCalls.add(this);
        world
            .queue()
            .schedule(
                drawLatencyNanos(caller, receiver, request),
                () -> {
                  stepFaults.reachPeerStep(receiver, "before handling", request);
                  receiver.getLoop().submit(() -> handleRequest(endpoint));
                });
      }
    }

    void handleRequest(Endpoint endpoint) {
      NodeProcess receiver = endpoint.process;
      Optional<PeerResult> refusal = SimulatedNodes.findRefusal(receiver.getNode(), target);
      if (refusal.isPresent()) {
        sendResult(endpoint, refusal.get());
        return;
      }
      recordEvent(receiver, "received");
      receiver
          .getLoop()
          .observeFuture(
              receiver.getNode().handlePeerRequest(request),
              response -> {
                FleetsStaySeparate.checkCall(caller, receiver, request, response);
                stepFaults.reachPeerStep(receiver, "before answering", request);
                receiver
                    .getLoop()
                    .submit(() -> sendResult(endpoint, new PeerResult.Answered(response)));
                stepFaults.reachPeerStep(receiver, "after answering", request);
              });
    }

    void sendResult(Endpoint endpoint, PeerResult result) {
      endpoint.inboundCalls.remove(this);
      if (endpoint.silent || drawLoss(endpoint.process, caller, request, /* isRequest= */ false)) {
        recordEvent(endpoint.process, "response lost");
      } else {
        recordEvent(endpoint.process, result.getClass().getSimpleName());
        world
            .queue()
            .schedule(
                drawLatencyNanos(endpoint.process, caller, request),
                () -> pending.complete(result));
      }
    }

    void recordEvent(NodeProcess process, String event) {
      world
          .trace()
          .recordEvent(
              process.toString(),
              request.hashCode(),
              () ->
                  "peer %s from %s to %s: %s"
                      .formatted(Messages.classifyPeerRequest(request), caller, target, event));
    }
  }
}
