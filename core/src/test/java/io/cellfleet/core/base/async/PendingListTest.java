package io.cellfleet.core.base.async;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingListTest {
  @Test
  void keepsOrderOfRemainingElementsAfterRepeatedRemovals() {
    var list = new PendingList<String>();
    var entries = Stream.of("a", "b", "c", "d", "e").map(list::add).toList();

    for (int index : new int[] {2, 0, 4, 2, 4}) {
      entries.get(index).remove();
    }
    var _ = list.add("f");

    assertThat(list.listElements()).containsExactly("b", "d", "f");
    assertThat(list.getSize()).isEqualTo(3);
  }
}
