package io.cellfleet.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads the reports and the JVM state of node processes. Thread-safe. */
record NodeInspector(HttpClient http, Path directory) {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

  JsonNode fetchReport(NodeMonitor node) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(node.getAddress().adminUrl().resolve("/v1/node")).build();
    return Json.MAPPER.readTree(http.send(request, BodyHandlers.ofString()).body());
  }

  String getProcessId(NodeMonitor node) throws IOException {
    return Files.readString(directory.resolve(node.getNodeId() + ".pid")).strip();
  }

  /** Returns the bytes of all objects that survive a full collection. */
  long measureLiveHeap(NodeMonitor node) throws IOException, InterruptedException {
    String histogram =
        Host.runCommand(
            System.getProperty("java.home") + "/bin/jcmd",
            getProcessId(node),
            "GC.class_histogram");
    return Long.parseLong(
        HISTOGRAM_TOTAL.matcher(histogram).results().findFirst().orElseThrow().group(1));
  }

  /** Returns the node that starts the most log segments in the next second. */
  NodeMonitor findLogWriter(List<NodeMonitor> nodes) throws Exception {
    List<Long> segmentCounts = countNewSegments(nodes);
    long maxCount = Collections.max(segmentCounts);
    assertThat(maxCount).as("increase of segments_started").isPositive();
    return nodes.get(segmentCounts.indexOf(maxCount));
  }

  /** Returns how many nodes start at least half as many segments as the busiest one. */
  long countBusyLogs(List<NodeMonitor> nodes) throws Exception {
    List<Long> segmentCounts = countNewSegments(nodes);
    long maxCount = Collections.max(segmentCounts);
    return segmentCounts.stream().filter(count -> count > maxCount / 2).count();
  }

  private List<Long> countNewSegments(List<NodeMonitor> nodes) throws Exception {
    return ProbeClient.runConcurrently(
        nodes.size(),
        index -> {
          long initialCount = countSegments(nodes.get(index));
          Thread.sleep(1_000);
          return countSegments(nodes.get(index)) - initialCount;
        });
  }

  private long countSegments(NodeMonitor node) throws IOException, InterruptedException {
    return fetchReport(node).requiredAt("/counters/segments_started").asLong();
  }
}
