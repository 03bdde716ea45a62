package io.cellfleet.simulator.messaging;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.storage.state.ApplicationWrites;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The cells as one consumer of the change feed has them, from a snapshot on.
 *
 * <p>Invariant: each cell's versions ascend, and the successive states of a {@link ScriptCell} are
 * exactly the latest ones of its committed executions.
 */
public final class FeedReplica {
  /** The keys of cells' code sort from this one on. */
  private static final ByteString FIRST_APPLICATION_KEY = ByteString.copyFromUtf8(" ");

  private static final class Cell {
    final NavigableMap<ByteString, ByteString> entries =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    final List<CellContent> contents = new ArrayList<>();
    long version;
  }

  private final ScriptCell scriptCell;
  private final Map<CellId, Cell> cells = new TreeMap<>();

  public FeedReplica(ScriptCell scriptCell) {
    this.scriptCell = scriptCell;
  }

  public void applyChange(FeedChange change) {
    var id = new CellId(CellId.computeHash(change.type(), change.id()), change.type(), change.id());
    Cell cell = cells.computeIfAbsent(id, _ -> new Cell());
    if (change.version() <= cell.version) {
      throw new InvariantViolation(
          getClass(),
          "the feed repeats or reorders a change",
          "cell=%s version=%d after %d".formatted(id, change.version(), cell.version));
    }
    cell.version = change.version();
    if (change.reset()) {
      cell.entries.clear();
    }
    for (var write : ApplicationWrites.listWrites(change.run())) {
      cell.entries.compute(write.getKey(), (_, _) -> write.getValue().orElse(null));
    }
    if (id.type().equals(ScriptCell.TYPE)) {
      cell.contents.add(ScriptCell.decodeContent(cell.entries));
    }
  }

  /** Describes a cell whose state or changes differ from those of {@code stored}. */
  public Optional<String> findDifference(Map<CellId, CellState> stored) {
    return Sets.union(stored.keySet(), cells.keySet()).stream()
        .flatMap(id ->
            findDifference(
                cells.getOrDefault(id, new Cell()), stored.getOrDefault(id, CellState.EMPTY))
                .map(difference -> "cell=" + id + " " + difference)
                .stream())
        .findFirst();
  }

  private Optional<String> findDifference(Cell cell, CellState stored) {
    if (cell.version > stored.version()
        || !Iterators.elementsEqual(
            cell.entries.entrySet().iterator(), stored.data().scanFrom(FIRST_APPLICATION_KEY))) {
      return Optional.of(
          "version=%d, expected the state of %d".formatted(cell.version, stored.version()));
    }
    if (cell.contents.isEmpty()) {
      return Optional.empty();
    }
    ScriptCell.Observation last = scriptCell.observeState(stored.data());
    int executionId = last.executionId();
    CellContent expected = last.content();
    for (CellContent content : cell.contents.reversed()) {
      if (executionId == 0
          || content.balance() != expected.balance()
          || !content.markers().equals(expected.markers())) {
        return Optional.of(
            "execution=%d content=%s, expected %s".formatted(executionId, content, expected));
      }
      Execution execution = scriptCell.getExecution(executionId);
      executionId = execution.parentId();
      expected = execution.observed();
    }
    return Optional.empty();
  }
}
