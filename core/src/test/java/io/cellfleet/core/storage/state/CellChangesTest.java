package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;

class CellChangesTest {
  private static final CellId CELL = new CellId(7, "cart", "a");

  private final List<CellChange> changes = new ArrayList<>();
  private CellState state = CellState.EMPTY;

  @BeforeTry
  void resetHistory() {
    changes.clear();
    state = CellState.EMPTY;
  }

  @Property(seed = "1", tries = 200)
  void restoresTheSameStateAfterMergingAnyConsecutiveChanges(
      @ForAll long seed, @ForAll boolean deletesCell) {
    var random = new SplittableRandom(seed);
    var model = new TableModel(random);
    for (int step = 0; step < 30; step++) {
      boolean deletion = deletesCell && random.nextInt(8) == 0;
      appendChange(deletion ? model.deleteCell(10) : model.mutateEntries(10));
      assertThat(CellChanges.deletesCell(changes.getLast())).isEqualTo(deletion);
    }

    while (changes.size() > 1) {
      int start = random.nextInt(changes.size() - 1);
      List<CellChange> range =
          changes.subList(start, random.nextInt(start + 2, changes.size() + 1));
      List<CellChange> merged = CellChanges.mergeByCell(range, 0);
      assertThat(merged).hasSize(1);
      range.clear();
      range.addAll(merged);

      CellState restored = CellState.EMPTY;
      for (CellChange change : changes) {
        restored = restored.applyChange(change);
      }
      model.assertMatches(restored.data());
      assertThat(restored.toChange(CELL)).isEqualTo(state.toChange(CELL));
    }
  }

  @Test
  void keepsCellsWithEqualHashesSeparate() {
    appendChange(Map.of());
    CellChange first = changes.getFirst();
    CellChange colliding = first.toBuilder().setId("b").build();

    assertThat(CellChanges.mergeByCell(List.of(colliding, first), 0))
        .containsExactly(first, colliding);
  }

  @Test
  void rejectsGapBetweenVersions() {
    for (int step = 0; step < 3; step++) {
      appendChange(Map.of());
    }
    changes.remove(1);

    assertThatThrownBy(() -> CellChanges.mergeByCell(changes, 0))
        .hasMessageContaining("previous_version=2, expected 1");
  }

  private void appendChange(Map<ByteString, Optional<ByteString>> mutations) {
    CellRequest command =
        CellRequest.newBuilder().setIdempotencyKey("key" + state.version()).build();
    // The run is set afterwards, because createChange would parse random keys as alarms.
    CellChange change =
        state.createChange(
            CELL, command, new ExecutionResult.Returned(ByteString.EMPTY, Map.of()), 0);
    changes.add(
        change.toBuilder()
            .setVersion(state.version() + 1)
            .setData(TableModel.encodeRun(mutations))
            .setWakeupDateSeconds(mutations.size())
            .build());
    state = state.applyChange(changes.getLast());
  }
}
