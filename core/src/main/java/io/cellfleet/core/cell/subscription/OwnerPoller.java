package io.cellfleet.core.cell.subscription;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.Registration;
import io.cellfleet.core.proto.RegistrationChange;
import io.cellfleet.core.proto.RegistrationUpdate;
import io.cellfleet.core.proto.SubscriptionRequest;
import io.cellfleet.core.proto.SubscriptionResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An entry node's session with one owner: its registrations, and one long poll for all their
 * results.
 *
 * <p>Invariant: the updates of a session arrive in order and without a gap, because it has one poll
 * in flight and ends at the first failed request. It also ends {@link #CONFIRMATION_TIMEOUT} after
 * the sending of its last confirmed poll.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class OwnerPoller {
  /** With a healthy owner, the last confirmed poll is up to two confirmation intervals old. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(4);

  private static final int MAX_CHANGE_BYTES = 64 << 10;

  /** Sends a request to the incarnation {@code owner}. A failure is a response without a body. */
  @FunctionalInterface
  interface Transport {
    CompletableFuture<PeerResponse> sendRequest(String owner, SubscriptionRequest request);
  }

  interface Listener {
    /** Unless {@code update} has a result, the group's registration has already been removed. */
    void handleUpdate(SubscriptionGroup group, RegistrationUpdate update);

    /** From now on, the poller bounds the staleness of {@code group}. */
    void handleConfirmation(SubscriptionGroup group);

    void handleClose(String owner);
  }

  /** The owner had processed {@code registrations} at {@code nanos}. */
  private record AcknowledgedChange(long nanos, List<Registration> registrations) {}

  private final TaskScope scope;
  private final String owner;
  private final long sessionId;
  private final Transport transport;
  private final Listener listener;

  private final Map<Long, SubscriptionGroup> groupsById = new LinkedHashMap<>();
  private final SequencedMap<Long, Registration> unsentRegistrations = new LinkedHashMap<>();
  private final Queue<Long> unsentRemovals = new ArrayDeque<>();
  private final Queue<AcknowledgedChange> unconfirmedChanges = new ArrayDeque<>();
  private final Set<Long> confirmedIds = new HashSet<>();

  /** The sending of the last confirmed poll, or else the start of the session. */
  private long confirmedNanos;

  private long registrationCount;
  private boolean isChangeInFlight;
  private boolean isOpenAtOwner;
  private boolean isClosed;

  OwnerPoller(
      TaskScope scope, String owner, long sessionId, Transport transport, Listener listener) {
    this.scope = scope;
    this.owner = owner;
    this.sessionId = sessionId;
    this.transport = transport;
    this.listener = listener;
    this.confirmedNanos = scope.readNanos();
  }

  /** Registers {@code group}, whose latest read has run under {@code generation}. */
  void addGroup(SubscriptionGroup group, long generation) {
    group.poller = this;
    group.registrationId = ++registrationCount;
    groupsById.put(group.registrationId, group);
    unsentRegistrations.put(
        group.registrationId,
        Registration.newBuilder()
            .setId(group.registrationId)
            .setQuery(group.query.request())
            .setCellHash(group.query.cellHash())
            .setGeneration(generation)
            .setVersion(group.getVersion())
            .build());
    sendChange();
  }

  void removeGroup(SubscriptionGroup group) {
    detachGroup(group);
    if (unsentRegistrations.remove(group.registrationId) == null) {
      unsentRemovals.add(group.registrationId);
      sendChange();
    }
  }

  void closeIfUnconfirmed() {
    if (scope.hasElapsed(confirmedNanos, CONFIRMATION_TIMEOUT)) {
      closeSession();
    }
  }

  private void detachGroup(SubscriptionGroup group) {
    group.poller = null;
    groupsById.remove(group.registrationId);
    if (confirmedIds.remove(group.registrationId)) {
      group.confirmedNanos = Math.max(group.confirmedNanos, confirmedNanos);
    }
  }

  private void sendChange() {
    if (isClosed
        || isChangeInFlight
        || (unsentRegistrations.isEmpty() && unsentRemovals.isEmpty())) {
      return;
    }
    var change = RegistrationChange.newBuilder().setOpensSession(!isOpenAtOwner);
    for (int bytes = 0; bytes < MAX_CHANGE_BYTES && !unsentRegistrations.isEmpty(); ) {
      Registration registration = unsentRegistrations.pollFirstEntry().getValue();
      bytes += registration.getSerializedSize();
      change.addAdded(registration);
    }
    change.addAllRemovedIds(unsentRemovals);
    unsentRemovals.clear();
    isChangeInFlight = true;
    sendRequest(
        SubscriptionRequest.newBuilder().setChange(change),
        _ -> finishChange(change.getAddedList()));
  }

  private void finishChange(List<Registration> added) {
    isChangeInFlight = false;
    unconfirmedChanges.add(new AcknowledgedChange(scope.readNanos(), added));
    if (!isOpenAtOwner) {
      isOpenAtOwner = true;
      sendPoll();
    }
    sendChange();
  }

  private void sendPoll() {
    sendRequest(SubscriptionRequest.newBuilder().setPollNanos(scope.readNanos()), this::finishPoll);
  }

  private void finishPoll(SubscriptionResponse response) {
    response.getUpdatesList().forEach(this::applyUpdate);
    if (response.getConfirmedNanos() != 0) {
      confirmRegistrations(response.getConfirmedNanos());
    }
    if (groupsById.isEmpty()) {
      closeSession();
    } else {
      sendPoll();
    }
  }

  private void applyUpdate(RegistrationUpdate update) {
    SubscriptionGroup group = groupsById.get(update.getId());
    if (group != null) {
      if (!update.hasResult()) {
        detachGroup(group);
      }
      listener.handleUpdate(group, update);
    }
  }

  private void confirmRegistrations(long pollNanos) {
    confirmedNanos = Math.max(confirmedNanos, pollNanos);
    while (!unconfirmedChanges.isEmpty() && unconfirmedChanges.element().nanos() <= pollNanos) {
      for (Registration registration : unconfirmedChanges.remove().registrations()) {
        SubscriptionGroup group = groupsById.get(registration.getId());
        if (group != null) {
          confirmedIds.add(registration.getId());
          listener.handleConfirmation(group);
        }
      }
    }
  }

  private void sendRequest(
      SubscriptionRequest.Builder request, Consumer<SubscriptionResponse> handler) {
    scope.spawn(
        transport
            .sendRequest(owner, request.setSessionId(sessionId).build())
            .thenAccept(response -> {
              if (!response.hasSubscription()) {
                closeSession();
              } else if (!isClosed) {
                handler.accept(response.getSubscription());
              }
            }));
  }

  private void closeSession() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    listener.handleClose(owner);
    List<SubscriptionGroup> groups = List.copyOf(groupsById.values());
    groups.forEach(this::detachGroup);
    groups.forEach(group -> listener.handleUpdate(group, RegistrationUpdate.getDefaultInstance()));
  }
}
