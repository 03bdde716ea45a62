package io.cellfleet.core.shard.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CellCacheTest {
  /** A shard of 16 hashes, so that cells collide and lie on its boundaries. */
  private static final ShardId SHARD = new ShardId((1L << (CellId.HASH_BITS - 4)) + 5);

  @Test
  void holdsRejectionOfUnwrittenCellOnlyUntilItExpires() {
    var cache = new CellCache(SHARD, List.of());
    var id = new CellId(SHARD.getStartHash(), "cart", "a");
    CellRequest command = CellRequest.newBuilder().setIdempotencyKey("key").build();

    cache.replayChange(
        CellState.EMPTY.createChange(
            id, command, new ExecutionResult.Rejected(ByteString.EMPTY), 600));
    cache.expireReplies(600);
    assertThat(IdempotencyRecords.findReply(cache.findCell(id).getAppliedState(), command))
        .isPresent();

    cache.expireReplies(900);
    assertThat(cache.getCells()).isEmpty();
    assertThat(cache.getHeapBytes()).isZero();
  }

  @Property(seed = "1", tries = 300)
  void neverMistakesWrittenCellForNewOne(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    ShardId shard = SHARD;
    var cache = new CellCache(shard, List.of());
    Map<CellId, CellState> written = new TreeMap<>();

    for (int step = 1; step < 300; step++) {
      var id =
          new CellId(
              random.nextLong(shard.getStartHash(), shard.getEndHash()),
              "cart",
              "id" + random.nextInt(2));
      if (step % 100 == 0) {
        shard = shard.getChildContaining(id.hash());
        cache = cache.extractChild(shard);
      } else if (step % 30 == 0) {
        cache = copyRandomCells(shard, cache, random);
      }
      if (cache.findCell(id) == null) {
        Range<Long> range =
            Range.closedOpen(id.hash(), random.nextLong(id.hash(), shard.getEndHash()) + 1);
        cache.addLoadedRange(range, Maps.filterKeys(written, key -> range.contains(key.hash())));
      }
      long version = written.getOrDefault(id, CellState.EMPTY).version();
      assertThat(cache.findCell(id).getAppliedState().version()).isEqualTo(version);

      if (random.nextBoolean()) {
        cache.evictCell(cache.findCell(id));
      } else {
        cache.replayChange(
            CellState.EMPTY.toChange(id).toBuilder()
                .setPreviousVersion(version)
                .setVersion(version + 1)
                .build());
        written.put(id, cache.findCell(id).getAppliedState());
        assertThat(written.get(id).version()).isEqualTo(version + 1);
      }
      assertThat(cache.getHeapBytes())
          .isEqualTo(cache.getCells().stream().mapToLong(ResidentCell::getHeapBytes).sum());
    }
  }

  @Test
  void retainsCellWhileItIsUncommittedOrItsRangeIsLoading() {
    var cache = new CellCache(SHARD, List.of());
    ResidentCell cell = cache.findCell(new CellId(SHARD.getStartHash(), "cart", "a"));

    cell.addUncommittedState(1, CellState.EMPTY);
    assertThat(cache.isEvictable(cell)).isFalse();
    cell.advanceCommittedState(1);
    assertThat(cache.isEvictable(cell)).isTrue();
    cache.getLoads().put(SHARD, new CompletableFuture<>());
    assertThat(cache.isEvictable(cell)).isFalse();
    cache.addLoadedRange(SHARD.getHashRange(), Map.of(cell.getId(), CellState.EMPTY));
    assertThat(cache.findCell(cell.getId())).isSameAs(cell);
  }

  @Test
  void splitRetainsWakeupOfCellThatWasChangedAndEvictedMeanwhile() {
    var parent = new Shard(createRecord(SHARD), new CellCache(SHARD, List.of()));
    var id = new CellId(SHARD.getStartHash(), "cart", "a");
    ResidentCell cell = parent.getCache().findCell(id);
    CellChange change =
        CellState.EMPTY.toChange(id).toBuilder().setVersion(1).setWakeupDateSeconds(100).build();
    parent.applyChange(cell, CellState.EMPTY.applyChange(change), change, 1);
    cell.advanceCommittedState(1);
    parent.getCache().evictCell(cell);

    Shard child = parent.extractChild(createRecord(SHARD.getChildContaining(id.hash())));

    assertThat(child.getCache().getWakeups().listDueCursors(100))
        .map(cursor -> cursor.takeDueCell(100))
        .containsExactly(null, id);
  }

  private static Versioned<OwnershipRecord> createRecord(ShardId shard) {
    return new Versioned<>(OwnershipRecord.newBuilder().setShard(shard.bits()).build(), "etag");
  }

  /** Builds the cache of a handoff target that has memory for only some of the cells. */
  private static CellCache copyRandomCells(
      ShardId shard, CellCache source, RandomGenerator random) {
    List<ResidentCell> omitted =
        source.getCells().stream().filter(_ -> random.nextBoolean()).toList();
    var copy = new CellCache(shard, source.getUnloadedHashesWithout(omitted));
    source.getCells().stream()
        .filter(cell -> !omitted.contains(cell))
        .forEach(cell -> copy.addCell(cell.getId(), cell.getAppliedState()));
    return copy;
  }

  @Test
  void keepsBoundedNumberOfRangesForLoadsOfSingleHashes() {
    var unloaded = new CellCache(ShardId.ROOT, List.of(ShardId.ROOT.getHashRange()));
    List<Range<Long>> ranges =
        LongStream.range(0, 10_000)
            .mapToObj(index -> Range.closedOpen(10 * index, 10 * index + 1))
            .toList();

    ranges.forEach(range -> unloaded.addLoadedRange(range, Map.of()));

    assertThat(ranges.stream().filter(unloaded.getWakeups()::isIndexed).count())
        .isBetween(1L, 1_000L);
  }
}
