package io.cellfleet.core.cell.subscription;

import static java.util.Objects.requireNonNull;

import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of one query on their entry node.
 *
 * <p>Invariant: a subscriber becomes active only through a read that started after it arrived.
 * Every active subscriber has got the result with the highest version that the group has seen, or
 * an equal one.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class SubscriptionGroup {
  private static final int OVERHEAD_BYTES = 768;

  final ClientRequest query;

  /** The group has seen every write that was acknowledged before this time. */
  long confirmedNanos;

  /** The poller that has the group's registration, if there is one. */
  @Nullable OwnerPoller poller;

  long registrationId;
  boolean isReading;

  /** A read that only registers the group again does not start before this time. */
  long nextReadNanos;

  /** The retryable error of the latest read, if it has failed. */
  @Nullable CellError readError;

  private final MemoryPool.Reservation reservation;
  private final Set<Subscriber> active = new LinkedHashSet<>();
  private final Set<Subscriber> awaitingCurrentRead = new LinkedHashSet<>();
  private final Set<Subscriber> awaitingNextRead = new LinkedHashSet<>();
  private @Nullable CellReply latestResult;
  private long maxGeneration;

  /** Whether two application versions have given subscribers different results of one version. */
  private boolean hasDivergentResults;

  /** The arrival of the first subscriber in {@code awaitingNextRead}. */
  private long waitStartNanos;

  private boolean isClosed;

  SubscriptionGroup(ClientRequest query, MemoryPool memory, long nowNanos) {
    this.query = query;
    this.reservation = memory.openReservation();
    this.confirmedNanos = nowNanos;
  }

  /** Returns false if the group and a result of {@code resultBytes} do not fit in memory. */
  boolean tryReserveMemory(int resultBytes) {
    return reservation.growOrClose(
        (long) OVERHEAD_BYTES + query.request().getSerializedSize() + resultBytes,
        /* minAvailableBytes= */ 0);
  }

  void addSubscriber(Subscriber subscriber, long arrivalNanos) {
    if (awaitingNextRead.isEmpty() || arrivalNanos < waitStartNanos) {
      waitStartNanos = arrivalNanos;
    }
    awaitingNextRead.add(subscriber);
  }

  void removeSubscriber(Subscriber subscriber) {
    active.remove(subscriber);
    awaitingCurrentRead.remove(subscriber);
    awaitingNextRead.remove(subscriber);
  }

  int getSubscriberCount() {
    return active.size() + awaitingCurrentRead.size() + awaitingNextRead.size();
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean hasSubscribersForNextRead() {
    return !awaitingNextRead.isEmpty();
  }

  long getVersion() {
    return latestResult == null ? 0 : latestResult.getVersion();
  }

  /** Returns for how long the subscribers of the new read have already waited. */
  long startRead(long nowNanos) {
    long waitedNanos = awaitingNextRead.isEmpty() ? 0 : nowNanos - waitStartNanos;
    isReading = true;
    awaitingCurrentRead.addAll(awaitingNextRead);
    awaitingNextRead.clear();
    return waitedNanos;
  }

  /** Returns whether {@code accept-loss} has emptied the cell since the latest result. */
  boolean isRewoundBy(CellReply result) {
    return result.getGeneration() > maxGeneration && result.getVersion() < getVersion();
  }

  /**
   * Passes {@code result} to the active subscribers, unless it is outdated or unchanged. If a new
   * owner has changed the result of their version, they must subscribe again.
   */
  void publishResult(CellReply result) {
    CellReply previous = latestResult;
    if (previous != null && result.getVersion() < previous.getVersion()) {
      return;
    }
    latestResult = result;
    long previousGeneration = maxGeneration;
    maxGeneration = Math.max(maxGeneration, result.getGeneration());
    boolean isChanged =
        previous == null
            || result.getRejected() != previous.getRejected()
            || !result.getBody().equals(previous.getBody());
    if (previous != null && result.getVersion() == previous.getVersion()) {
      hasDivergentResults |= isChanged;
      // Once per generation, or the reconnections to a nondeterministic query would never end.
      if (hasDivergentResults && result.getGeneration() > previousGeneration) {
        hasDivergentResults = false;
        failSubscribers(active, SubscriptionErrors.RESULT_CHANGED);
      }
    } else if (isChanged || hasDivergentResults) {
      hasDivergentResults = false;
      active.forEach(subscriber -> subscriber.acceptResult(result));
    }
  }

  /** Sends their first event to the subscribers of the read whose result was just published. */
  void activateReaders() {
    CellReply result = requireNonNull(latestResult);
    awaitingCurrentRead.forEach(subscriber -> subscriber.acceptResult(result));
    active.addAll(awaitingCurrentRead);
    awaitingCurrentRead.clear();
  }

  /** Ends the subscriptions that have waited for the current read. */
  void failReaders(CellError error) {
    failSubscribers(awaitingCurrentRead, error);
  }

  void failAllSubscribers(CellError error) {
    List.of(active, awaitingCurrentRead, awaitingNextRead)
        .forEach(subscribers -> failSubscribers(subscribers, error));
  }

  void close() {
    isClosed = true;
    reservation.close();
  }

  private static void failSubscribers(Set<Subscriber> subscribers, CellError error) {
    subscribers.forEach(subscriber -> subscriber.acceptFailure(error));
    subscribers.clear();
  }
}
