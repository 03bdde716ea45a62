package io.cellfleet.cli.repair;

import static io.cellfleet.cli.repair.RepairBucket.PRIORITY;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.layer.LayerSalvage;
import io.cellfleet.core.storage.layer.Layers;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.RecordReplay;
import io.cellfleet.core.storage.reader.StoredContent;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellSalvage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What remains of one shard: its layers and records, oldest first, and the gaps between them.
 * Memory holds the cells of one hash range at a time. Not thread-safe.
 */
final class ShardSalvage {
  private static final long RANGE_BYTES = 8 << 20;

  private sealed interface Source {}

  private record StoredLayer(Layer layer) implements Source {}

  /** A dump of resident cells that has every change of the lost layers. */
  private record CurrentDump(Layer layer) implements Source {}

  /** Like {@link Gap}, for the blocks that a layer has lost. */
  private record LayerGap(RangeSet<Long> hashes) implements Source {}

  private record Change(LogRecord record) implements Source {}

  /** Changes of the cells with {@code hashes} may have been lost at this position. */
  private record Gap(RangeSet<Long> hashes) implements Source {}

  private final RepairBucket store;
  private final LostObjects lost;
  private final ShardId shard;
  private final List<Source> sources = new ArrayList<>();
  private final List<Layer> layers = new ArrayList<>();
  private final List<LogRecord> records = new ArrayList<>();

  /** False if the ownership record is lost, so that only versions show the order of changes. */
  private boolean ordered = true;

  private boolean damaged;

  ShardSalvage(RepairBucket store, LostObjects lost, ShardId shard) {
    this.store = store;
    this.lost = lost;
    this.shard = shard;
  }

  /** Returns whether the sources, or a call of {@link #readCells}, have met a lost object. */
  boolean isDamaged() {
    return damaged;
  }

  /** Adds first the dumps of the record's owners. They contain their cells' older changes. */
  void addRecordContent(OwnershipRecord record, CellDumps dumps) {
    for (String key : dumps.listKeys(record)) {
      Layer dump = scanLayer(key).layer();
      layers.add(dump);
      sources.add(
          dumps.currentKeys().contains(key) ? new CurrentDump(dump) : new StoredLayer(dump));
    }
    for (Layer layer : record.getLayersList()) {
      if (!lost.isAccepted(layer.getKey()) || isIntact(layer)) {
        addLayer(layer);
      } else {
        LayerSalvage salvage = scanLayer(layer.getKey());
        damaged = true;
        sources.add(new LayerGap(salvage.findLostHashes(layer)));
        addLayer(salvage.layer());
      }
    }
    addRecords(Lists.transform(record.getInlineChangesList(), LogRecords::wrapChange));
  }

  /** Adds those of the owner's records that follow {@code record}. */
  void addOwnerRecords(OwnershipRecord record, OwnerRecords owner) {
    List<LogRecord> missing = RecordReplay.selectMissingChanges(record, owner.records());
    addRecords(
        missing.stream().filter(logged -> logged.getSequence() <= owner.lostSequence()).toList());
    if (owner.salvaged()) {
      addGap(
          owner.lostSequence() > record.getCheckpointSequence()
              ? owner.lostHashes()
              : ImmutableRangeSet.of());
    }
    addRecords(
        missing.stream().filter(logged -> logged.getSequence() > owner.lostSequence()).toList());
  }

  /** Adds every layer and record that a lost ownership record may have named. */
  void addCandidates(List<String> layerKeys, List<LogRecord> logged) {
    ordered = false;
    layerKeys.forEach(key -> addLayer(scanLayer(key).layer()));
    addRecords(logged.stream().filter(record -> !record.hasTransfer()).toList());
    damaged = true;
  }

  /**
   * Passes the cells to {@code cellHandler}, one range at a time and in cell order.
   *
   * @param floor the version of each cell that may lack a change
   * @param changeHandler first receives the range's changes that are in no layer
   */
  void readCells(
      long floor,
      Consumer<List<CellChange>> changeHandler,
      Consumer<List<CellSalvage.Result>> cellHandler) {
    for (Range<Long> range :
        new StoredContent(layers, records).splitRange(shard.getHashRange(), RANGE_BYTES)) {
      cellHandler.accept(readRange(range, changeHandler).buildResults(floor));
    }
  }

  private RangeCells readRange(Range<Long> range, Consumer<List<CellChange>> changeHandler) {
    var storedRecords =
        store
            .await(() ->
                Futures.mapAll(layers, layer -> store.layers().readRange(layer, range, PRIORITY)))
            .iterator();
    var cells = new RangeCells();
    List<CellChange> laterChanges = new ArrayList<>();
    for (Source source : sources) {
      switch (source) {
        case StoredLayer _ ->
            storedRecords.next().forEach(stored -> cells.addChange(stored.getChange()));
        case CurrentDump _ ->
            storedRecords.next().forEach(stored -> cells.addDumpedState(stored.getChange()));
        case LayerGap(RangeSet<Long> hashes) -> cells.addGap(hashes, cells.dumpedCells);
        case Gap(RangeSet<Long> hashes) -> cells.addGap(hashes, Set.of());
        case Change(LogRecord record) when range.contains(LogRecords.getHash(record)) -> {
          List<CellChange> changes = resolveChange(record);
          if (changes.isEmpty()) {
            damaged = true;
            cells.addGap(
                ImmutableRangeSet.of(Layers.toRange(LogRecords.getHash(record))), Set.of());
          }
          changes.forEach(cells::addChange);
          laterChanges.addAll(changes);
        }
        case Change _ -> {}
      }
    }
    changeHandler.accept(laterChanges);
    return cells;
  }

  /** Returns nothing if {@code record} references a large change that is lost. */
  private List<CellChange> resolveChange(LogRecord record) {
    return !record.hasReference()
        ? List.of(record.getChange())
        : lost.readUnlessLost(() -> store.readChange(record)).stream().toList();
  }

  private boolean isIntact(Layer layer) {
    return lost.readUnlessLost(
            () -> store.await(() -> store.layers().readVerifiedObject(layer, PRIORITY)))
        .isPresent();
  }

  private LayerSalvage scanLayer(String key) {
    return LayerSalvage.scanObject(key, store.readBody(key));
  }

  private void addLayer(Layer layer) {
    layers.add(layer);
    sources.add(new StoredLayer(layer));
  }

  private void addRecords(List<LogRecord> added) {
    for (LogRecord record : added) {
      if (shard.containsHash(LogRecords.getHash(record))) {
        records.add(record);
        sources.add(new Change(record));
      }
    }
  }

  private void addGap(RangeSet<Long> hashes) {
    damaged = true;
    sources.add(new Gap(hashes));
  }

  private final class RangeCells {
    private final SortedMap<CellId, CellSalvage> cells = new TreeMap<>();
    private final Set<CellId> dumpedCells = new HashSet<>();
    private final List<CellChange> unorderedChanges = new ArrayList<>();

    void addChange(CellChange change) {
      if (ordered) {
        applyChange(change);
      } else {
        unorderedChanges.add(change);
      }
    }

    void addDumpedState(CellChange state) {
      dumpedCells.add(CellId.of(state));
      addChange(state);
    }

    void addGap(RangeSet<Long> hashes, Set<CellId> completeCells) {
      cells.forEach((id, cell) -> {
        if (hashes.contains(id.hash()) && !completeCells.contains(id)) {
          cell.addGap();
        }
      });
    }

    List<CellSalvage.Result> buildResults(long floor) {
      if (!ordered) {
        unorderedChanges.stream().sorted(CellSalvage.REPLAY_ORDER).forEach(this::applyChange);
        cells.values().forEach(CellSalvage::addGap);
      }
      return cells.values().stream().map(cell -> cell.buildResult(floor)).toList();
    }

    private void applyChange(CellChange change) {
      cells.computeIfAbsent(CellId.of(change), CellSalvage::new).addChange(change);
    }
  }
}
