package io.cellfleet.core.storage.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.storage.bucket.CasResult;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates and renews this incarnation's lease, and is its only writer until somebody fences it.
 *
 * <p>At most one write is in flight. A change to the lease travels with the next renewal, and is
 * known to every future recoverer once its future completes.
 *
 * <p>In a large fleet, each version of the lease can declare an extension. That is added to the
 * time until the next renewal, and to every limit on that version's age. Its node and its observers
 * thus need no agreement on the fleet's size, and a renewal has as much time for the store as
 * without it.
 */
public final class LeaseKeeper {
  /** Observers may fence a lease that they have seen unchanged for this long plus its extension. */
  public static final Duration TTL = Duration.ofSeconds(3);

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** A healthy node never leaves its lease unchanged for this long plus its extension. */
  public static final Duration OVERDUE_AGE = Duration.ofSeconds(2);

  /** A fleet of 1,000 nodes then writes 250 leases per second, each with one roll-up. */
  public static final int EXTENSION_MILLIS = 3_000;

  private final TaskScope scope;
  private final LeaseStore leases;
  private final Consumer<String> endIncarnation;
  private final String incarnation;

  /** The content of the next write. */
  private final Lease.Builder draft;

  private Lease published = Lease.getDefaultInstance();
  private Lease marked = Lease.getDefaultInstance();
  private CompletableFuture<Void> markWrites = completedFuture(null);
  private CompletableFuture<Void> verification = completedFuture(null);
  private @Nullable String etag;
  private long renewalStartNanos;
  private long renewalDateSeconds;
  private CompletableFuture<Void> nextWrite = new CompletableFuture<>();
  private CompletableFuture<Void> writeInFlight = completedFuture(null);
  private long slowRenewalNanos;
  private boolean urgent;
  private long renewalDueNanos;
  private BooleanSupplier extensionCondition = () -> false;

  /** Null while a write is in flight, before the first write and after the last. */
  private Scheduler.@Nullable Timer renewalTimer;

  /** Creates a keeper that calls {@code endIncarnation} with the reason when the lease is lost. */
  public LeaseKeeper(
      TaskScope scope, LeaseStore leases, Lease initialLease, Consumer<String> endIncarnation) {
    this.scope = scope;
    this.leases = leases;
    this.endIncarnation = endIncarnation;
    this.incarnation = initialLease.getIncarnation();
    this.draft = initialLease.toBuilder();
  }

  /** Creates the lease and then its marker, and renews the lease from then on. */
  public CompletableFuture<Void> acquireLease() {
    CompletableFuture<Void> created = nextWrite;
    writeDraft();
    return created.thenCompose(_ -> leases.createMarker(incarnation));
  }

  /** Extends each later version of the lease at whose write {@code condition} is true. */
  public void setExtensionCondition(BooleanSupplier condition) {
    extensionCondition = condition;
  }

  public boolean isExtended() {
    return published.getExtensionMillis() > 0;
  }

  /** Returns the time until the next periodic renewal starts, or 0 if it has started. */
  public Duration getRenewalDelay() {
    return Duration.ofNanos(Math.max(0, renewalDueNanos - scope.readNanos()));
  }

  public String getIncarnation() {
    return incarnation;
  }

  /** Returns the lease as last confirmed by the store. */
  public Lease getPublishedLease() {
    return published;
  }

  /**
   * Returns whether the published lease has format 2. The cluster version is then final, and no
   * node of the previous release is a peer of this incarnation or can recover it.
   */
  public boolean isFleetFinalized() {
    return FormatVersion.isFormat2(published);
  }

  /** Returns the {@code format_version} that the next write of the lease will have. */
  public int getDraftFormatVersion() {
    return draft.getFormatVersion();
  }

  /** Returns the sequence up to which no version of the lease from its mark on needs a log. */
  public long getReleasedSequence() {
    return LeaseStore.getReleasedSequence(marked);
  }

  /** Completes once the published lease has its mark. Renewals do not wait for that. */
  public CompletableFuture<Void> awaitMark() {
    return markWrites;
  }

  public Optional<Versioned<Lease>> findPublishedVersion() {
    return Optional.ofNullable(etag).map(known -> new Versioned<>(published, known));
  }

  /**
   * Returns whether a renewal that started less than a TTL ago, by this node's clock, succeeded.
   */
  public boolean isLive() {
    return isRenewedWithin(TTL);
  }

  /** Returns whether the lease is retired, or a pending write retires it. */
  public boolean isRetired() {
    return draft.getState() == LeaseState.RETIRED;
  }

  /** Returns the time since the start of the latest successful renewal. */
  public Duration getAge() {
    return Duration.ofNanos(scope.readNanos() - renewalStartNanos);
  }

  /** Returns whether the lease's age is below {@code duration} plus its extension. */
  public boolean isRenewedWithin(Duration duration) {
    return !scope.hasElapsed(
        renewalStartNanos, duration.plusMillis(published.getExtensionMillis()));
  }

  /** Returns whether no renewal has been slow or overdue within the last TTL. */
  public boolean isRenewingPromptly() {
    return scope.hasElapsed(slowRenewalNanos, TTL) && isRenewedWithin(OVERDUE_AGE);
  }

  /** Completes when the next renewal succeeds. */
  public CompletableFuture<Void> awaitRenewal() {
    return writeInFlight.isDone() ? nextWrite : writeInFlight;
  }

  /** Publishes {@code change} with the next periodic renewal. */
  public CompletableFuture<Void> updateLease(Consumer<Lease.Builder> change) {
    change.accept(draft);
    return nextWrite;
  }

  /** Publishes {@code change} without waiting for the renewal interval. */
  public CompletableFuture<Void> updateLeaseNow(Consumer<Lease.Builder> change) {
    CompletableFuture<Void> written = updateLease(change);
    urgent = true;
    if (renewalTimer != null) {
      renewalTimer.cancel();
      renewalTimer = scope.schedule(Duration.ZERO, this::writeDraft);
    }
    return written;
  }

  /**
   * Ends the incarnation, because this node or a peer found its lease in the state of {@code
   * lease}.
   */
  public void handleFenced(Lease lease) {
    if (draft.getState() == LeaseState.LIVE) {
      endIncarnation.accept("its lease is " + lease.getState());
    }
  }

  private void writeDraft() {
    CompletableFuture<Void> written = nextWrite;
    writeInFlight = written;
    nextWrite = new CompletableFuture<>();
    renewalTimer = null;
    urgent = false;
    draft.setRenewalCount(draft.getRenewalCount() + 1);
    if (etag != null
        && !(draft.getLogsList().equals(published.getLogsList())
            && draft.getWrittenLogsCount() == published.getWrittenLogsCount())) {
      draft.setLogChangeCount(published.getLogChangeCount() + 1);
    }
    draft.setExtensionMillis(isExtensionAllowed() ? EXTENSION_MILLIS : 0);
    long startNanos = scope.readNanos();
    long startDateSeconds = leases.getDateSeconds();
    CompletableFuture<Void> write =
        leases
            .writeLease(draft, etag, Priority.LEASE)
            .thenAccept(result -> {
              if (result instanceof CasResult.Conflict<Lease>) {
                endIncarnation.accept("its lease is " + result.current().value().getState());
                return;
              }
              if (etag != null && !isRenewedWithin(OVERDUE_AGE)) {
                slowRenewalNanos = scope.readNanos();
              }
              // Only reads wait for this: the logs of a recovered incarnation refuse its writes.
              var _ = verifyIfExpired(result.current());
              markIfAdvanced(result.current().value());
              published = result.current().value();
              etag = result.current().etag();
              if (published.getState() == LeaseState.LIVE) {
                renewalStartNanos = startNanos;
                renewalDateSeconds = startDateSeconds;
                scheduleRenewal();
              }
              written.complete(null);
            });
    scope.spawn(endOnCorruption(write));
  }

  /**
   * Release 0.3.0 would ignore the extension. The writer of a busy log gets none, because it can
   * delete segments only after its lease has published their floor.
   */
  private boolean isExtensionAllowed() {
    return isFleetFinalized()
        && draft.getWrittenLogsList().equals(published.getWrittenLogsList())
        && extensionCondition.getAsBoolean();
  }

  private void scheduleRenewal() {
    Duration interval =
        urgent
            ? Duration.ZERO
            : scope.addJitter(RENEWAL_INTERVAL).plusMillis(published.getExtensionMillis());
    renewalDueNanos = renewalStartNanos + interval.toNanos();
    renewalTimer = scope.scheduleAfter(renewalStartNanos, interval, this::writeDraft);
    if (isExtended() && !urgent) {
      long renewalCount = draft.getRenewalCount();
      scope.scheduleAfter(
          renewalStartNanos, interval.dividedBy(2), () -> readUnlessRenewed(renewalCount));
    }
  }

  /**
   * An idle node may send no other request between two renewals. Its store date would then become
   * stale, which delays the next request until the renewal.
   */
  private void readUnlessRenewed(long renewalCount) {
    if (draft.getRenewalCount() != renewalCount) {
      return;
    }
    CompletableFuture<Void> read =
        leases
            .readLease(incarnation, Priority.DISCOVERY)
            .thenAccept(current -> {
              if (current.value().getState() != LeaseState.LIVE) {
                handleFenced(current.value());
              }
            });
    // The next renewal either repairs a damaged lease or ends the incarnation.
    scope.spawn(CorruptObjectException.handleWith(read, _ -> {}));
  }

  private void markIfAdvanced(Lease lease) {
    if (!LeaseStore.getVersion(lease).equals(LeaseStore.getVersion(published))) {
      markWrites =
          markWrites
              .thenCompose(_ -> leases.raiseMark(lease, Priority.OWNERSHIP))
              .thenRun(() -> marked = lease);
      scope.spawn(markWrites);
    }
  }

  /**
   * Completes unless {@code current}, which the store has just returned, has been recovered and
   * then put back with its ETag. That is checked once the lease is older than {@link #TTL}, which
   * after a suspension only the store's date shows. An extension does not postpone the check.
   */
  CompletableFuture<Void> verifyIfExpired(Versioned<Lease> current) {
    if (etag != null
        && (scope.hasElapsed(renewalStartNanos, TTL)
            || leases.getDateSeconds() > renewalDateSeconds + TTL.toSeconds())) {
      verification =
          Futures.discardResult(
              leases.verifyVersion(incarnation, completedFuture(current), Priority.OWNERSHIP));
      scope.spawn(endOnCorruption(verification));
    }
    return verification;
  }

  private CompletableFuture<Void> endOnCorruption(CompletableFuture<Void> operation) {
    return CorruptObjectException.handleWith(
        operation, corruption -> endIncarnation.accept(corruption.getMessage()));
  }
}
