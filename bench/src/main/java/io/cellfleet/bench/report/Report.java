package io.cellfleet.bench.report;

import io.cellfleet.bench.check.CheckResult;
import io.cellfleet.bench.fleet.Target;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.load.Partition;
import io.cellfleet.bench.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, as written to {@code report.json}.
 *
 * @param partition the only partition that the figures cover, or null if they cover the whole run
 * @param originTime the wall-clock time of second 0
 * @param failure why the run stopped early, or null
 */
public record Report(
    Target target,
    Workload workload,
    long seed,
    @Nullable Partition partition,
    Instant originTime,
    @Nullable String failure,
    CheckResult check,
    List<StepReport> steps,
    List<FaultReport> faults,
    List<Second> timeSeries) {
  /** The requests that were scheduled in one second. */
  public record Second(
      long second,
      Latency writes,
      Latency reads,
      long refusalCount,
      StepReport.@Nullable SlowRequest slowestWrite,
      StepReport.@Nullable SlowRequest slowestRead) {}

  /** Returns whether the run completed and kept every promise. */
  public boolean isSuccessful() {
    return failure == null && check.isValid();
  }

  public String formatText() {
    return new TextFormatter().formatReport(this);
  }

  public String formatJson() {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
  }

  /** Writes {@code report.txt}, {@code report.json} and {@code latency.svg}. */
  void writeFiles(Path directory, EventLog events) throws IOException {
    Files.writeString(directory.resolve("report.txt"), formatText());
    Files.writeString(directory.resolve("report.json"), formatJson());
    if (!timeSeries.isEmpty()) {
      Files.writeString(
          directory.resolve("latency.svg"), new LatencyPlot(this, events).renderSvg());
    }
  }
}
