package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.runConcurrently;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.bench.fleet.NodeMonitor;
import io.cellfleet.bench.fleet.NodeStatus;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.scenario.ScenarioRunner;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.faults.ProbeClient.Response;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One object is damaged after a crash of all nodes, when no copy is left in memory. Each kind of
 * damage starts from the same snapshot of the bucket, so its requests do not enter the history.
 */
class CorruptionScenarios extends FleetScenario {
  enum ObjectKind {
    LEASE,
    LOG_WRITER_LEASE,
    IDLE_LOG_WRITER_LEASE,
    MEMBER_MARKER,
    OWNERSHIP_RECORD,
    SPLIT_RECORD,
    LAYER,
    ROLL_UP,
    COVER_SEGMENT,
    LAST_SEGMENT
  }

  enum Damage {
    DELETE,
    TRUNCATE,
    FLIP_BIT
  }

  private static final Pattern FENCE_LINE = Pattern.compile("Fenced \\w+/(\\w+)");

  private final NavigableMap<String, byte[]> snapshot = new TreeMap<>();

  @ParameterizedTest
  @EnumSource
  void servesLatestStateOrNamesDamagedObject(ObjectKind kind) throws Exception {
    startFleet();
    if (kind == ObjectKind.LAYER) {
      runSteps("steady:40s");
    } else if (kind == ObjectKind.LOG_WRITER_LEASE || kind == ObjectKind.IDLE_LOG_WRITER_LEASE) {
      // The election prefers nodes older than 20 s, so the writer can change until all are.
      runSteps("steady:20s");
    }
    NodeMonitor writer = inspector.findLogWriter(fleet.getNodes());
    load.close();
    List<Response> expected = probes.writeAllCells(fleet.getNodes());
    if (kind == ObjectKind.IDLE_LOG_WRITER_LEASE) {
      // The writer deletes the cover slots of its last segment within this time.
      Thread.sleep(15_000);
    }
    fleet.getProcesses().killNodes(fleet.getNodes());
    // The store may still apply requests of the killed nodes.
    Thread.sleep(1_000);
    for (String key : bucket.listKeys()) {
      snapshot.put(key, bucket.readObject(key));
    }
    String key = selectKey(kind, writer.getStatus());
    for (Damage damage : Damage.values()) {
      try {
        damageObject(key, damage);
        ScenarioRunner.restartNodes(fleet, fleet.getNodes());
        List<String> outcomes = checkCells(damage, key, expected);
        if (outcomes.contains("error") && !key.matches("(leases|members)/.*")) {
          acceptLoss(key, expected, outcomes);
        }
      } finally {
        fleet.getProcesses().killNodes(fleet.getNodes());
        restoreSnapshot();
      }
    }
  }

  /** Returns the outcome of each cell, by index. */
  private List<String> checkCells(Damage damage, String key, List<Response> expected)
      throws Exception {
    List<String> outcomes =
        runConcurrently(expected.size(), index -> classifyCell(index, key, expected.get(index)));
    Set<String> permitted = Set.of("latest", "error");
    // Every owner may have records in a segment of the one shared log.
    boolean isContained = outcomes.contains("latest") || key.startsWith("logs/");
    results.recordCheck(
        damage + " " + key,
        ConcurrentHashMultiset.create(outcomes),
        permitted.containsAll(outcomes) && isContained);
    return outcomes;
  }

  private void acceptLoss(String key, List<Response> expected, List<String> earlierOutcomes)
      throws Exception {
    String output =
        Host.runCommand(
            Host.LAUNCHER.toString(),
            "accept-loss",
            "--bucket=s3://cellfleet",
            "--endpoint=http://127.0.0.1:" + bucket.getPort(),
            key);
    List<String> fencedIncarnations =
        FENCE_LINE.matcher(output).results().map(match -> match.group(1)).toList();
    permitFencingOfIncarnations(fencedIncarnations);
    results.expectAtMost(
        "nodes that accept-loss fenced", fencedIncarnations.size(), getMaxFenceCount(key));
    Multiset<String> outcomes =
        ConcurrentHashMultiset.create(
            runConcurrently(
                expected.size(),
                index ->
                    classifyRepairedCell(
                        index,
                        output,
                        expected.get(index),
                        earlierOutcomes.get(index).equals("error"))));
    results.recordCheck(
        "after accept-loss",
        outcomes,
        Set.of("latest", "named", "only in the lost object").containsAll(outcomes));
  }

  /** The runbook states these effects on a running fleet. */
  private int getMaxFenceCount(String key) {
    if (key.startsWith("shards/")) {
      return settings.nodeCount;
    }
    return key.startsWith("layers/") ? 1 : 0;
  }

  /** A cell that has not failed has taken one more write than {@code expected} shows. */
  private String classifyRepairedCell(
      int cellIndex, String output, Response expected, boolean hasFailed)
      throws InterruptedException {
    String cell = ProbeClient.getCell(cellIndex);
    Polling.waitUntil(
        cell + " is served",
        Duration.ofMinutes(1),
        () -> sendRequest(cell + "/getStock", "").status() == 200);
    Response read = sendRequest(cell + "/getStock", "");
    long version = read.version();
    if (output.contains(cell + " ")) {
      return version > expected.version() + 1 ? "named" : "version reused";
    }
    if (!hasFailed) {
      return version == expected.version() + 1 ? "latest" : "unnamed loss";
    }
    if (version == 0) {
      return "only in the lost object";
    }
    return version == expected.version() && read.body().equals(expected.body())
        ? "latest"
        : "unnamed loss";
  }

  private String classifyCell(int cellIndex, String key, Response expected)
      throws InterruptedException {
    Response read = sendRequest(ProbeClient.getCell(cellIndex) + "/getStock", "");
    if (read.status() != 200) {
      boolean namesObject =
          read.getCode().equals("data_corrupt")
              && read.body().path("detail").asString("").contains(key);
      return namesObject ? "error" : read.body().toString();
    }
    if (read.version() != expected.version() || !read.body().equals(expected.body())) {
      return read.version() == expected.version() - 1 ? "last write lost" : "wrong state";
    }
    Response write = sendRequest(ProbeClient.getCell(cellIndex) + "/addStock", "{\"quantity\":1}");
    return write.version() == expected.version() + 1 ? "latest" : "write: " + write.body();
  }

  private String selectKey(ObjectKind kind, NodeStatus writer) throws Exception {
    String shardKey =
        "shards/" + Collections.min(writer.ownedShards(), Comparator.comparingInt(String::length));
    String lastSegmentKey = snapshot.lowerKey("logs/" + writer.incarnation() + "~");
    String client =
        findNode(status -> !status.nodeId().equals(writer.nodeId())).getStatus().incarnation();
    return switch (kind) {
      case LEASE -> "leases/" + client;
      case LOG_WRITER_LEASE, IDLE_LOG_WRITER_LEASE -> "leases/" + writer.incarnation();
      case MEMBER_MARKER -> "members/" + client;
      case OWNERSHIP_RECORD -> shardKey;
      case SPLIT_RECORD -> "shards/s";
      case LAYER ->
          bucket.readMessage(shardKey, OwnershipRecord.parser()).getLayersList().getLast().getKey();
      case ROLL_UP ->
          bucket.readLease(writer.incarnation()).getRollUpsList().getLast().getLayer().getKey();
      case LAST_SEGMENT -> lastSegmentKey;
      case COVER_SEGMENT -> {
        long slot =
            Collections.max(
                bucket.readMessage(lastSegmentKey, Segment.parser()).getCoverSlotsList());
        yield lastSegmentKey.replaceFirst("\\w+$", "%012x".formatted(slot));
      }
    };
  }

  private void damageObject(String key, Damage damage) throws Exception {
    byte[] body = snapshot.get(key);
    switch (damage) {
      case DELETE -> bucket.deleteObject(key);
      case TRUNCATE -> bucket.writeObject(key, Arrays.copyOf(body, body.length / 2));
      case FLIP_BIT -> {
        byte[] damaged = Arrays.copyOf(body, Math.max(1, body.length));
        damaged[damaged.length / 2] ^= 1;
        bucket.writeObject(key, damaged);
      }
    }
  }

  private void restoreSnapshot() throws Exception {
    Thread.sleep(1_000);
    for (String key : bucket.listKeys()) {
      bucket.deleteObject(key);
    }
    for (var object : snapshot.entrySet()) {
      bucket.writeObject(object.getKey(), object.getValue());
    }
  }
}
