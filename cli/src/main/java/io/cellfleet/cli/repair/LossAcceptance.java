package io.cellfleet.cli.repair;

import static io.cellfleet.cli.repair.RepairBucket.PRIORITY;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.ShardTree;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.proto.VersionMark;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.history.HistorySettings;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.segment.LogKeys;
import io.cellfleet.core.storage.state.CellSalvage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * Finds the shards and incarnations that need lost objects, and repairs them.
 *
 * <p>Invariant: nothing is written until a preview of the whole repair has found each key damaged
 * and needed, and no other damage in its way. An incarnation is retired only after the last of its
 * shards, so an interrupted repair can be repeated. Each instance runs once.
 */
final class LossAcceptance {
  private static final Pattern SUPPORTED_KEY =
      Pattern.compile(
          "(layers|keys|shards|versions)/.+|(?:records|logs|marks)/([0-9a-f]{16})[-/].+");

  /** A running fleet deletes the objects that it replaces, also during a preview. */
  private static final int MAX_PREVIEW_ATTEMPTS = 5;

  private static final int MAX_CONCURRENT_READS = 32;

  /** Until a run has finished, each of its keys has an empty object with this prefix. */
  private static final String MARKER_PREFIX = "losses/";

  private final RepairBucket store;
  private final LostObjects lost;
  private final Consumer<String> progress;
  private final List<String> blockedIncarnations = new ArrayList<>();
  private final Set<ShardId> lostRecords = ConcurrentHashMap.newKeySet();

  /** By shard, a lost key that it needs. */
  private final Map<ShardId, String> damagedShards = new LinkedHashMap<>();

  LossAcceptance(RepairBucket store, List<String> keys, Consumer<String> progress) {
    this.store = store;
    this.lost = new LostObjects(keys);
    this.progress = progress;
  }

  /** Writes nothing. Passes on the cells of each shard that {@link #repairBucket} would rewrite. */
  void previewRepair(BiConsumer<ShardId, List<CellSalvage.Loss>> lossHandler) {
    if (store.readLiveLeases().stream().anyMatch(Releases::isOlder)) {
      throw new CommandException(
          "a node of release %s is in the fleet; upgrade it first"
              .formatted(Releases.PREVIOUS_RELEASE));
    }
    lost.listAcceptedKeys("").forEach(this::checkKey);
    lost.listAcceptedKeys("versions/").forEach(this::checkVersionMark);
    if (needsShards()) {
      var owners = new RecordSalvager(store, lost, /* preview= */ true, progress);
      previewShards(owners, lossHandler);
    }
    // No cell depends on the keys of an interrupted run that it has already given up.
    store
        .await(() -> store.bucket().listKeys(MARKER_PREFIX, "", PRIORITY))
        .forEach(marker -> lost.confirmKey(marker.substring(MARKER_PREFIX.length())));
    List<String> unconfirmedKeys = lost.listUnconfirmedKeys();
    if (!unconfirmedKeys.isEmpty()) {
      throw new CommandException(
          "key=%s is intact, or no cell depends on it; nothing was changed, so repeat the command without it"
              .formatted(String.join(", ", unconfirmedKeys)));
    }
  }

  /** Must follow {@link #previewRepair}. */
  void repairBucket(BiConsumer<ShardId, List<CellSalvage.Loss>> lossHandler) {
    if (needsShards() && HistorySettings.getHistoryId(store.readSettings()) != 0) {
      throw new CommandException(
          "history is on, and its feed cannot show a loss; copy what you need with 'backup --at', and then run 'history set-retention off'");
    }
    List<String> markers = lost.listAcceptedKeys("").stream().map(MARKER_PREFIX::concat).toList();
    store.await(() ->
        Futures.runAll(
            markers,
            marker ->
                Futures.discardResult(
                    store.bucket().createIfAbsent(marker, ByteString.EMPTY, PRIORITY))));
    store.deleteObjects(lost.listAcceptedKeys("versions/"));
    CellDumps dumps = requestDumps();
    var owners = new RecordSalvager(store, lost, /* preview= */ false, progress);
    var rewriter = new ShardRewriter(store, lost, owners, dumps, /* preview= */ false, lossHandler);
    damagedShards.forEach(rewriter::rewriteShard);
    lostRecords.forEach(rewriter::rebuildRecord);
    for (String incarnation : blockedIncarnations) {
      if (owners.readRecords(incarnation).salvaged()) {
        owners.retireIncarnation(incarnation);
      }
    }
    // In any other log, a repair needs a corrupt segment as evidence of where the log ends.
    store.deleteObjects(
        lost.listAcceptedKeys("logs/").stream()
            .filter(owners::isInLostLog)
            .filter(this::isCorruptSegment)
            .toList());
    store.deleteObjects(markers);
  }

  /** A live owner may hold the only copy of what a lost layer or ownership record contained. */
  private CellDumps requestDumps() {
    List<ShardId> splitShards =
        store.await(store.ownership()::listShards).stream()
            .filter(shard -> !shard.equals(ShardId.ROOT))
            .map(ShardId::getParent)
            .toList();
    return CellDumps.requestDumps(
        store,
        List.copyOf(Maps.filterValues(damagedShards, key -> key.startsWith("layers/")).keySet()),
        store.readLiveLeases().isEmpty()
            ? Set.of()
            : Sets.difference(lostRecords, Set.copyOf(splitShards)),
        progress);
  }

  private boolean isCorruptSegment(String key) {
    return lost.readUnlessLost(
            () -> store.await(() -> store.bucket().find(key, Segment.parser(), PRIORITY)))
        .isEmpty();
  }

  private boolean needsShards() {
    return lost.listAcceptedKeys("versions/").size() < lost.listAcceptedKeys("").size();
  }

  private void checkKey(String key) {
    Matcher matcher = SUPPORTED_KEY.matcher(key);
    if (!matcher.matches()) {
      throw new CommandException(
          "key=%s is not under layers/, keys/, shards/, versions/, records/, logs/ or marks/; give it as 'cellfleet doctor' prints it, and see the runbook for other objects"
              .formatted(key));
    }
    String incarnation = matcher.group(2);
    if (incarnation != null) {
      Lease lease = store.readLease(incarnation).value();
      if (lease.getState() == LeaseState.LIVE) {
        throw new CommandException(
            "key=%s belongs to node %s, whose lease is live. If it runs, restart it with SIGTERM, which loses nothing; otherwise start any node, and repeat the command"
                .formatted(key, lease.getNodeId()));
      }
    }
  }

  /** A missing mark is no damage. Deleting an unreadable one loses no data. */
  private void checkVersionMark(String key) {
    try {
      store.await(() -> store.bucket().readRange(key, 0, 1, PRIORITY));
    } catch (CorruptObjectException corruption) {
      if (corruption.isUnreadable()) {
        lost.confirmKey(key);
        return;
      }
    }
    var _ =
        lost.readUnlessLost(
            () -> store.await(() -> store.bucket().find(key, VersionMark.parser(), PRIORITY)));
  }

  private void previewShards(
      RecordSalvager owners, BiConsumer<ShardId, List<CellSalvage.Loss>> lossHandler) {
    Map<String, String> keysByOwner = findKeysByIncarnation();
    for (String incarnation : keysByOwner.keySet()) {
      OwnerRecords records = owners.readRecords(incarnation);
      confirmLargeChanges(records);
      if (records.salvaged()) {
        blockedIncarnations.add(incarnation);
      }
    }
    var tree = new ShardTree(store.connection(), this::handleDamagedRecord);
    List<Map.Entry<ShardId, String>> candidates =
        tree.listAssignments(ShardId.ROOT.getHashRange()).stream()
            .map(ShardTree.Assignment::shard)
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_READS,
                    (ShardId shard) ->
                        tree.readLeaves(shard, shard.getHashRange()).stream()
                            .flatMap(record ->
                                listNeededKeys(record, keysByOwner).stream()
                                    .limit(1)
                                    .map(key -> Map.entry(ShardId.of(record), key)))
                            .toList()))
            .flatMap(List::stream)
            .toList();
    var dumps = new CellDumps(store, /* currentKeys= */ Set.of());
    for (Map.Entry<ShardId, String> candidate : candidates) {
      var rewriter =
          new ShardRewriter(
              store,
              lost,
              owners,
              dumps,
              /* preview= */ true,
              (shard, losses) -> {
                if (damagedShards.put(shard, candidate.getValue()) == null) {
                  lossHandler.accept(shard, losses);
                }
              });
      retryPreview(() -> rewriter.rewriteShard(candidate.getKey(), candidate.getValue()));
    }
    var rewriter = new ShardRewriter(store, lost, owners, dumps, /* preview= */ true, lossHandler);
    lostRecords.forEach(shard -> retryPreview(() -> rewriter.rebuildRecord(shard)));
  }

  /** {@code doctor} also names a damaged large change that its shard no longer needs. */
  private void confirmLargeChanges(OwnerRecords owner) {
    for (LogRecord record : owner.records()) {
      if (lost.isAccepted(record.getReference().getKey())) {
        var _ = lost.readUnlessLost(() -> store.readChange(record));
      }
    }
  }

  /** Returns the ended incarnations that may need a lost key, each with one such key. */
  private Map<String, String> findKeysByIncarnation() {
    Map<String, String> keysByIncarnation = new LinkedHashMap<>();
    lost.listAcceptedKeys("records/")
        .forEach(key -> keysByIncarnation.put(key.split("/", -1)[1], key));
    List<String> logKeys = lost.listAcceptedKeys("logs/", "marks/");
    for (String incarnation : logKeys.isEmpty() ? List.<String>of() : store.listIncarnations()) {
      Lease lease = store.readLease(incarnation).value();
      for (String key : logKeys) {
        if (lease.getState() == LeaseState.FENCED
            && lease.getLogsList().stream().anyMatch(log -> LogKeys.containsKey(log, key))) {
          keysByIncarnation.put(incarnation, key);
        }
      }
    }
    return keysByIncarnation;
  }

  private List<String> listNeededKeys(OwnershipRecord record, Map<String, String> keysByOwner) {
    List<String> keys = new ArrayList<>();
    if (lost.isAccepted(record.getLostKey())) {
      // An interrupted run has locked the shard. The object may have been repaired since.
      lost.confirmKey(record.getLostKey());
      keys.add(record.getLostKey());
    }
    record.getLayersList().stream()
        .map(layer -> layer.getKey())
        .filter(lost::isAccepted)
        .forEach(keys::add);
    KeySalvage.streamFiles(record)
        .map(LayerFile::getKey)
        .filter(lost::isAccepted)
        .forEach(keys::add);
    OwnershipStore.listLogOwners(record).stream()
        .filter(keysByOwner::containsKey)
        .map(keysByOwner::get)
        .forEach(keys::add);
    return keys;
  }

  /** A record that cannot be read may name a blocked incarnation, whose records it then needs. */
  private void handleDamagedRecord(ShardId shard, CorruptObjectException corruption) {
    if (!lost.isAccepted(corruption.getKey()) && blockedIncarnations.isEmpty()) {
      return;
    }
    if (lost.readUnlessLost(
            () -> store.await(() -> store.ownership().readRecordWithoutRepair(shard, PRIORITY)))
        .isEmpty()) {
      lostRecords.add(shard);
    }
  }

  private static void retryPreview(Runnable preview) {
    for (int attempt = 1; ; attempt++) {
      try {
        preview.run();
        return;
      } catch (CorruptObjectException corruption) {
        if (attempt == MAX_PREVIEW_ATTEMPTS) {
          throw corruption;
        }
      }
    }
  }
}
