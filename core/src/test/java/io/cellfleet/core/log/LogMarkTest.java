package io.cellfleet.core.log;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogMarkTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final NavigableMap<String, ByteString> segments =
      environment.store.objects.subMap("logs/", true, "logs0", false);
  private final NavigableMap<String, ByteString> marks =
      environment.store.objects.subMap("marks/", true, "marks0", false);

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recoversOrReportsDeletionOfNewestSegments(int nodeCount) {
    List<TestNode> nodes = startNodes(nodeCount);
    Set<String> earlierKeys = Set.copyOf(segments.keySet());
    writeAndCrash(nodes);

    segments.keySet().retainAll(earlierKeys);

    assertWriteRecoveredOrDamageReported();
  }

  @Test
  void recoversDeletedSegmentFromMark() {
    List<TestNode> nodes = startNodes(1);
    Set<String> earlierKeys = Set.copyOf(segments.keySet());
    // The marks start before any segment is confirmed, and no later one is stored.
    nodes.getFirst().delayStoreRequests(Duration.ofMillis(100), LogMarkTest::isSegmentWrite);
    writeAndCrash(nodes);

    segments.keySet().retainAll(earlierKeys);

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recoversDeletedSegmentsThatMarkNamesFromEarlierMarks(int nodeCount) {
    deleteSegmentsOfWrites(nodeCount, 1);

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void reportsDeletionOfSegmentsWhoseMarksAreOverwritten(int nodeCount) {
    deleteSegmentsOfWrites(nodeCount, 60);

    assertDamageReported("logs/");
  }

  private void deleteSegmentsOfWrites(int nodeCount, int writeCount) {
    List<TestNode> nodes = startNodes(nodeCount);
    Set<String> earlierKeys = Set.copyOf(segments.keySet());
    for (TestNode node : nodes) {
      node.delayStoreRequests(
          Duration.ofHours(1),
          request ->
              request instanceof StoreRequest.Create create && create.key().startsWith("records/"));
    }
    for (int index = 0; index < writeCount; index++) {
      assertThat(nodes.getFirst().sendRequest(buildCommand("id")).hasReply()).isTrue();
    }
    environment.loop.runFor(Duration.ofMillis(200));
    nodes.forEach(TestNode::kill);
    fleet.runSeconds(1);
    segments.keySet().retainAll(earlierKeys);
  }

  @Test
  void recoversIfAllMarksArePutBack() {
    List<TestNode> nodes = startNodes(3);
    Map<String, ByteString> earlierMarks = Map.copyOf(marks);
    writeAndCrash(nodes);

    marks.putAll(earlierMarks);

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void acknowledgesNothingBeforeItsSegment() {
    TestNode owner = startNodes(1).getFirst();
    owner.delayStoreRequests(Duration.ofHours(1), LogMarkTest::isSegmentWrite);

    var response = owner.node.handleClientRequest(buildCommand("id").build());
    fleet.runSeconds(1);

    assertThat(response).isNotDone();
  }

  @Test
  void erasesBatchesFromMarksOfQuietLog() {
    TestNode owner = startNodes(1).getFirst();
    owner.delayStoreRequests(Duration.ofMillis(100), LogMarkTest::isSegmentWrite);
    assertThat(owner.sendRequest(buildCommand("erased-id")).hasReply()).isTrue();
    assertThat(marks.values()).anyMatch(mark -> mark.toStringUtf8().contains("erased-id"));

    fleet.runSeconds(60);

    assertThat(marks.values()).noneMatch(mark -> mark.toStringUtf8().contains("erased-id"));
  }

  private static boolean isSegmentWrite(StoreRequest request) {
    return request instanceof StoreRequest.Create create && create.key().startsWith("logs/");
  }

  private void assertWriteRecoveredOrDamageReported() {
    assertThat(queryNewNode())
        .satisfiesAnyOf(
            response -> assertThat(response.getReply().getVersion()).isEqualTo(1),
            response -> assertReportsDamage(response, "logs/"));
  }

  @Test
  void reportsDeletionOfSegmentsTogetherWithMarks() {
    writeAndCrash(startNodes(3));

    segments.clear();
    marks.clear();

    assertDamageReported("marks/");
  }

  @Test
  void acknowledgesNothingBeforeItsMarkAndRecoversWithoutIt() {
    TestNode owner = startNodes(1).getFirst();
    owner.delayStoreRequests(
        Duration.ofHours(1),
        request ->
            request instanceof StoreRequest.Replace replace && replace.key().startsWith("marks/"));

    var response = owner.node.handleClientRequest(buildCommand("id").build());
    fleet.runSeconds(1);

    assertThat(response).isNotDone();
    owner.kill();
    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void runningWriterReplacesDeletedMarks() {
    TestNode owner = startNodes(1).getFirst();
    marks.clear();

    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();

    fleet.runSeconds(2);
    owner.kill();
    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void boundsVersionsOfEachMarkAndStillCoversDeletion() {
    List<TestNode> nodes = startNodes(1);
    Multiset<String> writtenKeys = HashMultiset.create();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Replace replace
              && replace.key().startsWith("marks/")) {
            writtenKeys.add(replace.key());
          }
          return environment.store.applyRequest(request);
        };
    for (int index = 0; index < 50_000; index++) {
      assertThat(nodes.getFirst().sendRequest(buildCommand("other")).hasReply()).isTrue();
    }
    fleet.runSeconds(30);

    assertThat(writtenKeys.entrySet()).allMatch(entry -> entry.getCount() < 1_000);
    // One set of the shared log, and one of the node's own log.
    assertThat(marks.size()).isLessThanOrEqualTo(48 + 8);
    Set<String> earlierKeys = Set.copyOf(segments.keySet());
    writeAndCrash(nodes);
    segments.keySet().retainAll(earlierKeys);
    assertWriteRecoveredOrDamageReported();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsEndOfLongLogByItsMarks(boolean isTailDeleted) {
    TestNode owner = startNodes(1).getFirst();
    owner.delayStoreRequests(
        Duration.ofHours(1),
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("records/"));
    for (int index = 0; index < 4_000; index++) {
      environment.scope.spawn(owner.node.handleClientRequest(buildCommand("cell" + index).build()));
      environment.loop.runFor(Duration.ofMillis(2));
    }
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    owner.kill();
    fleet.runSeconds(1);
    // With 100 keys per page, this key is beyond the first four pages and before the last.
    String middleKey = Iterables.get(segments.keySet(), 600);
    assertThat(segments.tailMap(middleKey)).hasSizeGreaterThan(200);
    if (isTailDeleted) {
      segments.tailMap(middleKey).clear();
      assertDamageReported("logs/");
      return;
    }
    Set<String> listedKeys = new HashSet<>();
    environment.store.handler =
        request -> {
          StoreResult result = environment.store.applyRequest(request);
          // The cleanup after the recovery lists the whole log.
          if (result instanceof StoreResult.Listed page && !isRecovered(middleKey)) {
            listedKeys.addAll(page.keys());
          }
          return result;
        };

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
    assertThat(listedKeys).isNotEmpty().doesNotContain(middleKey);
  }

  private boolean isRecovered(String segmentKey) {
    String key = LeaseStore.getKey(segmentKey.split("[/-]", -1)[1]);
    return LeaseStore.hasFinalRecords(
        Frames.decode(key, environment.store.objects.get(key), Lease.parser()));
  }

  @Test
  void deletesMarksOfEndedWriter() {
    List<TestNode> nodes = startNodes(1);
    String incarnation = nodes.getFirst().getIncarnation();
    writeAndCrash(nodes);
    assertThat(marks.keySet()).anyMatch(key -> key.contains(incarnation));

    assertThat(queryNewNode().getReply().getVersion()).isEqualTo(1);
    fleet.runSeconds(120);

    assertThat(marks.keySet()).noneMatch(key -> key.contains(incarnation));
  }

  private List<TestNode> startNodes(int count) {
    List<TestNode> nodes =
        IntStream.range(0, count).mapToObj(index -> fleet.startNode("node" + index)).toList();
    fleet.runSeconds(60);
    return nodes;
  }

  private void writeAndCrash(List<TestNode> nodes) {
    assertThat(nodes.getFirst().sendRequest(buildCommand("id")).hasReply()).isTrue();
    nodes.forEach(TestNode::kill);
    fleet.runSeconds(1);
  }

  private CellResponse queryNewNode() {
    TestNode reader = fleet.startNode("reader");
    fleet.runSeconds(15);
    return reader.sendRequest(buildQuery("id"));
  }

  private void assertDamageReported(String keyPrefix) {
    assertReportsDamage(queryNewNode(), keyPrefix);
  }

  private static void assertReportsDamage(CellResponse response, String keyPrefix) {
    assertThat(response.getError().getKind()).as("%s", response).isEqualTo(ErrorKind.DATA_CORRUPT);
    assertThat(response.getError().toString()).contains("key=" + keyPrefix);
  }
}
