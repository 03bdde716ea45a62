package io.cellfleet.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cellfleet.bench.check.CheckResult;
import io.cellfleet.bench.check.Rule;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.Event;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.load.NetworkProbe;
import io.cellfleet.bench.load.Partition;
import io.cellfleet.bench.load.Workload;
import io.cellfleet.client.Outcome.FailureKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunStatisticsTest {
  private final List<Event> events = new ArrayList<>();

  @BeforeEach
  void addStep() {
    addEvent(1_000, EventType.STEP_STARTED, "", "step");
    addEvent(60_000, EventType.STEP_ENDED, "", "step");
  }

  @Test
  void countsLatencyFromScheduledTimeAcrossRetries() {
    var statistics = new RunStatistics(new EventLog(events));
    var refusal = new AttemptRecord("entry", 2_100_000, 2_200_000, 503, null, "draining", null);
    statistics.addCell(List.of(createWrite(2_000, refusal, createSuccess(2_900, "a", 1))));
    StepReport.Requests requests = statistics.summarizeSteps().getFirst().requests();
    assertThat(requests.writes().maxMs()).isCloseTo(900, withinPercentage(0.1));
    assertThat(requests.scheduleLag().maxMs()).isCloseTo(100, withinPercentage(0.1));
    assertThat(requests.refusals()).isEqualTo(Map.of("503 draining", 1L));
  }

  @Test
  void reportsHotCellOfSaleApart() {
    var statistics = new RunStatistics(new EventLog(events));
    var refusal = new AttemptRecord("entry", 2_100_000, 2_200_000, 429, null, "overloaded", null);
    statistics.addCell(List.of(createWrite(2_000, createSuccess(2_100, "a", 1))));
    statistics.addCell(
        List.of(
            new Operation(
                "inventory/hot",
                "addStock",
                "key",
                Json.createObject(),
                Operation.Origin.LOAD,
                2_000_000,
                List.of(refusal, createSuccess(2_900, "a", 1)))));
    StepReport.Requests requests = statistics.summarizeSteps().getFirst().requests();
    assertThat(requests.writes().maxMs()).isCloseTo(100, withinPercentage(0.1));
    assertThat(requests.hotCellWrites().maxMs()).isCloseTo(900, withinPercentage(0.1));
    assertThat(requests.refusals()).isEqualTo(Map.of("hot cell: 429 overloaded", 1L));
  }

  @Test
  void omitsStoreFiguresOfStepInWhichCounterDecreased() {
    assertThat(summarizeStore(150, 100)).isNotNull();
    assertThat(summarizeStore(50, 150)).isNull();
    assertThat(summarizeStore(150, 50)).isNull();
  }

  private static StepReport.Store summarizeStore(long finalWriteCount, long finalReadCount) {
    var start =
        new Event(
            0,
            EventType.STEP_STARTED,
            "",
            "step",
            Map.of("store_writes", 100L, "store_reads", 100L));
    var end =
        new Event(
            1_000_000,
            EventType.STEP_ENDED,
            "",
            "step",
            Map.of("store_writes", finalWriteCount, "store_reads", finalReadCount));
    return new RunStatistics(new EventLog(List.of(start, end))).summarizeSteps().getFirst().store();
  }

  @Test
  void separatesCellsOfFailedNodeFromOtherCells() {
    addEvent(2_000, EventType.FAULT_STARTED, "a", "kill");
    var statistics = new RunStatistics(new EventLog(events));
    Operation earlierWrite = createWrite(1_000, createSuccess(1_100, "a", 1));
    statistics.addCell(
        List.of(
            earlierWrite,
            createWrite(2_001, createSuccess(2_002, "a", 1)),
            createWrite(2_100, createSuccess(4_500, "b", 2))));
    statistics.addCell(List.of(earlierWrite, createWrite(30_000, createSuccess(30_100, "b", 2))));
    statistics.addCell(
        List.of(
            createWrite(1_000, createSuccess(1_100, "b", 1)),
            createWrite(2_100, createSuccess(2_400, "b", 1))));
    FaultReport failover = statistics.summarizeFaults().getFirst();
    assertThat(failover.servedAgain().maxMs()).isCloseTo(2_500, withinPercentage(0.1));
    assertThat(failover.otherCells().maxMs()).isCloseTo(300, withinPercentage(0.1));
  }

  @Test
  void reportsFaultFromRequestsAtHealthyEntryNodes() {
    addEvent(0, EventType.SHARDS, "a", "s01000011");
    addEvent(10_000, EventType.FAULT_STARTED, "a", "pause");
    addEvent(15_000, EventType.FAULT_ENDED, "a", "pause");
    var statistics = new RunStatistics(new EventLog(events));
    var healthyRefusal = new AttemptRecord("b", 10_100_000, 10_200_000, 504, null, "late", null);
    var hedge = new AttemptRecord("b", 12_100_000, 12_150_000, 0, FailureKind.ABANDONED, "", null);
    var failedRefusal = new AttemptRecord("a", 11_100_000, 11_200_000, 503, null, "fenced", null);
    statistics.addCell(
        List.of(
            createWrite(4_000, createSuccess(4_900, "a", 1)),
            createWrite(6_000, createSuccess(6_100, "a", 1)),
            createWrite(9_900, createSuccess(10_900, "b", 2)),
            createWrite(10_100, healthyRefusal, createSuccess(10_900, "b", 2)),
            createWrite(11_100, failedRefusal, createSuccess(16_100, "b", 2)),
            createWrite(12_000, hedge, createSuccess(12_150, "b", 2)),
            createWrite(20_000, createSuccess(20_300, "b", 2)),
            createWrite(35_000, createSuccess(45_000, "b", 2))));
    FaultReport fault = statistics.summarizeFaults().getFirst();
    assertThat(fault.windowSeconds()).isEqualTo(30);
    assertThat(fault.writes().count()).isEqualTo(6);
    assertThat(fault.writes().maxMs()).isCloseTo(5_000, withinPercentage(0.1));
    assertThat(fault.failedCells().maxMs()).isCloseTo(1_000, withinPercentage(0.1));
    assertThat(fault.healthyEntryErrors()).isEqualTo(Map.of("504 late", 1L));
    assertThat(fault.secondsUntilNormal()).isEqualTo(1.25);
    assertThat(fault.abnormalSeconds()).isEqualTo(0.75);
  }

  @Test
  void countsTakeoversOnlyFromNodesWithoutFaultOrRestart() {
    List.of("a", "b", "c").forEach(node -> addEvent(0, EventType.INCARNATION, node, node + 1));
    addEvent(10_000, EventType.FAULT_STARTED, "a", "pause");
    addEvent(10_000, EventType.FAULT_STARTED, "b", "pause");
    addEvent(11_000, EventType.STARTED, "c", "v2");
    addEvent(12_000, EventType.INCARNATION, "c", "c2");
    addEvent(13_000, EventType.INCARNATION, "c", "c3");
    addEvent(14_000, EventType.INCARNATION, "b", "b2");
    addEvent(15_000, EventType.FAULT_ENDED, "a", "pause");
    addEvent(16_000, EventType.INCARNATION, "a", "a2");
    addEvent(30_000, EventType.INCARNATION, "a", "a3");
    var log = new EventLog(events);
    assertThat(log.findUnexpectedIncarnations())
        .extracting(Event::detail)
        .containsExactly("c3", "a3");
    assertThat(new RunStatistics(log).summarizeFaults())
        .extracting(FaultReport::failedNodes, FaultReport::healthyTakeoverCount)
        .containsExactly(tuple(List.of("a", "b"), 2L));
  }

  @Test
  void countsMovesAndReturnsButNotSplitsOrRestarts() {
    addEvent(0, EventType.INCARNATION, "a", "a1");
    addEvent(0, EventType.INCARNATION, "b", "b1");
    addEvent(1, EventType.SHARDS, "a", "s0 s1");
    addEvent(2_000, EventType.SHARDS, "a", "s00 s01 s1");
    addEvent(3_000, EventType.SHARDS, "a", "s00");
    addEvent(3_001, EventType.SHARDS, "b", "s01 s1");
    addEvent(4_000, EventType.SHARDS, "a", "s00 s01");
    addEvent(5_000, EventType.STARTED, "a", "");
    addEvent(6_000, EventType.INCARNATION, "a", "a2");
    addEvent(7_000, EventType.SHARDS, "a", "s1");
    addEvent(8_000, EventType.INCARNATION, "b", "b2");
    addEvent(9_000, EventType.SHARDS, "a", "");
    addEvent(9_001, EventType.SHARDS, "b", "s1");
    addEvent(10_000, EventType.KILLED, "b", "");
    addEvent(11_000, EventType.SHARDS, "a", "s1");
    StepReport.Nodes nodes =
        new RunStatistics(new EventLog(events)).summarizeSteps().getFirst().nodes();
    assertThat(nodes.movesPerCell()).isEqualTo(0.75 + 0.25 + 3 * 0.5);
    assertThat(nodes.forcedReturnCount()).isEqualTo(1);
    assertThat(nodes.returnedShardCount()).isEqualTo(1);
    assertThat(nodes.unexpectedIncarnationCount()).isEqualTo(1);
  }

  @Test
  void attributesTailToYoungOwner() {
    addEvent(0, EventType.READY, "a", "");
    addEvent(0, EventType.READY, "b", "");
    addEvent(20_000, EventType.UNREADY, "b", "");
    addEvent(29_000, EventType.INCARNATION, "b", "b2");
    addEvent(29_500, EventType.READY, "b", "");
    var statistics = new RunStatistics(new EventLog(events));
    statistics.addCell(Collections.nCopies(95, createWrite(30_000, createSuccess(30_050, "a", 1))));
    statistics.addCell(Collections.nCopies(5, createWrite(30_000, createSuccess(30_500, "b", 1))));
    StepReport.Requests requests = statistics.summarizeSteps().getFirst().requests();
    assertThat(requests.writeTail().get("owner age"))
        .extracting("name", "requestPercent", "p99TailPercent")
        .containsExactly(tuple("0-2 s", 5.0, 100.0), tuple("15-60 s", 95.0, 0.0));
    assertThat(requests.slowest().getFirst().ownerAgeSeconds()).isEqualTo(1);
  }

  @Test
  void mergesPartitionsWithDifferentClocksIntoTheUnpartitionedReport(@TempDir Path directory)
      throws IOException {
    Report expected =
        RunSummary.writeMergedReport(
            List.of(writeSummary(directory, new Partition(0, 1), List.of())), directory);
    Path first = writeSummary(directory, new Partition(0, 2), List.of());
    Path second = writeSummary(directory, new Partition(1, 2), List.of());
    assertThat(expected.steps().getFirst().requests().writes().p99Ms())
        .isCloseTo(990, withinPercentage(0.1));
    assertThat(expected.steps().getFirst().requests().networkProbe().p99Ms()).isEqualTo(0.99);
    assertThat(expected.timeSeries()).hasSize(10);
    assertThat(expected.faults().getFirst().writes().count()).isEqualTo(1_000);
    assertThat(RunSummary.writeMergedReport(List.of(second, first), directory)).isEqualTo(expected);
  }

  @Test
  void needsEveryPartitionForTheVerdict(@TempDir Path directory) throws IOException {
    var violation = new CheckResult.Violation(2, Rule.READ_ORDER, "cart/c1", "stale");
    Path first = writeSummary(directory, new Partition(0, 2), List.of());
    Path second = writeSummary(directory, new Partition(1, 2), List.of(violation));
    assertThat(RunSummary.writeMergedReport(List.of(first, second), directory).isSuccessful())
        .isFalse();
    assertThat(RunSummary.writeMergedReport(List.of(first), directory).failure())
        .contains("only 1 of 2 partitions");
    assertThatThrownBy(() -> RunSummary.writeMergedReport(List.of(first, first), directory))
        .hasMessageContaining("both hold partition 0");
  }

  /** Summarizes a partition's share of 1,000 writes that take 1 to 1,000 ms. */
  private Path writeSummary(
      Path parent, Partition partition, List<CheckResult.Violation> violations) throws IOException {
    long originMs = 500 + 7_300L * partition.index();
    events.clear();
    addEvent(originMs, EventType.PARTITIONS_STARTED, "", "");
    addEvent(originMs, EventType.STEP_STARTED, "", "step");
    addEvent(originMs + 3_000, EventType.FAULT_STARTED, "node1", "pause");
    addEvent(originMs + 20_000, EventType.STEP_ENDED, "", "step");
    var statistics = new RunStatistics(new EventLog(events));
    for (int index = partition.index(); index < 1_000; index += partition.count()) {
      long scheduledMs = originMs + 10L * index;
      statistics.addProbeSample(new NetworkProbe.Sample(1_000 * scheduledMs, index + 1));
      statistics.addCell(
          List.of(
              createWrite(
                  scheduledMs, createSuccess(scheduledMs + index + 1, "node" + index % 3, 1))));
    }
    int operationCount = 1_000 / partition.count();
    var check = new CheckResult(operationCount, operationCount, List.of(), violations, List.of());
    Path directory = Files.createTempDirectory(parent, "partition");
    new RunSummary(
            Workload.getPreset("tenth"),
            1,
            partition,
            Instant.EPOCH,
            null,
            check,
            new EventLog(events),
            statistics.getMeasurements())
        .writeFile(directory);
    return directory;
  }

  private void addEvent(long timeMs, EventType type, String node, String detail) {
    events.add(new Event(timeMs * 1_000, type, node, detail, Map.of()));
  }

  private static Operation createWrite(long scheduledMs, AttemptRecord... attempts) {
    return new Operation(
        "cart/c1",
        "addItem",
        "key",
        Json.createObject(),
        Operation.Origin.LOAD,
        scheduledMs * 1_000,
        List.of(attempts));
  }

  private static AttemptRecord createSuccess(long timeMs, String owner, long generation) {
    return new AttemptRecord(
        "entry",
        timeMs * 1_000,
        timeMs * 1_000,
        200,
        null,
        null,
        new Reply(1, generation, owner, false, false, false, null));
  }
}
