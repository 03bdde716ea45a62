package io.cellfleet.cli.inspection;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.ownership.ShardOwner;
import io.cellfleet.core.storage.reader.BucketReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

/** Reads the tree of ownership records, and continues below a damaged one. Thread-safe. */
public final class ShardTree {
  private static final int MAX_CONCURRENT_READS = 64;

  /**
   * A stored record that holds cells: a leaf, or a parent whose split is pending. {@code successor}
   * is empty unless a handoff is prepared.
   */
  public record Assignment(ShardId shard, ShardOwner owner, String successor) {}

  private record Visit(List<Assignment> assignments, List<ShardId> children) {}

  private final BucketConnection connection;
  private final BiConsumer<ShardId, CorruptObjectException> damageHandler;
  private final Set<ShardId> listedShards;

  public ShardTree(
      BucketConnection connection, BiConsumer<ShardId, CorruptObjectException> damageHandler) {
    this.connection = connection;
    this.damageHandler = damageHandler;
    this.listedShards = Set.copyOf(connection.callReader(BucketReader::listShards));
  }

  /** Returns whether no node has ever started on this bucket. */
  boolean isUninitialized() {
    return listedShards.isEmpty() && !connection.callReader(BucketReader::containsAnyLease);
  }

  /** Returns the owners of {@code hashes}. It retains no record, since they may be large. */
  public List<Assignment> listAssignments(Range<Long> hashes) {
    ShardId start =
        listedShards.stream()
            .filter(shard -> shard.getHashRange().encloses(hashes))
            .max(Comparator.comparingInt(ShardId::getDepth))
            .orElse(ShardId.ROOT);
    List<Assignment> assignments = new ArrayList<>();
    for (List<ShardId> level = List.of(start); !level.isEmpty(); ) {
      List<Visit> visits =
          level.stream()
              .filter(shard -> overlaps(shard, hashes))
              .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, this::visitRecord))
              .toList();
      visits.forEach(visit -> assignments.addAll(visit.assignments()));
      level = visits.stream().flatMap(visit -> visit.children().stream()).toList();
    }
    return assignments;
  }

  /** Reads the current leaves at or below {@code shard} that overlap {@code hashes}. */
  public List<OwnershipRecord> readLeaves(ShardId shard, Range<Long> hashes) {
    if (!overlaps(shard, hashes)) {
      return List.of();
    }
    OwnershipRecord record = connection.callReader(reader -> reader.readRecord(shard));
    return switch (record.getSplitState()) {
      case SPLIT_COMPLETE ->
          shard.getChildren().stream()
              .flatMap(child -> readLeaves(child, hashes).stream())
              .toList();
      case SPLIT_PENDING ->
          record.getChildrenList().stream()
              .filter(child -> overlaps(ShardId.of(child), hashes))
              .toList();
      case LEAF, NEW_LEAF, UNRECOGNIZED -> List.of(record);
    };
  }

  private Visit visitRecord(ShardId shard) {
    try {
      OwnershipRecord record = connection.callReader(reader -> reader.readRecord(shard));
      return record.getSplitState() == SplitState.SPLIT_COMPLETE
          ? new Visit(List.of(), shard.getChildren())
          : new Visit(
              List.of(new Assignment(shard, ShardOwner.of(record), record.getSuccessor())),
              List.of());
    } catch (CorruptObjectException corruption) {
      damageHandler.accept(shard, corruption);
      boolean hasDescendant =
          listedShards.stream()
              .anyMatch(listed ->
                  listed.getDepth() > shard.getDepth()
                      && shard.containsHash(listed.getStartHash()));
      return new Visit(List.of(), hasDescendant ? shard.getChildren() : List.of());
    }
  }

  private static boolean overlaps(ShardId shard, Range<Long> hashes) {
    return shard.getStartHash() < hashes.upperEndpoint()
        && hashes.lowerEndpoint() < shard.getEndHash();
  }
}
