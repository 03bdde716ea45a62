package io.cellfleet.core.cell.execution;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.trace.Stage;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.keys.KeyLookup;
import io.cellfleet.core.shard.keys.KeyView;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.keyfile.KeyEntries;
import io.cellfleet.core.storage.keyfile.KeyEntry;
import io.cellfleet.core.storage.keyfile.SortKey;
import io.cellfleet.core.storage.state.CellId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stops a client's command from running again after its idempotency record has expired.
 *
 * <p>Invariant: a command runs only if its key was absent from a {@link KeyView} or from the key
 * files after the command arrived. A record that is written later outlasts the command's deadline,
 * so the lookup of the reply finds it.
 *
 * <p>The node's event loop owns each instance, and any thread may use a {@link Snapshot}.
 */
public final class KeyCheck {
  /**
   * Limits the read of the key files. It is shorter than {@code ROUTING_TIMEOUT}, so that the
   * client gets a definite refusal instead of the entry node's {@code outcome_unknown}.
   */
  private static final Duration READ_TIMEOUT = RequestDeadline.SOCKET_TIMEOUT;

  private static final CellResponse NO_MEMORY =
      CellErrors.buildOverloadResponse("memory for idempotency keys");
  private static final CellResponse READ_TIMED_OUT =
      CellErrors.buildResponse(
          ErrorKind.UNAVAILABLE,
          "idempotency_keys_unavailable",
          "The cell's owner has not yet read the stored idempotency keys");

  /** The keys of one shard at the turn of a command. */
  final class Snapshot {
    private final Shard shard;
    private final KeyView view;
    private final boolean createsEntries;
    private final long stampSeconds;

    private Snapshot(Shard shard) {
      this.shard = shard;
      this.view = index.createView(shard);
      this.createsEntries = shard.usesFormat2() && view.retention().seconds() > 0;
      this.stampSeconds = index.getStampSeconds();
    }

    /** Returns the outcome of a command without an idempotency record, unless it may run. */
    Optional<CommandOutcome> findOutcome(Invocation invocation) {
      if (!invocation.attempt().getClientKey()) {
        return Optional.empty();
      }
      KeyEntry probe = createEntry(invocation, /* applied= */ false);
      KeyLookup lookup = view.findKey(probe.key());
      return switch (lookup instanceof KeyLookup.Undecided ? invocation.keyLookup() : lookup) {
        case KeyLookup.Found(KeyEntry entry) ->
            Optional.of(
                new CommandOutcome.LateRepeat(
                    entry.fingerprint() == probe.fingerprint()
                        ? buildExpiredResponse(entry.applied())
                        : CellErrors.KEY_REUSED));
        case KeyLookup.Absent _ ->
            createsEntries && view.isFull()
                ? Optional.of(new CommandOutcome.Refusal(NO_MEMORY))
                : Optional.empty();
        case KeyLookup.Undecided _ ->
            Optional.of(new CommandOutcome.Deferral(() -> readKey(invocation, shard, probe.key())));
      };
    }

    /** Returns {@code change}, which records the command's outcome, with the entry of its key. */
    CellChange addEntry(CellChange change, Invocation invocation, boolean applied) {
      return createsEntries && invocation.attempt().getClientKey()
          ? change.toBuilder()
              .setKeyEntries(KeyEntries.encode(List.of(createEntry(invocation, applied))))
              .build()
          : change;
    }

    /**
     * Like {@link #addEntry}, for the {@code change} that completes the deferred {@code command}.
     */
    CellChange addDeferredEntry(CellChange change, CellRequest command) {
      KeyEntry entry =
          KeyEntry.create(CellId.of(change), command, stampSeconds, /* applied= */ true);
      return createsEntries
          ? change.toBuilder().setKeyEntries(KeyEntries.encode(List.of(entry))).build()
          : change;
    }

    private KeyEntry createEntry(Invocation invocation, boolean applied) {
      return KeyEntry.create(invocation.cellId(), invocation.request(), stampSeconds, applied);
    }
  }

  private final TaskScope scope;
  private final KeyIndex index;
  private final ResponseGate gate;

  public KeyCheck(TaskScope scope, KeyIndex index, ResponseGate gate) {
    this.scope = scope;
    this.index = index;
    this.gate = gate;
  }

  Snapshot takeSnapshot(Shard shard) {
    return new Snapshot(shard);
  }

  /** Returns {@code invocation} with the result of the read, or after it has been answered. */
  private CompletableFuture<Invocation> readKey(Invocation invocation, Shard shard, SortKey key) {
    if (index.lacksMemoryFor(shard)) {
      return refuseCommand(invocation, NO_MEMORY);
    }
    invocation.timer().startStage(Stage.LOAD);
    Duration timeout =
        Duration.ofNanos(
            Math.max(0, invocation.arrivalNanos() + READ_TIMEOUT.toNanos() - scope.readNanos()));
    return CorruptObjectException.recoverWith(
        scope
            .<Optional<KeyLookup>>limitWait(
                index.readKey(shard, key).thenApply(Optional::of), timeout, Optional.empty())
            .thenCompose(lookup ->
                lookup.isPresent()
                    ? completedFuture(invocation.withKeyLookup(lookup.get()))
                    : refuseCommand(invocation, READ_TIMED_OUT)),
        corruption -> {
          gate.releaseCorruption(invocation, corruption);
          return invocation.response().thenApply(_ -> invocation);
        });
  }

  private static CompletableFuture<Invocation> refuseCommand(
      Invocation invocation, CellResponse refusal) {
    invocation.refuseRequest(refusal);
    return completedFuture(invocation);
  }

  private static CellResponse buildExpiredResponse(boolean applied) {
    return CellResponse.newBuilder()
        .setError(
            CellError.newBuilder()
                .setKind(ErrorKind.OUTCOME_EXPIRED)
                .setCode("outcome_expired")
                .setDetail(
                    "An earlier attempt with this Idempotency-Key %s, and its response has expired"
                        .formatted(applied ? "succeeded" : "was rejected or failed"))
                .setApplied(applied)
                .setRecorded(true))
        .build();
  }
}
