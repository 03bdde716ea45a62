package io.cellfleet.cli.repair;

import static io.cellfleet.cli.repair.RepairBucket.PRIORITY;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.ownership.LayerKeys;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.core.storage.state.VersionFloor;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The layers into which owners have written their resident cells, at the request of this run or of
 * an interrupted one. Every request precedes the first fence, which ends the owner's other shards
 * too.
 *
 * @param currentKeys the layers that this run has requested. Their cells include every change of a
 *     damaged layer
 */
record CellDumps(RepairBucket store, Set<String> currentKeys) {
  private static final Duration DUMP_TIMEOUT = Duration.ofMinutes(3);

  /** Exceeds the interval at which nodes read the settings. A lost record may have no owner. */
  private static final Duration UNKNOWN_OWNER_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * Waits until the live owner of each of {@code damagedShards} has dumped its cells, and for any
   * owner of {@code lostRecords}.
   */
  static CellDumps requestDumps(
      RepairBucket store,
      List<ShardId> damagedShards,
      Set<ShardId> lostRecords,
      Consumer<String> progress) {
    Set<String> earlierKeys = listLayerKeys(store, damagedShards);
    Set<Long> requested = new HashSet<>();
    Instant start = Instant.now();
    try {
      while (true) {
        Duration elapsed = Duration.between(start, Instant.now());
        Set<Long> awaited =
            Stream.concat(
                    damagedShards.stream().flatMap(shard -> streamOwnedLeaves(store, shard)),
                    lostRecords.stream().filter(_ -> elapsed.compareTo(UNKNOWN_OWNER_TIMEOUT) < 0))
                .map(ShardId::bits)
                .collect(Collectors.toSet());
        List<Long> added = List.copyOf(Sets.difference(awaited, requested));
        if (requested.addAll(added)) {
          progress.accept(
              "Waiting for the owners of %d shards to write their resident cells"
                  .formatted(added.size()));
          updateSettings(
              store,
              settings -> SettingsStore.removeDumpShards(settings, added).addAllDumpShards(added));
        }
        awaited.retainAll(store.readSettings().getDumpShardsList());
        if (awaited.isEmpty()) {
          return new CellDumps(
              store, Sets.difference(listLayerKeys(store, damagedShards), earlierKeys));
        }
        if (elapsed.compareTo(DUMP_TIMEOUT) > 0) {
          throw new CommandException(
              "the owner of shard %s has not written its resident cells within %d s, so no cell was changed. Start a node if none runs, or upgrade the owner if it has release 0.4.0, and repeat the command"
                  .formatted(new ShardId(awaited.iterator().next()), DUMP_TIMEOUT.toSeconds()));
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    } finally {
      if (!requested.isEmpty()) {
        updateSettings(store, settings -> SettingsStore.removeDumpShards(settings, requested));
      }
    }
  }

  /** Returns the keys of the layers that the owners of {@code record} have dumped. */
  List<String> listKeys(OwnershipRecord record) {
    long generation = VersionFloor.getDumpGeneration(record.getGeneration());
    return store.listLayerKeys(ShardId.of(record)).stream()
        .filter(key -> LayerKeys.parseGeneration(key) == generation)
        .toList();
  }

  private static Set<String> listLayerKeys(RepairBucket store, Collection<ShardId> shards) {
    return shards.stream()
        .flatMap(shard -> store.listLayerKeys(shard).stream())
        .collect(Collectors.toSet());
  }

  private static Stream<ShardId> streamOwnedLeaves(RepairBucket store, ShardId shard) {
    OwnershipRecord record =
        store.await(() -> store.ownership().readRecord(shard, PRIORITY)).value();
    if (OwnershipStore.isSplit(record)) {
      return shard.getChildren().stream().flatMap(child -> streamOwnedLeaves(store, child));
    }
    boolean isOwned =
        OwnershipStore.listLogOwners(record).stream()
            .anyMatch(owner -> store.readLease(owner).value().getState() == LeaseState.LIVE);
    return isOwned ? Stream.of(shard) : Stream.empty();
  }

  private static void updateSettings(RepairBucket store, Consumer<FleetSettings.Builder> update) {
    store.await(() -> new SettingsStore(store.scope(), store.bucket()).updateSettings(update));
  }
}
