package io.cellfleet.cli.inspection;

import com.google.common.collect.Range;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.converter.ByteSizeConverter;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "inspect",
    description = {
      "Shows a cell's owner and state, or lists cells.",
      "Reads only the bucket and writes nothing, so the fleet may be running, stopped or crashed."
    })
public final class InspectCommand implements Runnable {
  private static final int DEFAULT_ENTRY_LIMIT = 100;
  private static final String ROW_FORMAT = "%-20s  %10s  %10s  %10s  %s";

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "TYPE/ID",
      description = "The cell to show. Without it, cells are listed.")
  private @Nullable String cellName;

  @Mixin private BucketOptions bucket;

  @Mixin private CellFilterOptions filter;

  @Option(
      names = "--owner",
      paramLabel = "NODE",
      description = "List only cells that this node owns.")
  private @Nullable String ownerNodeId;

  @Option(
      names = "--min-size",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "List only cells of at least this size.")
  private @Nullable Long minSizeBytes;

  @Option(names = "--pending", description = "List only cells with an alarm or an outbox entry.")
  private boolean pendingOnly;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description =
          "The most cells to list (default: all), or entries to show per map (default: 100).")
  private @Nullable Integer limit;

  @Mixin private Output output;

  private long printedCount;

  @Override
  public void run() {
    if (limit != null && limit < 1) {
      throw new ParameterException(
          spec.commandLine(), "--limit is %d, expected at least 1".formatted(limit));
    }
    if (cellName == null) {
      filter.checkTypesExist(bucket);
      bucket.scanCells(ShardId.ROOT.getHashRange(), this::printRows);
      output.printProgress("Listed %d cells.".formatted(printedCount));
    } else {
      showCell(CellSelection.parseCellName(spec, cellName));
    }
  }

  private void showCell(CellId cell) {
    bucket.scanCells(
        Range.closedOpen(cell.hash(), cell.hash() + 1),
        (record, owner, cells) -> {
          CellState state = cells.get(cell);
          if (state == null) {
            throw new CommandException(
                "cell %s/%s does not exist".formatted(cell.type(), Output.escapeText(cell.id())));
          }
          CellDetails details =
              CellDetails.decodeState(
                  CellSummary.of(record, owner, cell, state),
                  state.data(),
                  Objects.requireNonNullElse(limit, DEFAULT_ENTRY_LIMIT));
          output.printResult(details, details.formatText());
          return false;
        });
  }

  private boolean printRows(
      OwnershipRecord record, Optional<Lease> owner, Map<CellId, CellState> cells) {
    long maxCount = limit == null ? Long.MAX_VALUE : limit;
    cells.entrySet().stream()
        .map(cell -> CellSummary.of(record, owner, cell.getKey(), cell.getValue()))
        .filter(this::matchesFilters)
        .limit(maxCount - printedCount)
        .forEach(this::printRow);
    return printedCount < maxCount && !output.isClosed();
  }

  private boolean matchesFilters(CellSummary cell) {
    return filter.matchesCell(cell.type(), cell.id())
        && (ownerNodeId == null || ownerNodeId.equals(cell.owner()))
        && (minSizeBytes == null || cell.sizeBytes() >= minSizeBytes)
        && (!pendingOnly || cell.hasPendingWork());
  }

  private void printRow(CellSummary cell) {
    if (printedCount++ == 0 && !output.isJson()) {
      output.printProgress(ROW_FORMAT.formatted("OWNER", "GENERATION", "VERSION", "SIZE", "CELL"));
    }
    output.printResult(
        cell,
        ROW_FORMAT.formatted(
            Objects.requireNonNullElse(cell.owner(), "-"),
            cell.generation(),
            cell.version(),
            Output.formatBytes(cell.sizeBytes()),
            cell.formatName()));
  }
}
