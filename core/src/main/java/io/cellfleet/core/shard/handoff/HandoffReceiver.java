package io.cellfleet.core.shard.handoff;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.proto.HandoffChunk;
import io.cellfleet.core.proto.HandoffCompletion;
import io.cellfleet.core.proto.HandoffOffer;
import io.cellfleet.core.proto.KeyFilterPreload;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.shard.keys.KeyIndex;
import io.cellfleet.core.shard.memory.MemoryBudget;
import io.cellfleet.core.shard.ownership.CellCache;
import io.cellfleet.core.shard.ownership.OwnedShards;
import io.cellfleet.core.shard.ownership.ResidentCell;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.ResidentPages;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The target's side of a handoff; {@link HandoffSender} describes the steps.
 *
 * <p>The target decides on its own current figures, counting its reservations, because sources act
 * on the same slightly old statuses and would all choose the same node.
 */
public final class HandoffReceiver {
  private static final int MAX_RESERVATIONS = 12;
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(8);

  /**
   * If the source has not reported the record of a logged handoff by then, the target writes it.
   */
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(1);

  /** A logged handoff whose transfer may not be committed yet. */
  private record Staging(HandoffCompletion completion, CellCache cache) {}

  private static final class Reservation {
    final ShardId shard;
    final MemoryPool.Reservation memory;
    final Map<CellId, CellState> states = new LinkedHashMap<>();
    final Map<CellId, Long> accessNanos = new LinkedHashMap<>();
    long activityNanos;
    @Nullable Staging staging;

    Reservation(ShardId shard, MemoryPool.Reservation memory, long activityNanos) {
      this.shard = shard;
      this.memory = memory;
      this.activityNanos = activityNanos;
    }
  }

  private final TaskScope scope;
  private final StoreClock clock;
  private final OwnedShards shards;
  private final MemoryBudget memory;
  private final KeyIndex keys;
  private final BooleanSupplier acceptingShards;
  private final Function<ShardId, CompletableFuture<Void>> resolveShard;
  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();

  /** By handoff id, for the shards that are served before their record is known to be stored. */
  private final Map<Long, CompletableFuture<Optional<Versioned<OwnershipRecord>>>> recordNotices =
      new HashMap<>();

  public HandoffReceiver(
      TaskScope scope,
      StoreClock clock,
      OwnedShards shards,
      MemoryBudget memory,
      KeyIndex keys,
      BooleanSupplier acceptingShards,
      Function<ShardId, CompletableFuture<Void>> resolveShard) {
    this.scope = scope;
    this.clock = clock;
    this.shards = shards;
    this.memory = memory;
    this.keys = keys;
    this.acceptingShards = acceptingShards;
    this.resolveShard = resolveShard;
  }

  public void startTimers() {
    scope.repeatSequentially(Duration.ofSeconds(1), this::expireReservations);
  }

  /**
   * Returns whether a target may evict cells to accept a shard, which requires {@code
   * newTargetShare} to be well below {@code sourceShare}. A cache can fill up at any share, so full
   * memory alone must not prevent balancing.
   */
  public static boolean allowsEviction(double newTargetShare, double sourceShare) {
    return newTargetShare <= 0.7 * sourceShare;
  }

  /** Returns this node's share of all hashes once the accepted handoffs are complete. */
  public double getProjectedShare() {
    return shards.getShare()
        + reservations.values().stream()
            .mapToDouble(reservation -> reservation.shard.getShare())
            .sum();
  }

  public boolean hasReservations() {
    return !reservations.isEmpty();
  }

  /**
   * Returns the bytes of resident state that the source may send, or nothing to refuse the shard.
   */
  public OptionalLong handleOffer(HandoffOffer offer) {
    if (!acceptingShards.getAsBoolean()
        || reservations.size() >= MAX_RESERVATIONS
        || !meetsTerms(offer)) {
      return OptionalLong.empty();
    }
    long bytes =
        memory.computeHandoffBytes(offer.getResidentBytes(), offer.getUsedBytesByClassList());
    reservations.put(
        offer.getHandoffId(),
        new Reservation(
            new ShardId(offer.getShard()), memory.displaceState(bytes), scope.readNanos()));
    return OptionalLong.of(bytes);
  }

  /** Stages a chunk, and returns whether its reservation still exists. */
  public CompletableFuture<Boolean> handleChunk(HandoffChunk chunk) {
    return scope
        .compute(() -> ResidentPages.decodeStates(chunk.getCellsList()))
        .thenApply(states -> {
          Reservation reservation = reservations.get(chunk.getHandoffId());
          if (reservation != null) {
            reservation.states.putAll(states);
            reservation.activityNanos = scope.readNanos();
            // A source of 0.3.0 sends no idle times.
            Streams.forEachPair(
                states.keySet().stream(),
                chunk.getIdleSecondsList().stream(),
                (cell, seconds) ->
                    reservation.accessNanos.put(
                        cell, reservation.activityNanos - SECONDS.toNanos(seconds)));
          }
          return reservation != null;
        });
  }

  /** Loads the shard's key filters, and returns false if that is still in progress. */
  CompletableFuture<Boolean> handleKeyFilterPreload(KeyFilterPreload preload) {
    Reservation reservation = reservations.get(preload.getHandoffId());
    if (reservation == null) {
      return CompletableFuture.completedFuture(true);
    }
    reservation.activityNanos = scope.readNanos();
    return scope.limitWait(
        keys.preloadFilters(reservation.shard, preload.getRunsList()).thenApply(_ -> true),
        KeyFilterPreloader.POLL_DURATION,
        false);
  }

  /** Prepares to serve as soon as the transfer commits. Returns false without a reservation. */
  boolean handleStaging(HandoffCompletion completion) {
    Reservation reservation = reservations.get(completion.getHandoffId());
    if (reservation == null) {
      return false;
    }
    reservation.staging = new Staging(completion, buildCache(reservation, completion));
    reservation.activityNanos = scope.readNanos();
    return true;
  }

  /** Serves a staged shard. Returns false if the handoff has expired or is already complete. */
  boolean handleActivation(long handoffId) {
    Reservation reservation = removeReservation(handoffId);
    Staging staging = reservation == null ? null : reservation.staging;
    if (staging == null) {
      return false;
    }
    advanceClock(staging.completion());
    var notice = new CompletableFuture<Optional<Versioned<OwnershipRecord>>>();
    recordNotices.put(handoffId, notice);
    scope.spawn(
        shards
            .activateBeforeRecord(
                staging.completion().getRecord(),
                staging.completion().getEtag(),
                staging.cache(),
                scope.limitWait(notice, RECORD_TIMEOUT, Optional.empty()))
            .thenRun(() -> recordNotices.remove(handoffId)));
    return true;
  }

  public void handleCompletion(HandoffCompletion completion) {
    var notice = recordNotices.get(completion.getHandoffId());
    if (notice != null) {
      notice.complete(Optional.of(getRecord(completion)).filter(_ -> completion.hasRecord()));
      return;
    }
    Reservation reservation = removeReservation(completion.getHandoffId());
    if (!completion.hasRecord()) {
      return;
    }
    advanceClock(completion);
    if (reservation == null) {
      shards.activateUnloaded(getRecord(completion));
    } else {
      shards.activateShard(getRecord(completion), buildCache(reservation, completion));
    }
  }

  /**
   * Only the final notice has a record that the bucket has confirmed; a staged one is not stored.
   */
  private static Versioned<OwnershipRecord> getRecord(HandoffCompletion completion) {
    return new Versioned<>(completion.getRecord(), completion.getEtag());
  }

  /**
   * Advances the clock to the source's date, so that this node refuses as expired any attempt whose
   * idempotency record the source has dropped. Skips an outdated completion: its date is not
   * needed, and the store may have corrected that date since.
   */
  private void advanceClock(HandoffCompletion completion) {
    if (!isOutdated(completion.getRecord())) {
      clock.advanceTo(completion.getDateSeconds());
    }
  }

  private static CellCache buildCache(Reservation reservation, HandoffCompletion completion) {
    var cache =
        new CellCache(
            reservation.shard,
            Lists.transform(
                completion.getUnloadedList(),
                interval -> Range.closedOpen(interval.getStart(), interval.getEnd())));
    reservation.states.forEach((id, state) -> {
      ResidentCell cell = cache.addCell(id, state);
      Long accessNanos = reservation.accessNanos.get(id);
      if (accessNanos != null) {
        cell.recordAccess(accessNanos);
      }
    });
    return cache;
  }

  /**
   * Returns whether this node has activated the generation of {@code record}, or a later one, and
   * does not serve that generation now. Activation alone is not enough, because the node may have
   * read {@code record} from the bucket before the completion arrived.
   */
  private boolean isOutdated(OwnershipRecord record) {
    Shard served = shards.findShard(ShardId.of(record).getStartHash());
    return shards.hasActivated(record)
        && (served == null || served.getGeneration() != record.getGeneration());
  }

  private boolean meetsTerms(HandoffOffer offer) {
    HandoffTerms terms = HandoffTerms.fromOffer(offer);
    double newShare = getProjectedShare() + new ShardId(offer.getShard()).getShare();
    return terms.allowsShare(newShare)
        && keys.hasRoomFor(
            offer.getKeyFilterBytes(), /* urgent= */ terms instanceof HandoffTerms.Drain)
        && switch (terms) {
          case HandoffTerms.Drain _,
              HandoffTerms.Offload _,
              HandoffTerms.Evacuation _,
              HandoffTerms.WriterEvacuation _ ->
              true;
          // Require newShare < sourceShare, so that every move reduces the imbalance and moves
          // cannot cycle.
          case HandoffTerms.Balance balance ->
              newShare < balance.sourceShare()
                  && (offer.getResidentBytes() <= memory.getSpareBytes()
                      || allowsEviction(newShare, balance.sourceShare()));
        };
  }

  /**
   * Removes the reservations that have been inactive for {@code RESERVATION_TIMEOUT}. Calls {@code
   * resolveShard} first, because the source may have written the ownership record and failed before
   * it sent the completion.
   */
  private CompletableFuture<Void> expireReservations() {
    var expired =
        reservations.entrySet().stream()
            .filter(entry -> scope.hasElapsed(entry.getValue().activityNanos, RESERVATION_TIMEOUT))
            .map(Map.Entry::copyOf)
            .toList();
    return Futures.runAll(
        expired,
        entry ->
            CorruptObjectException.handleWith(resolveShard.apply(entry.getValue().shard), _ -> {})
                .thenRun(() -> removeReservation(entry.getKey())));
  }

  private @Nullable Reservation removeReservation(long handoffId) {
    Reservation reservation = reservations.remove(handoffId);
    if (reservation != null) {
      reservation.memory.close();
    }
    return reservation;
  }
}
