package io.cellfleet.simulator.fault;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Messages;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.environment.World;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Loses the messages from which a zombie, or one of its peers, would learn of its fence. */
final class FenceNotificationFaults {
  private final World world;
  private final MessageFaults messages;
  private final NodeProcess zombie;
  private final String leaseKey;

  /** The peers that do not learn of the fence, so their statuses tell the zombie nothing. */
  private final Set<String> uninformedIncarnations = new HashSet<>();

  FenceNotificationFaults(
      World world, MessageFaults messages, NodeProcess zombie, String leaseKey) {
    this.world = world;
    this.messages = messages;
    this.zombie = zombie;
    this.leaseKey = leaseKey;
  }

  void withholdFence(NodeProcess peer) {
    peer.getIncarnation().ifPresent(uninformedIncarnations::add);
    hideEndedLease(peer, leaseKey);
    messages.failPeerCalls(
        peer,
        world.random().nextBoolean(0.3) ? FaultKind.PEER_LOSS : FaultKind.CONNECTION_REFUSAL,
        "fence notices",
        request -> request.hasEndedLease() || request.hasFenceLogClient());
  }

  /** Statuses carry the new routes, with which the zombie would forward instead of answering. */
  void withholdNewRoutes() {
    messages.failPeerCalls(
        zombie,
        FaultKind.PEER_LOSS,
        "statuses",
        request -> request.hasStatus() && !uninformedIncarnations.contains(request.getReceiver()));
  }

  void hideEndedLease(NodeProcess process, String key) {
    messages.failStoreRequests(
        process,
        FaultKind.STORE_RESPONSE_LOSS,
        key + " once it has ended",
        request -> accessesEndedLease(request, key));
  }

  boolean accessesEndedLease(StoreRequest request, String key) {
    return Messages.getKey(request).equals(key)
        && findLease(key).filter(lease -> lease.getState() != LeaseState.LIVE).isPresent();
  }

  Optional<Lease> findLease(String key) {
    return findLease(world, key);
  }

  static Optional<Lease> findLease(World world, String key) {
    return Optional.ofNullable(world.bucket().getObjects(key).get(key))
        .map(stored -> Frames.decode(key, stored.body(), Lease.parser()));
  }
}
