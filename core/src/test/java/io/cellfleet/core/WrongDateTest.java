package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The members' wall clocks outvote a wrong {@code Date}, and one wrong wall clock changes nothing.
 */
class WrongDateTest {
  private static final List<String> CELL_IDS =
      IntStream.range(0, 40).mapToObj(index -> "cart" + index).toList();
  private static final long ALARM_DELAY_SECONDS = 300;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  /** The true times at which alarms have fired. */
  private final List<Long> alarmTimesSeconds = new ArrayList<>();

  WrongDateTest() {
    fleet.cellMethod = this::runMethod;
  }

  @ParameterizedTest
  @ValueSource(longs = {600, -600})
  void nodeThatStartsWithWrongDateTakesNoShardUntilItIsCorrected(long offsetSeconds) {
    TestNode entry = startNodes(2).getFirst();
    long dueSeconds = setAlarms(entry);
    TestNode joining = createNode("joining", offsetSeconds, /* wallOffsetSeconds= */ 0).start();

    for (int second = 0; second < 120; second++) {
      assertThat(joining.node.getReport().state()).isEqualTo("wrong_date");
      assertThat(joining.node.getReport().ownedShards()).isEmpty();
      fleet.runSeconds(1);
    }
    joining.dateOffsetSeconds = 0;

    assertAlarmsFireAt(dueSeconds);
    assertThat(joining.node.isReady()).isTrue();
    assertThat(joining.node.getReport().ownedShards()).isNotEmpty();
  }

  /** A gateway on the node's own machine has the same error as its wall clock. */
  @ParameterizedTest
  @CsvSource({"600, 0", "600, 600", "-600, 0", "-600, -600"})
  void ownerWhoseDateBecomesWrongGivesItsShardsAway(long offsetSeconds, long wallOffsetSeconds) {
    List<TestNode> nodes = startNodes(3);
    TestNode entry = nodes.getFirst();
    TestNode owner = nodes.getLast();
    long dueSeconds = setAlarms(entry);
    checkState(!owner.node.getReport().ownedShards().isEmpty());

    owner.dateOffsetSeconds = offsetSeconds;
    owner.wallOffsetSeconds = wallOffsetSeconds;
    fleet.runSeconds(6);
    while (!owner.node.getReport().ownedShards().isEmpty()) {
      assertThat(getTrueSeconds()).isLessThan(dueSeconds - 240);
      fleet.runSeconds(1);
    }

    assertThat(CELL_IDS).allMatch(id -> readTime(entry, id).hasReply());
    assertAlarmsFireAt(dueSeconds);
  }

  @Test
  void servesEveryCommandWhileDateThatWasAheadForMinutesIsCorrected() {
    TestNode entry = startNodes(2).getFirst();
    TestNode corrected = createNode("corrected", 600, /* wallOffsetSeconds= */ 0).start();
    fleet.runSeconds(900);

    corrected.dateOffsetSeconds = 0;

    for (int round = 0; round < 60; round++) {
      // New cells, because balancing prefers the shards that have none.
      String suffix = "-" + round;
      assertThat(CELL_IDS).allMatch(id -> entry.sendRequest(buildCommand(id + suffix)).hasReply());
      fleet.runSeconds(1);
    }
    assertThat(corrected.node.getReport().ownedShards()).isNotEmpty();
  }

  @Test
  void wrongDateStaysDisputedWhilePeerRestarts() {
    List<TestNode> nodes = startNodes(2);
    long dueSeconds = setAlarms(nodes.getFirst());
    TestNode wrong = createNode("wrong", 600, 600).start();

    nodes.getLast().stop();

    assertAlarmsFireAt(dueSeconds);
    assertThat(wrong.node.isReady()).isFalse();
  }

  @Test
  void firesAlarmsOnTimeAndServesOtherMethodsIfStoreDateStaysAheadForAllNodes() {
    List<TestNode> nodes = startNodes(3);
    TestNode entry = nodes.getFirst();
    long dueSeconds = setAlarms(entry);

    environment.store.dateOffsetSeconds = 7_200;
    for (int second = 0; second < 120; second++) {
      assertThat(nodes).allMatch(node -> node.node.isReady());
      fleet.runSeconds(1);
    }

    assertThat(CELL_IDS).allMatch(id -> entry.sendRequest(buildCommand(id)).hasReply());
    assertThat(readTime(entry, "cart0").getError().getCode()).isEqualTo("time_unavailable");
    assertAlarmsFireAt(dueSeconds);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "1, 20", "1, 7200", "2, 4", "2, 20", "2, 7200"})
  void firesAlarmsOnTimeIfStoreDateOfSmallFleetStaysAhead(int nodeCount, long offsetSeconds) {
    long dueSeconds = setAlarms(startNodes(nodeCount).getFirst());

    environment.store.dateOffsetSeconds = offsetSeconds;

    assertAlarmsFireAt(dueSeconds);
  }

  @Test
  void firesAlarmsOnTimeIfSingleNodeStartsWithDateAhead() {
    TestNode first = startNodes(1).getFirst();
    long dueSeconds = setAlarms(first);
    first.stop();

    TestNode second = createNode("second", 600, /* wallOffsetSeconds= */ 0).start();

    assertThat(readTime(second, "cart0").getError().getCode()).isEqualTo("time_unavailable");
    assertAlarmsFireAt(dueSeconds);
  }

  @Test
  void firesAlarmsOnTimeIfStoreDateJumpsWithWallClockOfOneOfTwoNodes() {
    List<TestNode> nodes = startNodes(2);
    long dueSeconds = setAlarms(nodes.getFirst());

    nodes.getLast().wallOffsetSeconds = 600;
    environment.store.dateOffsetSeconds = 600;

    assertAlarmsFireAt(dueSeconds);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600, -3_600})
  void secondNodeServesIfItStartsWithWrongWallClock(long wallOffsetSeconds) {
    TestNode entry = startNodes(1).getFirst();
    TestNode joining = createNode("joining", 0, wallOffsetSeconds).start();
    fleet.runSeconds(60);

    assertThat(joining.node.getReport().ownedShards()).isNotEmpty();
    assertAlarmsFireAt(setAlarms(entry));
  }

  @ParameterizedTest
  @CsvSource({"-30, 60", "30, 60", "-30, -60"})
  void disputeOfPairThatHasNeverAgreedEndsWhenDateReturns(
      long wallOffsetSeconds, long dateOffsetSeconds) {
    List<TestNode> nodes =
        List.of(createNode("wrong", 0, wallOffsetSeconds).start(), fleet.startNode("correct"));
    fleet.runSeconds(60);

    environment.store.dateOffsetSeconds = dateOffsetSeconds;
    fleet.runSeconds(3);
    environment.store.dateOffsetSeconds = 0;
    fleet.runSeconds(30);

    assertThat(nodes).noneMatch(WrongDateTest::isDisputed).allMatch(node -> node.node.isReady());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void toleratesStepOfWallClockBesidePeersThatReportNone(int peerCount) {
    startNodes(peerCount);
    TestNode stepped = createNode("stepped", 0, 0);
    stepped.transport =
        (target, request) ->
            fleet.deliverCall(target, request).thenApply(WrongDateTest::clearWallClock);
    stepped.start();
    fleet.runSeconds(60);

    stepped.wallOffsetSeconds = -30;
    fleet.runSeconds(30);

    assertThat(isDisputed(stepped)).isFalse();
    assertThat(CELL_IDS).allMatch(id -> readTime(stepped, id).hasReply());
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "1, 80", "2, 4", "3, 4", "3, 80"})
  void firesAlarmsOnTimeIfStoreDateAndAllWallClocksStepAheadAndReturn(
      int nodeCount, long durationSeconds) {
    List<TestNode> nodes = startNodes(nodeCount);
    long dueSeconds = setAlarms(nodes.getFirst());

    shiftAllClocks(nodes, 3_600);
    fleet.runSeconds(durationSeconds);
    shiftAllClocks(nodes, 0);

    assertAlarmsFireAt(dueSeconds);
  }

  /** The step may be a correction, or the end of a suspension. */
  @Test
  void servesTimeAtOnceAndFiresAlarmsLaterAfterLastingStepOfAllClocks() {
    List<TestNode> nodes = startNodes(1);
    setAlarms(nodes.getFirst());

    shiftAllClocks(nodes, 3_600);
    fleet.runSeconds(10);
    assertThat(CELL_IDS).allMatch(id -> readTime(nodes.getFirst(), id).hasReply());

    fleet.runSeconds(110);
    assertThat(alarmTimesSeconds).hasSameSizeAs(CELL_IDS);
  }

  @Test
  @ExpectedToFail(
      value = "KI-85: Cells get the time of a step back that all wall clocks confirm",
      withExceptions = AssertionError.class)
  void firesNoAlarmEarlyThatWasSetWhileAllClocksWereBehind() {
    List<TestNode> nodes = startNodes(1);
    shiftAllClocks(nodes, -3_600);
    fleet.runSeconds(3);
    // A refusal of the time would be correct too.
    CELL_IDS.forEach(id -> nodes.getFirst().sendRequest(buildCommand(id).setMethod("setAlarm")));

    shiftAllClocks(nodes, 0);
    fleet.runSeconds(ALARM_DELAY_SECONDS / 2);

    assertThat(alarmTimesSeconds).isEmpty();
  }

  @Test
  void keepsIdempotencyKeysWhileStoreDateIsDaysAheadForAllNodes() {
    TestNode entry = startNodes(3).getFirst();
    // That many keys get a file of their own.
    List<CellRequest.Builder> commands =
        IntStream.range(0, 1_100)
            .mapToObj(index -> buildCommand("cart0").setIdempotencyKey("key" + index))
            .toList();
    environment.loop.awaitResult(
        Futures.mapAll(commands, command -> entry.node.handleClientRequest(command.build())));
    fleet.runSeconds(60);
    List<String> files = List.copyOf(environment.store.objects.subMap("keys/", "keys0").keySet());
    checkState(!files.isEmpty());

    environment.store.dateOffsetSeconds = Duration.ofDays(3).toSeconds();
    fleet.runSeconds(600);

    assertThat(environment.store.objects.keySet()).containsAll(files);
    assertThat(entry.sendRequest(commands.getFirst()).getError().getKind())
        .isEqualTo(ErrorKind.OUTCOME_EXPIRED);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 3600",
    "1, -3600",
    "2, 3600",
    "2, -3600",
    "3, 3600",
    "3, -3600",
    "4, 3600",
    "4, -3600"
  })
  void servesBesideOneWrongWallClock(int nodeCount, long wallOffsetSeconds) {
    List<TestNode> nodes = startNodes(nodeCount);

    nodes.getLast().wallOffsetSeconds = wallOffsetSeconds;
    fleet.runSeconds(2);

    assertAlarmsFireAt(setAlarms(nodes.getFirst()));
    assertThat(nodes).allMatch(node -> node.node.isReady());
  }

  @Test
  void servesBesideWrongWallClockWhileStatusesOfOtherPeerAreMissing() {
    List<TestNode> nodes = startNodes(3);
    TestNode entry = nodes.getFirst();
    nodes.get(1).wallOffsetSeconds = -3_600;
    String silentIncarnation = nodes.getLast().getIncarnation();
    entry.transport =
        (target, request) ->
            request.hasStatus() && target.incarnation().equals(silentIncarnation)
                ? new CompletableFuture<>()
                : fleet.deliverCall(target, request);
    fleet.runSeconds(60);

    assertThat(entry.node.getReport().gauges()).containsEntry("date_disputed", 0L);
  }

  @Test
  void disputesNoDateBesideMinorityOfWrongWallClocksInLargeFleet() {
    List<TestNode> nodes = startNodesTogether(15);

    nodes.subList(0, 6).forEach(node -> node.wallOffsetSeconds = -3_600);

    for (int second = 0; second < 60; second++) {
      fleet.runSeconds(1);
      assertThat(nodes).noneMatch(WrongDateTest::isDisputed);
    }
  }

  /** The nodes of one machine share its wall clock and its gateway. */
  @Test
  void firesNoAlarmEarlyBesideMinorityWithWrongDateAndWallClockInLargeFleet() {
    List<TestNode> nodes = startNodesTogether(15);
    setAlarms(nodes.getLast());

    nodes.subList(0, 6).forEach(node -> shiftClocks(node, 600));
    fleet.runSeconds(60);

    assertThat(alarmTimesSeconds).isEmpty();
    assertThat(nodes.subList(0, 6)).allMatch(node -> node.node.getReport().ownedShards().isEmpty());
  }

  @Test
  void wrongDatesOfTwoAmongFiveNodesStayDisputedAfterPeerCrashes() {
    List<TestNode> nodes = startNodes(5);
    long dueSeconds = setAlarms(nodes.get(2));
    nodes.subList(0, 2).forEach(node -> shiftClocks(node, 600));
    fleet.runSeconds(3);

    nodes.getLast().kill();

    assertAlarmsFireAt(dueSeconds);
    assertThat(nodes.subList(0, 2)).noneMatch(node -> node.node.isReady());
  }

  /** Two of four wall clocks confirm the second node's {@code Date}, so the vote is tied. */
  @Test
  void joiningNodeTakesNoShardIfHalfOfWallClocksConfirmItsWrongDate() {
    startNodes(2);
    String wrongIncarnation = createNode("first", 600, 600).start().getIncarnation();
    TestNode joining = createNode("second", 600, 600);
    // The wrong peer answers first, so two of the first three wall clocks are wrong.
    joining.transport =
        (target, request) ->
            request.hasStatus() && !target.incarnation().equals(wrongIncarnation)
                ? environment
                    .scope
                    .sleep(Duration.ofMillis(20))
                    .thenCompose(_ -> fleet.deliverCall(target, request))
                : fleet.deliverCall(target, request);

    joining.startFor(Duration.ofSeconds(30));

    assertThat(joining.node.getReport().ownedShards()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {600, -600})
  void earlierMajorityDecidesIfHalfOfNodesGetWrongDateAndWallClock(long offsetSeconds) {
    List<TestNode> nodes = startNodes(4);
    long dueSeconds = setAlarms(nodes.getLast());

    nodes.subList(0, 2).forEach(node -> shiftClocks(node, offsetSeconds));

    assertAlarmsFireAt(dueSeconds);
    assertThat(nodes.subList(0, 2)).noneMatch(node -> node.node.isReady());
    assertThat(nodes.subList(2, 4)).noneMatch(WrongDateTest::isDisputed);
  }

  /** The periodic statuses would take over 5 s to replace half of a node's samples. */
  @Test
  void largeFleetStaysReadyIfDateJumpsForAllNodes() {
    List<TestNode> nodes = startNodesTogether(60);

    environment.store.dateOffsetSeconds = 600;

    for (int second = 0; second < 12; second++) {
      fleet.runSeconds(1);
      assertThat(nodes).allMatch(node -> node.node.isReady());
    }
  }

  private static boolean isDisputed(TestNode node) {
    return node.node.getReport().gauges().getOrDefault("date_disputed", 0L) > 0;
  }

  private static void shiftClocks(TestNode node, long offsetSeconds) {
    node.dateOffsetSeconds = offsetSeconds;
    node.wallOffsetSeconds = offsetSeconds;
  }

  private void shiftAllClocks(List<TestNode> nodes, long offsetSeconds) {
    environment.store.dateOffsetSeconds = offsetSeconds;
    nodes.forEach(node -> node.wallOffsetSeconds = offsetSeconds);
  }

  /** Returns {@code result} as a node of release 0.3.0 sends it. */
  private static PeerResult clearWallClock(PeerResult result) {
    if (!(result instanceof PeerResult.Answered(ByteString bytes))) {
      return result;
    }
    try {
      PeerResponse.Builder response = PeerResponse.newBuilder().mergeFrom(bytes);
      if (response.hasStatus()) {
        response.getStatusBuilder().clearWallMillis();
      }
      return new PeerResult.Answered(response.build().toByteString());
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(malformed);
    }
  }

  private List<TestNode> startNodesTogether(int count) {
    List<TestNode> nodes =
        IntStream.range(0, count)
            .mapToObj(index -> createNode("node" + index, 0, 0).startFor(Duration.ofMillis(100)))
            .toList();
    fleet.runSeconds(30);
    return nodes;
  }

  private TestNode createNode(String nodeId, long dateOffsetSeconds, long wallOffsetSeconds) {
    TestNode node = fleet.createNode(nodeId, 1L << 30);
    node.dateOffsetSeconds = dateOffsetSeconds;
    node.wallOffsetSeconds = wallOffsetSeconds;
    return node;
  }

  private List<TestNode> startNodes(int count) {
    List<TestNode> nodes =
        IntStream.range(0, count).mapToObj(index -> fleet.startNode("node" + index)).toList();
    fleet.runSeconds(120);
    return nodes;
  }

  /** Returns the true time before which no alarm is due. */
  private long setAlarms(TestNode entry) {
    long dueSeconds = getTrueSeconds() + ALARM_DELAY_SECONDS;
    assertThat(CELL_IDS)
        .allMatch(id -> entry.sendRequest(buildCommand(id).setMethod("setAlarm")).hasReply());
    return dueSeconds;
  }

  private void assertAlarmsFireAt(long dueSeconds) {
    fleet.runSeconds(dueSeconds + 30 - getTrueSeconds());
    assertThat(alarmTimesSeconds)
        .hasSameSizeAs(CELL_IDS)
        .allMatch(seconds -> seconds >= dueSeconds);
  }

  private static CellResponse readTime(TestNode entry, String id) {
    return entry.sendRequest(buildQuery(id).setMethod("readTime"));
  }

  private long getTrueSeconds() {
    return environment.store.getDateSeconds() - environment.store.dateOffsetSeconds;
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.hasAlarmName()) {
      alarmTimesSeconds.add(getTrueSeconds());
    } else if (request.getDateUnconfirmed() && !request.getMethod().equals("method")) {
      return TestEnvironment.TIME_UNAVAILABLE;
    } else if (request.getMethod().equals("setAlarm")) {
      long dueSeconds = request.getDateSeconds() + ALARM_DELAY_SECONDS;
      Alarms.setAlarm(
          transaction, Alarm.newBuilder().setName("expiry").setDateSeconds(dueSeconds).build());
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }
}
