package io.cellfleet.core.cell.subscription;

import static java.util.Objects.requireNonNullElse;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.routing.Router;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RegistrationUpdate;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The subscriptions that have entered at this node, grouped by query.
 *
 * <p>A group reads its query through the {@link Router}, and then registers with the owner that has
 * answered. When the registration ends, it does both again, so subscribers notice no move or
 * failover.
 *
 * <p>Invariant: within {@link #MAX_STALENESS} of a write's acknowledgement, a group has published a
 * result that includes the write, or has ended its subscriptions. For that, each group is either in
 * {@code unconfirmedGroups}, or with an {@link OwnerPoller} that returns it much earlier.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
public final class SubscriptionGroups {
  /** The promised 10 s, less the interval of the sweep and the delay of a busy event loop. */
  private static final Duration MAX_STALENESS = Duration.ofSeconds(9);

  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_READ_INTERVAL = Duration.ofMillis(100);
  private static final Duration READ_RETRY_DELAY = Duration.ofMillis(500);

  private final TaskScope scope;
  private final StoreClock clock;
  private final Router router;
  private final RouteTable routes;
  private final OwnerPoller.Transport transport;
  private final MemoryPool memory;
  private final BooleanSupplier finalized;

  private final Map<CellRequest, SubscriptionGroup> groupsByQuery = new LinkedHashMap<>();
  private final Map<String, OwnerPoller> pollersByOwner = new LinkedHashMap<>();

  /** The groups without a registration, or with one that no poll has confirmed yet. */
  private final Set<SubscriptionGroup> unconfirmedGroups = new LinkedHashSet<>();

  private final PollListener pollListener = new PollListener();
  private long sessionCount;

  /** A node without subscriptions runs no timer for them. */
  private boolean isSweepScheduled;

  SubscriptionGroups(
      TaskScope scope,
      StoreClock clock,
      Router router,
      RouteTable routes,
      OwnerPoller.Transport transport,
      MemoryPool memory,
      BooleanSupplier finalized) {
    this.scope = scope;
    this.clock = clock;
    this.router = router;
    this.routes = routes;
    this.transport = transport;
    this.memory = memory;
    this.finalized = finalized;
  }

  /** Subscribes to {@code query}, whose request is marked as subscribed and has no trace. */
  public Subscription subscribe(ClientRequest query, long waitedNanos, Subscriber subscriber) {
    if (!finalized.getAsBoolean()) {
      subscriber.acceptFailure(SubscriptionErrors.NOT_FINALIZED);
      return Subscription.ENDED;
    }
    if (!isSweepScheduled) {
      scheduleSweep();
    }
    SubscriptionGroup group =
        groupsByQuery.computeIfAbsent(query.request(), _ -> createGroup(query));
    group.addSubscriber(subscriber, scope.readNanos() - waitedNanos);
    if (group.tryReserveMemory(/* resultBytes= */ 0)) {
      scope.runGuarded(() -> readIfNeeded(group));
    } else {
      failGroup(group, SubscriptionErrors.OUT_OF_MEMORY);
    }
    return () -> {
      group.removeSubscriber(subscriber);
      closeIfEmpty(group);
    };
  }

  /** Ends every subscription, because the incarnation has ended. */
  public void failSubscriptions(CellError error) {
    List.copyOf(groupsByQuery.values()).forEach(group -> failGroup(group, error));
  }

  long countSubscribers() {
    return groupsByQuery.values().stream().mapToLong(SubscriptionGroup::getSubscriberCount).sum();
  }

  int getGroupCount() {
    return groupsByQuery.size();
  }

  private SubscriptionGroup createGroup(ClientRequest query) {
    var group = new SubscriptionGroup(query, memory, scope.readNanos());
    unconfirmedGroups.add(group);
    return group;
  }

  private void readIfNeeded(SubscriptionGroup group) {
    long startNanos = scope.readNanos();
    boolean isNeeded =
        group.hasSubscribersForNextRead()
            || (group.poller == null && startNanos >= group.nextReadNanos);
    if (group.isClosed() || group.isReading || !isNeeded) {
      return;
    }
    // The wait for an earlier read counts toward this one's deadline.
    long waitedNanos = group.startRead(startNanos);
    group.nextReadNanos = startNanos + MIN_READ_INTERVAL.toNanos();
    scope.spawn(
        router
            .routeClientRequest(group.query, waitedNanos)
            .thenAccept(response -> finishRead(group, startNanos, response.outcome())));
  }

  private void finishRead(SubscriptionGroup group, long startNanos, CellResponse response) {
    group.isReading = false;
    if (group.isClosed()) {
      return;
    }
    if (response.hasReply()) {
      if (tryPublishResult(group, response.getReply())) {
        group.activateReaders();
        group.readError = null;
        group.confirmedNanos = Math.max(group.confirmedNanos, startNanos);
        registerGroup(group, response.getReply().getGeneration());
      }
    } else {
      handleReadError(group, SubscriptionErrors.convertReadError(response.getError()));
    }
    readIfNeeded(group);
  }

  private void handleReadError(SubscriptionGroup group, CellError error) {
    if (CellErrors.isRetryable(error)) {
      group.failReaders(error);
      group.readError = error;
      group.nextReadNanos = scope.readNanos() + scope.addJitter(READ_RETRY_DELAY).toNanos();
      closeIfEmpty(group);
    } else {
      failGroup(group, error);
    }
  }

  /** Returns false if {@code result} has ended the group instead. */
  private boolean tryPublishResult(SubscriptionGroup group, CellReply result) {
    Optional<CellError> violation = SubscriptionErrors.findSizeViolation(result.getBody());
    if (violation.isPresent()) {
      failGroup(group, violation.get());
    } else if (group.isRewoundBy(result)) {
      failGroup(group, SubscriptionErrors.STATE_LOST);
    } else if (!group.tryReserveMemory(result.getBody().size())) {
      failGroup(group, SubscriptionErrors.OUT_OF_MEMORY);
    } else {
      group.publishResult(result);
      closeIfEmpty(group);
    }
    return !group.isClosed();
  }

  /** Does nothing if the shard has moved since the read, so the group reads again. */
  private void registerGroup(SubscriptionGroup group, long readGeneration) {
    Route route = routes.findRoute(group.query.cellHash());
    if (group.poller == null && route.getGeneration() == readGeneration) {
      pollersByOwner
          .computeIfAbsent(
              route.getOwner(),
              owner -> new OwnerPoller(scope, owner, ++sessionCount, transport, pollListener))
          .addGroup(group, readGeneration);
    }
  }

  private void scheduleSweep() {
    isSweepScheduled = true;
    scope.schedule(SWEEP_INTERVAL, this::sweepGroups);
  }

  private void sweepGroups() {
    List.copyOf(pollersByOwner.values()).forEach(OwnerPoller::closeIfUnconfirmed);
    Duration maxStaleness = clock.scaleToMonotonicClock(MAX_STALENESS);
    for (SubscriptionGroup group : List.copyOf(unconfirmedGroups)) {
      if (scope.hasElapsed(group.confirmedNanos, maxStaleness)) {
        failGroup(group, requireNonNullElse(group.readError, SubscriptionErrors.STALE));
      } else {
        readIfNeeded(group);
      }
    }
    isSweepScheduled = false;
    if (!groupsByQuery.isEmpty()) {
      scheduleSweep();
    }
  }

  private void failGroup(SubscriptionGroup group, CellError error) {
    group.failAllSubscribers(error);
    closeIfEmpty(group);
  }

  private void closeIfEmpty(SubscriptionGroup group) {
    if (group.getSubscriberCount() == 0 && !group.isClosed()) {
      group.close();
      groupsByQuery.remove(group.query.request());
      unconfirmedGroups.remove(group);
      if (group.poller != null) {
        group.poller.removeGroup(group);
      }
    }
  }

  private final class PollListener implements OwnerPoller.Listener {
    @Override
    public void handleUpdate(SubscriptionGroup group, RegistrationUpdate update) {
      switch (update.getOutcomeCase()) {
        case RESULT -> tryPublishResult(group, update.getResult());
        case REFUSAL -> failGroup(group, update.getRefusal());
        case OUTCOME_NOT_SET -> {
          unconfirmedGroups.add(group);
          readIfNeeded(group);
        }
      }
    }

    @Override
    public void handleConfirmation(SubscriptionGroup group) {
      unconfirmedGroups.remove(group);
    }

    @Override
    public void handleClose(String owner) {
      pollersByOwner.remove(owner);
    }
  }
}
