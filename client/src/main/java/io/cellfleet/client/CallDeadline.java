package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * How long after its start a call may send attempts, and an owner may run them.
 *
 * <p>Invariant: no attempt runs after the idempotency record of another has expired. A record lasts
 * at least 170 s. A command with a new key runs within 90 + 15 s of its call. A repeat may start
 * 120 s after the first call, and runs within another 30 + 15 s. A finalized fleet remembers keys
 * for much longer by default. A suspension can stop both clocks, so the deadline in the store's
 * date never increases once an attempt may have run.
 */
final class CallDeadline {
  private static final Duration MAX_REPEAT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** From the last attempt's start to its owner, including the age of the estimated store date. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);

  private final InstantSource wallClock;
  private final long startNanos = System.nanoTime();
  private final long startEpochMs;
  private final long maxRetryTimeoutMs;
  private final long retryTimeoutMs;
  private long deadlineDateSeconds = Long.MAX_VALUE;
  private boolean mayHaveRun;

  CallDeadline(CellRequest request, Duration retryTimeout, InstantSource wallClock) {
    this.wallClock = wallClock;
    mayHaveRun = request.mayBeRepeat;
    startEpochMs = wallClock.millis();
    maxRetryTimeoutMs =
        (request.mayBeRepeat ? MAX_REPEAT_RETRY_TIMEOUT : ClientOptions.MAX_RETRY_TIMEOUT)
            .toMillis();
    retryTimeoutMs = Math.min(retryTimeout.toMillis(), maxRetryTimeoutMs);
  }

  /** Returns the time that is left for retries and hedges. */
  long computeRemainingMs() {
    return retryTimeoutMs - measureElapsedMs();
  }

  /** The first attempt does not depend on {@code retryTimeout}, which may be 0. */
  boolean permitsWrite(int attemptIndex) {
    return measureElapsedMs() < (attemptIndex == 0 ? maxRetryTimeoutMs : retryTimeoutMs);
  }

  /** Returns the store date after which no owner may run the command, given the current one. */
  long computeDeadlineDateSeconds(long dateSeconds) {
    long remainingMs = maxRetryTimeoutMs + DELIVERY_TIMEOUT.toMillis() - measureElapsedMs();
    deadlineDateSeconds =
        Math.min(deadlineDateSeconds, dateSeconds + Math.floorDiv(remainingMs, 1_000));
    return deadlineDateSeconds;
  }

  /** Discards a deadline from an outdated date, if no attempt has run or is still in flight. */
  void recordFailure(Outcome outcome, boolean hasPendingAttempts) {
    mayHaveRun |=
        outcome instanceof Failure failure
            ? failure.kind() != FailureKind.NOT_SENT
            : !((Response) outcome).parseCode().equals("request_expired");
    if (!mayHaveRun && !hasPendingAttempts) {
      deadlineDateSeconds = Long.MAX_VALUE;
    }
  }

  /** Reads both clocks, because the monotonic one stops while the machine is suspended. */
  private long measureElapsedMs() {
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        wallClock.millis() - startEpochMs);
  }
}
