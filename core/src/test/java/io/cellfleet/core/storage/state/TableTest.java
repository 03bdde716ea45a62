package io.cellfleet.core.storage.state;

import static io.cellfleet.core.storage.state.TableModel.applyMutations;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TableTest {
  /** 10,000 writes fill more than 32 * 32 pages, which needs three levels of branches. */
  @Property(seed = "1", tries = 24)
  void agreesWithTreeMapAndLeavesEarlierVersionsUnchanged(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var model = new TableModel(random);
    int writeCount = random.nextBoolean() ? 10_000 : random.nextInt(300);
    Table initial = applyMutations(BTree.EMPTY, model.writeEntries(writeCount));
    byte[] initialRun = initial.toRun().toByteArray();

    Table table = initial;
    for (int step = 0; step < 30; step++) {
      if (random.nextInt(10) == 0) {
        ByteString bound = model.generateKey();
        model.entries.headMap(bound).clear();
        table = table.removeBelow(bound);
      } else {
        table =
            applyMutations(table, model.mutateEntries(random.nextBoolean() ? 3 : writeCount / 3));
      }
      model.assertMatches(table);
    }

    model.assertMatches(BTree.EMPTY.applyRun(table.toRun()));
    assertThat(initial.toRun().toByteArray()).isEqualTo(initialRun);
  }

  @Test
  void countsLargeValueAsSharedWhileHeightChanges() {
    ByteString lockKey = ByteString.copyFromUtf8("lock");
    Table unlocked =
        applyMutations(
            BTree.EMPTY,
            Map.of(
                ByteString.copyFromUtf8("value"),
                Optional.of(ByteString.copyFrom(new byte[1 << 20]))));
    Table locked = applyMutations(unlocked, Map.of(lockKey, Optional.of(lockKey)));

    assertThat(unlocked.countUnsharedBytes(BTree.EMPTY)).isGreaterThan(1 << 20);
    assertThat(locked.countUnsharedBytes(unlocked)).isBetween(1L, 1_000L);
    assertThat(applyMutations(locked, Map.of(lockKey, Optional.empty())).countUnsharedBytes(locked))
        .isZero();
    assertThat(BTree.EMPTY.countUnsharedBytes(locked)).isZero();
  }

  @Test
  void holdsNoMemoryAfterEveryKeyIsDeleted() {
    var model = new TableModel(new SplittableRandom(1));
    Table table = applyMutations(BTree.EMPTY, model.writeEntries(10_000));
    for (ByteString key : model.entries.descendingKeySet()) {
      table = applyMutations(table, Map.of(key, Optional.empty()));
    }
    assertThat(table.getHeapBytes()).isZero();
  }

  @Property(seed = "1", tries = 24)
  void rangeTombstoneDeletesOnlyOlderEntriesAboveIt(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var model = new TableModel(random);
    Table table = BTree.EMPTY;
    for (int step = 0; step < 4; step++) {
      Table before =
          applyMutations(
              table, model.writeEntries(random.nextInt(4) == 0 ? 10_000 : random.nextInt(100)));
      byte[] runBefore = before.toRun().toByteArray();

      table = applyMutations(before, model.deleteCell(random.nextBoolean() ? 0 : 100));

      model.assertMatches(table);
      model.assertMatches(BTree.EMPTY.applyRun(table.toRun()));
      assertThat(before.toRun().toByteArray()).isEqualTo(runBefore);
    }
  }
}
