package io.cellfleet.cli.inspection;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

  @Option(names = "--type", paramLabel = "TYPE", description = "Only cells of this type.")
  private String type = "";

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Only cells whose id starts with this.")
  private String idPrefix = "";

  public boolean isUnrestricted() {
    return names.isEmpty() && type.isEmpty() && idPrefix.isEmpty();
  }

  /** Returns whether a chosen cell may have a given type. */
  public Predicate<String> createTypeFilter() {
    Set<String> namedTypes =
        names.stream().map(name -> parseCellName(command, name).type()).collect(Collectors.toSet());
    return cellType ->
        (namedTypes.isEmpty() || namedTypes.contains(cellType))
            && (type.isEmpty() || type.equals(cellType));
  }

  /** Passes the chosen cells to {@code handler}, and then fails if a named cell does not exist. */
  public void scanCells(BucketOptions bucket, CellScanner.RangeHandler handler) {
    Set<CellId> namedCells =
        names.stream().map(name -> parseCellName(command, name)).collect(Collectors.toSet());
    var missingCells = new TreeSet<>(namedCells);
    List<Range<Long>> ranges =
        namedCells.isEmpty() || namedCells.size() > MAX_SEPARATE_SCANS
            ? List.of(ShardId.ROOT.getHashRange())
            : missingCells.stream()
                .map(cell -> Range.closedOpen(cell.hash(), cell.hash() + 1))
                .toList();
    for (Range<Long> range : ranges) {
      bucket.scanCells(
          range,
          (record, owner, cells) -> {
            cells.keySet().forEach(missingCells::remove);
            return handler.handleRange(
                record, owner, Maps.filterKeys(cells, cell -> isChosen(cell, namedCells)));
          });
    }
    if (!missingCells.isEmpty()) {
      throw new CommandException(
          "the bucket has no cell "
              + missingCells.stream()
                  .map(CellSelection::formatCellName)
                  .collect(Collectors.joining(", ")));
    }
  }

  private boolean isChosen(CellId cell, Set<CellId> namedCells) {
    return (namedCells.isEmpty() || namedCells.contains(cell))
        && (type.isEmpty() || type.equals(cell.type()))
        && cell.id().startsWith(idPrefix);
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
