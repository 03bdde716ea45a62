package io.cellfleet.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Operation;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The latency of one write, divided into the stages of its last attempt's {@code Server-Timing}
 * header and the time outside the fleet.
 *
 * <p>Invariant: the stages add up to the latency, except for the header's rounding.
 *
 * @param marks each mark of the header, such as {@code gc_pause}, alone and with each of its roles
 * @param nodes the role and id of each node on the path; empty without a header
 */
record WriteStages(Map<String, StageTime> stages, List<String> marks, List<String> nodes) {
  /** {@code medianUs} is that of the entry node's recent commands, or 0 outside the fleet. */
  record StageTime(long durationUs, long medianUs) {}

  private static final Splitter METRIC_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();
  private static final Splitter PARAMETER_SPLITTER = Splitter.on(';').trimResults();

  static WriteStages divideLatency(RequestSample sample) {
    Operation operation = sample.operation();
    AttemptRecord last = operation.attempts().getLast();
    long firstStartUs = operation.getFirstAttempt().startUs();
    var write = new WriteStages(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
    write.addClientStage("schedule_lag", firstStartUs - operation.scheduledUs());
    write.addClientStage("retries", last.startUs() - firstStartUs);
    long attemptUs = last.endUs() - last.startUs();
    if (last.serverTiming() == null) {
      write.addClientStage("unreported", attemptUs);
    } else {
      write.nodes.add("entry " + last.node());
      if (!sample.getOwner().isEmpty()) {
        write.nodes.add("owner " + sample.getOwner());
      }
      METRIC_SPLITTER
          .split(last.serverTiming())
          .forEach(metric -> write.addMetric(metric, attemptUs));
    }
    return write;
  }

  /** Returns the stage with the largest excess over its median. */
  String findLargestExcess() {
    return stages.entrySet().stream()
        .max(
            Comparator.comparingLong(
                stage -> stage.getValue().durationUs() - stage.getValue().medianUs()))
        .map(Map.Entry::getKey)
        .orElseThrow();
  }

  private void addClientStage(String name, long durationUs) {
    stages.put(name, new StageTime(durationUs, 0));
  }

  private void addMetric(String metric, long attemptUs) {
    List<String> parts = PARAMETER_SPLITTER.splitToList(metric);
    String name = parts.getFirst();
    String description = CharMatcher.is('"').trimFrom(findParameter(parts, "desc"));
    switch (name) {
      case "total" -> addClientStage("network", attemptUs - parseMicros(parts, "dur"));
      case "writer" -> nodes.add("writer " + URLDecoder.decode(description, UTF_8));
      case "young_jvm", "gc_pause" -> {
        marks.add(name);
        Splitter.on(' ').split(description).forEach(role -> marks.add(name + " of " + role));
      }
      default ->
          stages.put(name, new StageTime(parseMicros(parts, "dur"), parseMicros(parts, "median")));
    }
  }

  private static long parseMicros(List<String> parts, String parameter) {
    Double millis = Doubles.tryParse(findParameter(parts, parameter));
    return millis == null ? 0 : Math.round(millis * 1e3);
  }

  private static String findParameter(List<String> parts, String parameter) {
    return parts.stream()
        .filter(part -> part.startsWith(parameter + "="))
        .map(part -> part.substring(parameter.length() + 1))
        .findFirst()
        .orElse("");
  }
}
