package io.cellfleet.core.shard.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellChange;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoggedChangesTest {
  private final LoggedChanges changes = new LoggedChanges();

  @Test
  void countsOnlyChangesAfterCheckpoint() {
    LongStream.of(2, 4, 6).forEach(sequence -> changes.addChange(sequence, createChange(sequence)));

    changes.removeChangesUpTo(5);
    changes.addChange(8, createChange(8));

    assertThat(changes.getFirstSequence()).isEqualTo(6);
    assertThat(changes.getChangesUpTo(5)).isEmpty();
    assertThat(changes.getChangesUpTo(6)).containsExactly(createChange(6));
    assertThat(changes.getChangesUpTo(9)).containsExactly(createChange(6), createChange(8));
    assertThat(changes.getHeapBytes())
        .isEqualTo(2 * LoggedChanges.estimateHeapBytes(createChange(6)));
  }

  @Test
  void isEmptyAfterCheckpointOfLastChange() {
    changes.addChange(3, createChange(3));

    changes.removeChangesUpTo(3);

    assertThat(changes.getFirstSequence()).isEqualTo(Long.MAX_VALUE);
    assertThat(changes.getHeapBytes()).isZero();
  }

  private static CellChange createChange(long version) {
    return CellChange.newBuilder().setVersion(version).build();
  }
}
