package io.cellfleet.core.storage.state;

import static io.cellfleet.core.storage.state.TableModel.applyMutations;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PagedTableTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  private Table table = BTree.EMPTY;

  /** Stands for the layers: it has every key of {@code table}. */
  private Table stored = BTree.EMPTY;

  @Property(seed = "1", tries = 100)
  void agreesWithModelWhileRangesAreEvictedAndLoaded(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var model = new TableModel(random);
    stored = applyMutations(BTree.EMPTY, model.writeEntries(300));
    table = stored;
    for (int step = 0; step < 60; step++) {
      if (step == 0 || random.nextInt(4) == 0) {
        table = table.evictPages();
      }
      ByteString key = model.generateKey();
      assertThat(runWithLoads(model, () -> Optional.ofNullable(table.get(key))))
          .isEqualTo(Optional.ofNullable(model.entries.get(key)));
      assertThat(
              runWithLoads(
                  model, () -> ImmutableList.copyOf(Iterators.limit(table.scanBefore(key), 9))))
          .isEqualTo(takeFirst(model.entries.headMap(key, false).descendingMap()));
      if (!SystemKeys.isSystemKey(key)) {
        assertThat(
                runWithLoads(
                    model, () -> ImmutableList.copyOf(Iterators.limit(table.scanFrom(key), 9))))
            .isEqualTo(takeFirst(model.entries.tailMap(key)));
      }
      var mutations = random.nextInt(40) == 0 ? model.deleteCell(4) : model.mutateEntries(4);
      table = runWithLoads(model, () -> applyMutations(table, mutations));
      stored = applyMutations(stored, mutations);
      assertThat(table.getEncodedBytes()).isEqualTo(stored.getEncodedBytes());
    }

    assertThat(runWithLoads(model, () -> table.toRun())).isEqualTo(stored.toRun());
  }

  @Test
  void replacesResultOfCodeThatCatchesTheErrorOfAMissingKey() {
    Table paged = applyMutations(BTree.EMPTY, Map.of(KEY, Optional.of(KEY))).evictPages();

    ExecutionResult result =
        PageMisses.runChecked(
            paged,
            state -> {
              try {
                return new ExecutionResult.Rejected(state.scanFrom(KEY).next().getValue());
              } catch (MissingPageError _) {
                return new ExecutionResult.Rejected(ByteString.EMPTY);
              }
            });

    assertThat(PageMisses.findMissingKey(result)).contains(KEY);
  }

  @Test
  void reportsWriteToMissingKeyThatWasNotRead() {
    Table paged = applyMutations(BTree.EMPTY, Map.of(KEY, Optional.of(KEY))).evictPages();
    var write = new ExecutionResult.Returned(ByteString.EMPTY, Map.of(KEY, Optional.empty()));

    assertThat(PageMisses.findMissingKey(paged.checkWrites(write))).contains(KEY);
  }

  @Test
  void evictsTheLeastRecentlyUsedRanges() {
    List<ByteString> keys =
        List.of("a", "b", "c", "d").stream().map(ByteString::copyFromUtf8).toList();
    keys.forEach(key -> stored = applyMutations(stored, Map.of(key, Optional.of(KEY))));
    var paged = (PagedTable) stored.evictPages();
    for (ByteString key : keys) {
      paged = paged.addPage((BTree) stored, key, key.concat(KEY));
    }
    var _ = paged.get(keys.getFirst());

    Table evicted = paged.evictPages();

    assertThat(keys)
        .filteredOn(key ->
            PageMisses.runChecked(evicted, state -> new ExecutionResult.Rejected(state.get(key)))
                instanceof ExecutionResult.Rejected)
        .containsExactly(keys.getFirst(), keys.getLast());
  }

  private static List<Map.Entry<ByteString, ByteString>> takeFirst(
      Map<ByteString, ByteString> entries) {
    return ImmutableList.copyOf(Iterables.limit(entries.entrySet(), 9));
  }

  /**
   * Repeats {@code operation}, and loads a random range around each key that it misses, or at last
   * all keys.
   */
  private <T> T runWithLoads(TableModel model, Supplier<T> operation) {
    for (int loadCount = 0; ; loadCount++) {
      try {
        return operation.get();
      } catch (MissingPageError miss) {
        ByteString bound = model.generateKey();
        ByteString key = miss.getKey();
        boolean below = ByteString.unsignedLexicographicalComparator().compare(bound, key) <= 0;
        var paged = (PagedTable) table;
        table =
            loadCount < 6
                ? paged.addPage(
                    (BTree) stored, below ? bound : key, below ? key.concat(KEY) : bound)
                : paged.addPage((BTree) stored, ByteString.EMPTY, ByteString.EMPTY);
      }
    }
  }
}
