package io.cellfleet.core.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TransactionTest {
  @Property(seed = "1", tries = 100)
  void readsAndCommitsTheSameEntriesAsTreeMap(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var model = new TableModel(random);
    Table snapshot =
        TableModel.applyMutations(Table.EMPTY, model.writeEntries(random.nextInt(300)));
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
      model.assertReadsMatch(transaction::readKey, transaction::scanFrom);
    }

    model.assertMatches(TableModel.applyMutations(snapshot, transaction.takeMutations()));
  }

  @Test
  void refusesDeletionInQuery() {
    assertThatThrownBy(new Transaction(Table.EMPTY)::deleteCell)
        .isInstanceOf(IllegalStateException.class);
  }
}
