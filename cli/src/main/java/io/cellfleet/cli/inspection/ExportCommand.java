package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description = {
      "Prints the whole state of cells as JSON Lines, one cell per line, in no particular order.",
      "Reads only the bucket, which may be a fleet's or a backup."
    })
public final class ExportCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private CellSelection selection;
  @Mixin private BucketOptions bucket;

  @Override
  public void run() {
    PrintWriter stdout = spec.commandLine().getOut();
    selection.scanCells(
        bucket,
        (record, owner, cells) -> {
          cells.entrySet().stream().toList().parallelStream()
              .map(cell ->
                  CellDetails.decodeState(
                      CellSummary.of(record, owner, cell.getKey(), cell.getValue()),
                      cell.getValue().data(),
                      Integer.MAX_VALUE))
              .map(Output::formatJson)
              .forEachOrdered(stdout::println);
          if (System.out.checkError()) {
            throw new CommandException("cannot write to stdout, so the export is incomplete");
          }
          return true;
        });
  }
}
