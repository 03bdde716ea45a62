package io.cellfleet.bench.report;

import static com.google.common.base.Preconditions.checkArgument;

import io.cellfleet.bench.check.CheckResult;
import io.cellfleet.bench.fleet.Target;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.load.Partition;
import io.cellfleet.bench.load.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One generator's verdict, events and histograms, from which every report is derived. Its size
 * depends on the run's duration and node count, not on the number of requests.
 *
 * @param originTime the wall-clock time of the report's second 0
 * @param failure why the generator stopped early, or null
 */
public record RunSummary(
    Workload workload,
    long seed,
    Partition partition,
    Instant originTime,
    @Nullable String failure,
    CheckResult check,
    EventLog events,
    RunStatistics.Measurements measurements) {
  private static final String FILE_NAME = "summary.json.gz";

  public void writeFile(Path directory) throws IOException {
    try (var stream = new GZIPOutputStream(Files.newOutputStream(directory.resolve(FILE_NAME)))) {
      Json.MAPPER.writeValue(stream, this);
    }
  }

  /** Writes the report of this partition alone. */
  public Report writeReport(Path outputDirectory) throws IOException {
    return writeReport(
        outputDirectory,
        partition.count() == 1 ? null : partition,
        failure,
        check,
        new RunStatistics(events, measurements));
  }

  private Report writeReport(
      Path outputDirectory,
      @Nullable Partition scope,
      @Nullable String runFailure,
      CheckResult verdict,
      RunStatistics statistics)
      throws IOException {
    Target target =
        events.findAll(EventType.WORKERD_SELECTED).isEmpty() ? Target.CELLFLEET : Target.WORKERD;
    var report =
        new Report(
            target,
            workload,
            seed,
            scope,
            originTime,
            runFailure,
            verdict,
            statistics.summarizeSteps(),
            statistics.summarizeFaults(),
            statistics.summarizeSeconds());
    report.writeFiles(Files.createDirectories(outputDirectory), events.shiftToOrigin());
    return report;
  }

  /**
   * Writes the report of a whole run. The figures of nodes and of the store are partition 0's.
   *
   * @param directories the output directory of each partition, in any order. Without some of them
   *     the report is marked as incomplete
   */
  public static Report writeMergedReport(List<Path> directories, Path outputDirectory)
      throws IOException {
    List<Path> sortedDirectories = sortByPartition(directories);
    RunSummary primary = readFile(sortedDirectories.getFirst());
    var statistics = new RunStatistics(primary.events);
    var checks = new ArrayList<CheckResult>();
    var failures = new ArrayList<String>();
    if (directories.size() < primary.partition.count()) {
      failures.add(
          "the figures cover only %d of %d partitions"
              .formatted(directories.size(), primary.partition.count()));
    }
    for (Path directory : sortedDirectories) {
      RunSummary summary = readFile(directory);
      checkArgument(
          summary.seed == primary.seed && summary.workload.equals(primary.workload),
          "%s has seed=%s and %s, expected seed=%s and %s",
          directory,
          summary.seed,
          summary.workload,
          primary.seed,
          primary.workload);
      checkArgument(
          summary.partition.count() == primary.partition.count(),
          "%s is one of %s partitions, expected %s",
          directory,
          summary.partition.count(),
          primary.partition.count());
      statistics.addPartition(new RunStatistics(summary.events, summary.measurements));
      checks.add(summary.check);
      if (summary.failure != null) {
        failures.add("partition " + summary.partition.index() + ": " + summary.failure);
      }
    }
    return primary.writeReport(
        outputDirectory,
        null,
        failures.isEmpty() ? null : String.join("; ", failures),
        checks.stream().reduce(CheckResult::mergeResult).orElseThrow(),
        statistics);
  }

  /**
   * Retains no summary, because the decoded histograms of a long run take hundreds of megabytes.
   */
  private static List<Path> sortByPartition(List<Path> directories) throws IOException {
    var directoriesByIndex = new TreeMap<Integer, Path>();
    for (Path directory : directories) {
      Partition partition = readFile(directory).partition;

      Path duplicate = directoriesByIndex.put(partition.index(), directory);
      checkArgument(
          duplicate == null,
          "%s and %s both hold partition %s",
          duplicate,
          directory,
          partition.index());
    }
    checkArgument(directoriesByIndex.containsKey(0), "No directory holds partition 0");
    return List.copyOf(directoriesByIndex.values());
  }

  private static RunSummary readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    checkArgument(Files.isRegularFile(file), "%s has no %s", directory, FILE_NAME);
    try (InputStream bytes = Files.newInputStream(file);
        var stream = new GZIPInputStream(bytes)) {
      return Json.MAPPER.readValue(stream, RunSummary.class);
    } catch (IOException | JacksonException e) {
      throw new IOException("Cannot read " + file, e);
    }
  }
}
