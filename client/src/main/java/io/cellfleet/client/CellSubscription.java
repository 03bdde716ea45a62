package io.cellfleet.client;

import io.cellfleet.client.EventStreamListener.Event;
import io.cellfleet.client.Outcome.Response;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The changing result of a query. It reconnects by itself, and holds only the latest event, so a
 * slow consumer skips results. Close it to release its connection.
 *
 * <p>Thread-safe.
 */
public final class CellSubscription<T> implements AutoCloseable {
  private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  private final CellRequest request;
  private final Class<T> resultType;

  /** A monitor would pin a waiting virtual thread on Java 21. */
  private final Lock lock = new ReentrantLock();

  private final Condition changed = lock.newCondition();
  private final CompletableFuture<Void> call;

  private @Nullable Event unreadEvent;
  private @Nullable Event lastReadEvent;
  private @Nullable Attempt finalAttempt;

  /** {@code callStarter} returns a call that can be cancelled. */
  CellSubscription(
      CellRequest request,
      Class<T> resultType,
      Function<EventStreamListener, CompletableFuture<Void>> callStarter) {
    this.request = request;
    this.resultType = resultType;
    call = callStarter.apply(new Listener());
    var unused = call.whenComplete((result, failure) -> updateState(() -> {}));
  }

  /**
   * Waits for the first event, or for one that differs from the previous. Returns an empty result
   * once the subscription or its client is closed.
   *
   * @throws CellException after a permanent error, or if no connection has delivered a result for
   *     the client's {@code retryTimeout}
   */
  public Optional<SubscriptionEvent<T>> awaitEvent() throws InterruptedException {
    return awaitEvent(NO_TIMEOUT);
  }

  /** Like {@link #awaitEvent()}, but also returns an empty result after {@code timeout}. */
  public Optional<SubscriptionEvent<T>> awaitEvent(Duration timeout) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      long remainingNanos = (timeout.compareTo(NO_TIMEOUT) < 0 ? timeout : NO_TIMEOUT).toNanos();
      while (unreadEvent == null && !call.isDone() && remainingNanos > 0) {
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
      if (call.isCancelled()) {
        return Optional.empty();
      }
      if (unreadEvent != null) {
        lastReadEvent = unreadEvent;
        unreadEvent = null;
        return Optional.of(decodeEvent(lastReadEvent));
      }
      if (finalAttempt != null) {
        throw createDecoder(finalAttempt).createException(finalAttempt.outcome());
      }
      return Optional.empty();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    call.cancel(false);
  }

  private SubscriptionEvent<T> decodeEvent(Event event) {
    Response response =
        Response.fromEvent(event.isRejection() ? 409 : 200, event.version(), event.json());
    ReplyDecoder<T> decoder =
        createDecoder(
            new Attempt(event.endpoint(), event.requestNanos(), System.nanoTime(), response));
    return new SubscriptionEvent<>(
        event.version(),
        () -> decoder.decodeReply(response).value(),
        event.isRejection()
                && decoder.createException(response) instanceof CellRejectedException rejection
            ? rejection
            : null);
  }

  private ReplyDecoder<T> createDecoder(Attempt attempt) {
    var decoder = new ReplyDecoder<>(request, resultType, address -> true);
    decoder.recordAttempt(attempt);
    return decoder;
  }

  private void updateState(Runnable update) {
    lock.lock();
    try {
      update.run();
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private final class Listener implements EventStreamListener {
    /** The first event of a further connection usually repeats the last result. */
    @Override
    public void acceptEvent(Event event) {
      updateState(() -> {
        boolean isRepeat =
            lastReadEvent != null
                && lastReadEvent.isRejection() == event.isRejection()
                && lastReadEvent.json().equals(event.json());
        unreadEvent = isRepeat ? null : event;
      });
    }

    @Override
    public void acceptDisconnection(Attempt attempt, boolean isFinal) {
      if (isFinal) {
        updateState(() -> finalAttempt = attempt);
      }
    }
  }
}
