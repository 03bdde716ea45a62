package io.cellfleet.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import io.cellfleet.bench.fleet.Target;
import io.cellfleet.bench.load.Workload;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats one report for a terminal. Owned by one thread. */
final class TextFormatter {
  private static final int LISTED_SLOW_REQUESTS = 3;
  private static final int LISTED_TAIL_GROUPS = 4;
  private static final double MIN_LISTED_STAGE_MS = 0.05;

  private final StringBuilder text = new StringBuilder();

  String formatReport(Report report) {
    Workload workload = report.workload();
    appendLine(
        "Workload %s: %d nodes, %,d cells, %,.0f requests/s, seed %d",
        workload.name(),
        workload.nodeCount(),
        workload.cellCount(),
        workload.sumRates(),
        report.seed());
    appendLine("Second 0 is %s", report.originTime().truncatedTo(ChronoUnit.MILLIS));
    if (report.target() == Target.WORKERD) {
      appendLine(
          "Target workerd: generations, leases and the 10 s response deadline are not checked");
    }
    if (report.partition() != null) {
      appendLine(
          "Partition %d/%d only; `cellfleet report` merges all partitions",
          report.partition().index(), report.partition().count());
    }
    report.steps().forEach(step -> appendStep(step, report.target()));
    report.faults().forEach(this::appendFault);
    text.append('\n').append(report.check().formatText());
    if (report.failure() != null) {
      appendLine("THE RUN DID NOT COMPLETE: %s", report.failure());
    }
    return text.toString();
  }

  private void appendStep(StepReport step, Target target) {
    StepReport.Requests requests = step.requests();
    appendLine(
        "%n%s: %.1f s, from %.1f s", step.name(), step.durationSeconds(), step.startSeconds());
    appendLatencyHeader();
    appendLatency("writes", requests.writes());
    appendLatency("network probe", requests.networkProbe());
    appendLatency("reads", requests.reads());
    appendLatency("hot cell writes", requests.hotCellWrites());
    appendLatency("hot cell reads", requests.hotCellReads());
    appendLatency("rejections (409)", requests.rejections());
    appendLatency("met a handoff", requests.metHandoff());
    appendLatency("write to event", requests.eventDelays());
    appendLatency("SIGTERM to drained", step.nodes().drains());
    appendLatency("SIGTERM to exit", step.nodes().exits());
    appendLatency("start to ready", step.nodes().starts());
    appendLatency("schedule lag", requests.scheduleLag());
    appendLine(
        "  refusals: %s; %,d requests unanswered",
        requests.refusals().isEmpty() ? "none" : requests.refusals(), requests.unansweredCount());
    if (requests.eventDelays().count() > 0 || !requests.disconnections().isEmpty()) {
      appendLine(
          "  streams ended: %s",
          requests.disconnections().isEmpty() ? "none" : requests.disconnections());
    }
    if (target.hasAdminApi()) {
      appendLine(
          "  fleet:    %.2f moves per cell, %d shards returned (+%d forced), %d unexpected incarnations",
          step.nodes().movesPerCell(),
          step.nodes().returnedShardCount(),
          step.nodes().forcedReturnCount(),
          step.nodes().unexpectedIncarnationCount());
    }
    if (step.store() != null) {
      appendStore(step.store(), step.durationSeconds());
    }
    appendResources(step.resources(), target);
    if (requests.count() > 0) {
      appendLine(
          "  tail:     each group's %% of all requests / of the slowest 1%% / of the slowest 0.1%%");
    }
    appendTail("writes", requests.writeTail());
    appendTail("reads", requests.readTail());
    if (target.hasAdminApi()) {
      requests.writeStages().forEach(this::appendStages);
    }
    requests.slowest().stream()
        .limit(LISTED_SLOW_REQUESTS)
        .forEach(slow ->
            appendLine(
                "  slow:     %.0f ms at %.3f s, %s %s, owner %s (age %s)%s, entry age %s, attempts %s",
                slow.latencyMs(),
                slow.timeSeconds(),
                slow.method(),
                slow.cell(),
                slow.owner(),
                formatOptional("%.1f s", slow.ownerAgeSeconds()),
                slow.metHandoff() ? " after a handoff" : "",
                formatOptional("%.1f s", slow.entryAgeSeconds()),
                slow.attempts()));
  }

  private void appendFault(FaultReport fault) {
    appendLine(
        "%nfault %s of %s at %.1f s: the %.0f s around it",
        fault.name(), fault.failedNodes(), fault.startSeconds(), fault.windowSeconds());
    appendLatencyHeader();
    appendLatency("all writes", fault.writes());
    appendLatency("its cells", fault.failedCells());
    appendLatency("other nodes' cells", fault.otherCells());
    appendLatency("hot cell", fault.hotCell());
    appendLatency("cells served again", fault.servedAgain());
    appendLine(
        "  errors at healthy entry nodes: %s",
        fault.healthyEntryErrors().isEmpty() ? "none" : fault.healthyEntryErrors());
    appendLine(
        "  write latency: %s, abnormal for %.2f s in all",
        fault.secondsUntilNormal() == null
            ? "not normal again"
            : formatOptional("normal after %.2f s", fault.secondsUntilNormal()),
        fault.abnormalSeconds());
    appendLine("  takeovers from healthy nodes: %d", fault.healthyTakeoverCount());
  }

  private void appendLatencyHeader() {
    appendLine("  %-18s %11s %10s %10s %10s %10s", "(ms)", "count", "p50", "p99", "p99.9", "max");
  }

  private void appendTail(String label, Map<String, List<StepReport.TailGroup>> tail) {
    tail.forEach((dimension, groups) ->
        appendLine(
            "    %-21s %s",
            label + " by " + dimension,
            groups.stream()
                .limit(LISTED_TAIL_GROUPS)
                .map(group ->
                    String.format(
                        Locale.ROOT,
                        "%10s %5.1f/%3.0f/%3.0f",
                        group.name(),
                        group.requestPercent(),
                        group.p99TailPercent(),
                        group.p999TailPercent()))
                .collect(Collectors.joining(" |"))));
  }

  private void appendStages(StepReport.TailStages tail) {
    appendLine(
        "  stages:   the slowest %.1f%% of writes: %,d with a mean of %.1f ms",
        tail.tailPercent(), tail.writeCount(), tail.meanMs());
    appendLine("    %-16s %11s %14s %19s", "", "mean (ms)", "over median", "largest excess in");
    tail.stages().stream()
        .filter(stage -> stage.meanMs() >= MIN_LISTED_STAGE_MS)
        .forEach(stage ->
            appendLine(
                "    %-16s %,11.1f %,14.1f %18.0f%%",
                stage.name(), stage.meanMs(), stage.meanExcessMs(), stage.largestExcessPercent()));
    appendLine("    marks: %s", formatPercentages(tail.markPercents()));
    appendLine("    nodes: %s", formatPercentages(tail.nodePercents()));
  }

  private static String formatPercentages(Map<String, Double> percentages) {
    return percentages.isEmpty()
        ? "none"
        : percentages.entrySet().stream()
            .map(entry -> entry.getKey() + " " + Math.round(entry.getValue()) + "%")
            .collect(Collectors.joining(", "));
  }

  private void appendStore(StepReport.Store store, double seconds) {
    appendLine(
        "  store:    %,.0f writes/s (%s per acknowledged write), %,.0f reads/s, %.1f MB/s in, %.1f MB/s out, %,d throttled, %,d late, $%,.0f a day",
        store.writeCount() / seconds,
        formatOptional("%.3f", store.writesPerAcknowledgedWrite()),
        store.readCount() / seconds,
        store.bytesWritten() / 1e6 / seconds,
        store.bytesRead() / 1e6 / seconds,
        store.throttledCount(),
        store.lateResponseCount(),
        store.dollarsPerDay());
  }

  private void appendResources(StepReport.Resources resources, Target target) {
    Double cpuSeconds = resources.nodeCpuSecondsPerRequest();
    appendLine(
        "  machine:  node CPU per request %s, node memory %s, generator %.2f cores, steal %s",
        formatOptional("%.0f us", cpuSeconds == null ? null : cpuSeconds * 1e6),
        target.hasAdminApi()
            ? resources.minMemoryPercent() + "-" + resources.maxMemoryPercent() + "% of the limit"
            : "unknown",
        resources.generatorCores(),
        formatOptional("%.1f%%", resources.stealPercent()));
  }

  private void appendLatency(String label, Latency latency) {
    if (latency.count() > 0) {
      appendLine(
          "  %-18s %,11d %,10.1f %,10.1f %,10.1f %,10.1f",
          label,
          latency.count(),
          latency.p50Ms(),
          latency.p99Ms(),
          latency.p999Ms(),
          latency.maxMs());
    }
  }

  private static String formatOptional(String format, @Nullable Double value) {
    return value == null ? "unknown" : String.format(Locale.ROOT, format, value);
  }

  @FormatMethod
  private void appendLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
