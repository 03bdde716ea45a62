package io.cellfleet.core.base.lifecycle;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.NodeStatus;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The peer handlers, status fields and report fields that an incarnation's subsystems have added.
 *
 * <p>Invariant: each kind of peer request has at most one handler, and each gauge name one source.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class Registry {
  /** Answers an authorized request that has waited {@code waitedNanos} for the event loop. */
  @FunctionalInterface
  public interface AsyncPeerHandler {
    CompletableFuture<PeerResponse.Builder> handleRequest(
        PeerRequest request, PeerResponse.Builder response, long waitedNanos);
  }

  private final Map<BodyCase, AsyncPeerHandler> peerHandlers = new EnumMap<>(BodyCase.class);
  private final List<Consumer<NodeStatus.Builder>> statusFields = new ArrayList<>();
  private final List<Consumer<NodeDescription.Builder>> descriptionFields = new ArrayList<>();
  private final Map<String, LongSupplier> gauges = new TreeMap<>();

  public Registry() {
    // A request that cannot be parsed, or whose kind only another release knows, gets no body.
    addPeerHandler(BodyCase.BODY_NOT_SET, (_, _) -> {});
  }

  /** Adds a {@code handler} that sets the body of the response before it returns. */
  public void addPeerHandler(BodyCase kind, BiConsumer<PeerRequest, PeerResponse.Builder> handler) {
    addAsyncPeerHandler(
        kind,
        (request, response, _) -> {
          handler.accept(request, response);
          return completedFuture(response);
        });
  }

  public void addAsyncPeerHandler(BodyCase kind, AsyncPeerHandler handler) {
    checkState(
        peerHandlers.putIfAbsent(kind, handler) == null,
        "The peer request %s already has a handler",
        kind);
  }

  /** Calls {@code setter} on each status that this node sends to its peers. */
  public void addStatusFields(Consumer<NodeStatus.Builder> setter) {
    statusFields.add(setter);
  }

  /** Calls {@code setter} on each description of this node for operators. */
  public void addDescriptionFields(Consumer<NodeDescription.Builder> setter) {
    descriptionFields.add(setter);
  }

  /** Adds a value to the node's report and metrics, under {@code name} in snake_case. */
  public void addGauge(String name, LongSupplier source) {
    checkState(gauges.putIfAbsent(name, source) == null, "The gauge %s already exists", name);
  }

  /** Throws if a kind of request in {@code PeerRequest} has no handler. */
  public void checkPeerHandlers() {
    Set<BodyCase> missingKinds = EnumSet.complementOf(EnumSet.copyOf(peerHandlers.keySet()));
    checkState(missingKinds.isEmpty(), "The peer requests %s have no handler", missingKinds);
  }

  public CompletableFuture<PeerResponse.Builder> handlePeerRequest(
      PeerRequest request, long waitedNanos) {
    return requireNonNull(peerHandlers.get(request.getBodyCase()))
        .handleRequest(request, PeerResponse.newBuilder(), waitedNanos);
  }

  public NodeStatus.Builder buildStatus() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    statusFields.forEach(setter -> setter.accept(status));
    return status;
  }

  public void setDescriptionFields(NodeDescription.Builder description) {
    descriptionFields.forEach(setter -> setter.accept(description));
  }

  /** Returns a new map of the current values, sorted by name. */
  public Map<String, Long> readGauges() {
    return new TreeMap<>(Maps.transformValues(gauges, LongSupplier::getAsLong));
  }
}
