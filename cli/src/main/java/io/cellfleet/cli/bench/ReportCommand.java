package io.cellfleet.cli.bench;

import io.cellfleet.bench.report.Report;
import io.cellfleet.bench.report.RunSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Merges the summaries of a partitioned benchmark. */
@Command(name = "report", description = "Merges the partitions of a bench run into one report.")
public final class ReportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "DIRECTORY",
      arity = "1..*",
      description = "Each partition's output directory. Only its summary.json.gz is read.")
  List<Path> directories;

  @Option(
      names = {"--output-dir", "--output"},
      paramLabel = "DIRECTORY",
      required = true,
      description = "Receives report.txt, report.json and latency.svg.")
  Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    Report report = RunSummary.writeMergedReport(directories, outputDirectory);
    spec.commandLine().getOut().println(report.formatText().stripTrailing());
    return report.isSuccessful() ? 0 : 1;
  }
}
