package io.cellfleet.cli.repair;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.inspection.BucketConnection;
import io.cellfleet.cli.inspection.BucketOptions;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellSalvage;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-loss",
    description = {
      "Gives up damaged objects for good, and returns their cells to service.",
      "Each cell gets the latest state that the bucket or its owner still has. Prints the cells that may have lost writes."
    })
public final class AcceptLossCommand implements Runnable {
  /** One line of {@code --json}. {@code loss} is "certain" or "possible". */
  record AffectedCell(
      String type, String id, String loss, long retainedVersion, boolean pendingWork) {}

  @Parameters(
      arity = "1..*",
      paramLabel = "KEY",
      description = "The damaged objects, as 'cellfleet doctor' prints them.")
  private List<String> keys = List.of();

  @Option(names = "--dry-run", description = "Only print the cells, and change nothing.")
  private boolean dryRun;

  @Mixin private BucketOptions bucket;
  @Mixin private Output output;

  private long cellCount;
  private long shardCount;

  @Override
  public void run() {
    try (BucketConnection connection = bucket.openConnection()) {
      connection.checkCopyComplete();
      var acceptance =
          new LossAcceptance(RepairBucket.open(connection), keys, output::printProgress);
      acceptance.previewRepair(dryRun ? this::printCells : (_, _) -> {});
      if (!dryRun) {
        acceptance.repairBucket(this::printCells);
      }
    } catch (CorruptObjectException corruption) {
      throw new CommandException(
          "key=%s %s; %s"
              .formatted(
                  corruption.getKey(),
                  corruption.getProblem(),
                  corruption.isUnreadable()
                      ? "if it is lost for good, delete it and give its key"
                      : "repair that object, or give its key too"));
    }
    output.printProgress(
        "%s %d shards, in which %d cells may lack writes. A cell that was only in a lost object cannot be named."
            .formatted(dryRun ? "Would rewrite" : "Rewrote", shardCount, cellCount));
  }

  private void printCells(ShardId shard, List<CellSalvage.Loss> losses) {
    shardCount++;
    cellCount += losses.size();
    output.printProgress("Shard %s: %d cells".formatted(shard, losses.size()));
    for (CellSalvage.Loss loss : losses) {
      output.printResult(
          new AffectedCell(
              loss.cell().type(),
              loss.cell().id(),
              loss.certain() ? "certain" : "possible",
              loss.retainedVersion(),
              loss.pendingWork()),
          "  %s/%s %s, and has the state of version %d%s"
              .formatted(
                  loss.cell().type(),
                  Output.escapeText(loss.cell().id()),
                  loss.certain() ? "has lost writes" : "may have lost writes",
                  loss.retainedVersion(),
                  loss.pendingWork() ? ", with messages or tasks that may take effect again" : ""));
    }
    if (output.isClosed()) {
      throw new CommandException(
          "cannot write to stdout, so shard %s was not repaired; repeat the command"
              .formatted(shard));
    }
  }
}
