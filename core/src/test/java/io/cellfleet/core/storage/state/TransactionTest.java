package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTest {
  @Property(seed = "1", tries = 100)
  void readsAndCommitsTheSameEntriesAsTreeMap(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var model = new TableModel(random);
    Table snapshot =
        TableModel.applyMutations(BTree.EMPTY, model.writeEntries(random.nextInt(300)));
    var transaction = new Transaction(snapshot);
    transaction.allowWrites();

    for (int step = 0; step < 10; step++) {
      boolean deletion = random.nextInt(5) == 0;
      if (deletion) {
        transaction.deleteCell();
      }
      var mutations = deletion ? model.deleteCell(1) : model.mutateEntries(30);
      mutations.forEach((key, value) ->
          value.ifPresentOrElse(
              bytes -> transaction.writeKey(key, bytes), () -> transaction.deleteKey(key)));
      model.assertReadsMatch(transaction::readKey, transaction::scanFrom, transaction::scanBefore);
    }

    model.assertMatches(TableModel.applyMutations(snapshot, transaction.takeMutations()));
  }

  @Test
  void refusesDeletionInQuery() {
    assertThatThrownBy(new Transaction(BTree.EMPTY)::deleteCell)
        .isInstanceOf(IllegalStateException.class);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void loopThatRemovesTheFirstEntryReadsEachEntryAFewTimes(
      boolean overwritesFirst, boolean descending) {
    int entryCount = 2_000;
    Map<ByteString, Optional<ByteString>> entries = new HashMap<>();
    IntStream.range(0, entryCount)
        .forEach(index -> entries.put(createKey(index), Optional.of(ByteString.EMPTY)));
    Table table = TableModel.applyMutations(BTree.EMPTY, entries);
    var readCount = new AtomicInteger();
    var transaction =
        new Transaction(
            new StateSnapshot() {
              @Override
              public ByteString get(ByteString key) {
                return table.get(key);
              }

              @Override
              public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
                return Iterators.filter(
                    table.scanFrom(fromKey), _ -> readCount.incrementAndGet() > 0);
              }

              @Override
              public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
                return Iterators.filter(
                    table.scanBefore(toKey), _ -> readCount.incrementAndGet() > 0);
              }
            });
    transaction.allowWrites();
    if (overwritesFirst) {
      entries.keySet().forEach(key -> transaction.writeKey(key, key));
    }

    for (int index = 0; index < entryCount; index++) {
      ByteString expected = createKey(descending ? entryCount - 1 - index : index);
      Iterator<Map.Entry<ByteString, ByteString>> scan =
          descending
              ? transaction.scanBefore(createKey(entryCount))
              : transaction.scanFrom(createKey(0));
      assertThat(scan.next().getKey()).isEqualTo(expected);
      transaction.deleteKey(expected);
    }

    assertThat(transaction.scanFrom(createKey(0))).isExhausted();
    assertThat(readCount).hasValueLessThan(10 * entryCount);
  }

  private static ByteString createKey(int index) {
    return ByteString.copyFromUtf8("key-%05d".formatted(index));
  }
}
