package io.cellfleet.cli.inspection;

import com.google.common.collect.Sets;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.storage.state.CellId;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The parts of a {@link CellSelection} that no scanned cell has matched yet. A command that changes
 * cells refuses those, since it would otherwise skip a mistyped type and report a success. Not
 * thread-safe.
 */
public final class SelectionMatches {
  private final Predicate<CellId> filter;
  private final Set<CellId> missingCells;
  private final Set<String> missingTypes;
  private boolean hasSelectedCell;

  SelectionMatches(Predicate<CellId> filter, Set<CellId> namedCells, Set<String> types) {
    this.filter = filter;
    this.missingCells = new TreeSet<>(namedCells);
    // A scan for named cells omits other hash ranges, and a mistyped type excludes a named cell.
    this.missingTypes = namedCells.isEmpty() ? Sets.newTreeSet(types) : new TreeSet<>();
  }

  /** Records a scanned cell, and returns whether it is selected. */
  public boolean addCell(CellId cell) {
    missingTypes.remove(cell.type());
    if (!filter.test(cell)) {
      return false;
    }
    missingCells.remove(cell);
    hasSelectedCell = true;
    return true;
  }

  public boolean isComplete() {
    return findMissingPart().isEmpty();
  }

  /** Fails unless each named cell and type exists in {@code sourceName}, and a cell is selected. */
  public void checkComplete(String sourceName) {
    Optional<String> missingPart = findMissingPart();
    if (missingPart.isPresent()) {
      throw new CommandException("%s has no cell %s".formatted(sourceName, missingPart.get()));
    }
  }

  private Optional<String> findMissingPart() {
    if (!missingCells.isEmpty()) {
      return Optional.of(
          missingCells.stream()
              .map(CellSelection::formatCellName)
              .collect(Collectors.joining(", ")));
    }
    if (!missingTypes.isEmpty()) {
      return Optional.of("of --type '%s'".formatted(String.join("', '", missingTypes)));
    }
    return hasSelectedCell ? Optional.empty() : Optional.of("that matches the selection");
  }
}
