package io.cellfleet.cli.inspection;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The arguments that choose cells by name, type or id prefix. A cell must match all of them. */
public final class CellSelection {
  /** Each scan reads an owner's log, so more cells than this share one scan of all hashes. */
  private static final int MAX_SEPARATE_SCANS = 8;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Parameters(
      arity = "0..*",
      paramLabel = "TYPE/ID",
      showDefaultValue = Visibility.NEVER,
      description = "Only these cells.")
  private List<String> names = new ArrayList<>();

  @Mixin private CellFilterOptions filterOptions;

  public boolean isUnrestricted() {
    return names.isEmpty()
        && filterOptions.getTypes().isEmpty()
        && filterOptions.getIdPrefix().isEmpty();
  }

  /** Returns whether a chosen cell may have a given type. */
  public Predicate<String> createTypeFilter() {
    Set<String> namedTypes = parseNames().stream().map(CellId::type).collect(Collectors.toSet());
    return cellType ->
        (namedTypes.isEmpty() || namedTypes.contains(cellType))
            && filterOptions.matchesType(cellType);
  }

  public Predicate<CellId> createCellFilter() {
    Set<CellId> namedCells = parseNames();
    return cell ->
        (namedCells.isEmpty() || namedCells.contains(cell))
            && filterOptions.matchesCell(cell.type(), cell.id());
  }

  public SelectionMatches createMatches() {
    return new SelectionMatches(createCellFilter(), parseNames(), filterOptions.getTypes());
  }

  /** Returns the arguments in a form that does not depend on their order. */
  public String formatArguments() {
    String idPrefix = filterOptions.getIdPrefix();
    return Streams.concat(
            filterOptions.getTypes().stream().map(type -> "--type " + type),
            idPrefix.isEmpty() ? Stream.empty() : Stream.of("--id-prefix " + idPrefix),
            names.stream().sorted().distinct())
        .collect(Collectors.joining(" "));
  }

  /** Passes the chosen cells to {@code handler}, and then fails if a named cell does not exist. */
  public void scanCells(BucketOptions bucket, CellScanner.RangeHandler handler) {
    Set<CellId> namedCells = parseNames();
    filterOptions.checkTypesExist(bucket);
    Set<CellId> foundCells = new HashSet<>();
    Predicate<CellId> filter = createCellFilter();
    scanRanges(
        bucket,
        /* allCells= */ false,
        (record, owner, cells) -> {
          foundCells.addAll(Sets.intersection(cells.keySet(), namedCells));
          return handler.handleRange(record, owner, Maps.filterKeys(cells, filter::test));
        });
    checkNamedCellsExist(foundCells);
  }

  /** Passes on the cells of the hash ranges that hold a chosen cell, or of all hash ranges. */
  public void scanRanges(BucketOptions bucket, boolean allCells, CellScanner.RangeHandler handler) {
    Set<CellId> namedCells = parseNames();
    if (allCells || namedCells.isEmpty() || namedCells.size() > MAX_SEPARATE_SCANS) {
      bucket.scanCells(ShardId.ROOT.getHashRange(), handler);
    } else {
      namedCells.forEach(
          cell -> bucket.scanCells(Range.closedOpen(cell.hash(), cell.hash() + 1), handler));
    }
  }

  private void checkNamedCellsExist(Set<CellId> foundCells) {
    Set<CellId> missingCells = Sets.difference(parseNames(), foundCells);
    if (!missingCells.isEmpty()) {
      throw new CommandException(
          "the bucket has no cell "
              + missingCells.stream()
                  .map(CellSelection::formatCellName)
                  .collect(Collectors.joining(", ")));
    }
  }

  private Set<CellId> parseNames() {
    return names.stream()
        .map(name -> parseCellName(command, name))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public static String formatCellName(CellId cell) {
    return cell.type() + "/" + Output.escapeText(cell.id());
  }

  static CellId parseCellName(CommandSpec spec, String name) {
    String[] parts = name.split("/", 2);
    if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
      throw new ParameterException(
          spec.commandLine(),
          "the cell is '%s', expected TYPE/ID such as cart/alice; --type lists a type"
              .formatted(name));
    }
    return new CellId(CellId.computeHash(parts[0], parts[1]), parts[0], parts[1]);
  }
}
