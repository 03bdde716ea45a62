package io.cellfleet.core.log;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes crash under load, and segments of their shared log are then damaged. */
class DamagedSegmentTest {
  private static final int CELL_COUNT = 40;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final NavigableMap<String, ByteString> segments =
      environment.store.objects.subMap("logs/", true, "logs0", false);
  private final NavigableMap<String, ByteString> marks =
      environment.store.objects.subMap("marks/", true, "marks0", false);
  private final Map<String, Long> acknowledgedVersions = new HashMap<>();
  private List<TestNode> nodes;
  private Set<String> earlierKeys;

  @BeforeEach
  void startNodes() {
    nodes = IntStream.range(0, 3).mapToObj(index -> fleet.startNode("node" + index)).toList();
    fleet.runSeconds(60);
    earlierKeys = Set.copyOf(segments.keySet());
    for (TestNode node : nodes) {
      // Without roll-ups, the recovery needs every segment.
      node.delayStoreRequests(
          Duration.ofHours(1),
          request ->
              request instanceof StoreRequest.Create create && create.key().startsWith("records/"));
    }
  }

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversIfEveryOtherSegmentIsDamaged(boolean isDeleted) {
    List<String> keys = writeAndCrash(1);

    for (int index = keys.size() - 2; index >= 0; index -= 2) {
      segments.compute(keys.get(index), (_, body) -> isDeleted ? null : body.substring(0, 9));
    }

    assertAllRecovered();
  }

  @Test
  void recoversCompressedBatchesAndThenDeletesDamagedLog() {
    List<String> keys = writeAndCrash(CELL_COUNT);
    assertThat(keys)
        .anyMatch(key ->
            Frames.decode(key, segments.get(key), Segment.parser()).getCompressedBatchesCount()
                > 0);

    keys.subList(20, 23).forEach(this::truncateSegment);

    assertAllRecovered();
    fleet.runSeconds(120);
    assertThat(segments).doesNotContainKeys(keys.toArray(String[]::new));
  }

  @Test
  void reportsRunOfSegmentsThatHeldAllCopiesOfBatch() {
    List<String> keys = writeAndCrash(1);
    keys.subList(20, 100).forEach(this::truncateSegment);

    assertDamageReported();

    // The repeated attempts add no seals.
    String logPrefix = keys.get(20).substring(0, keys.get(20).lastIndexOf('/'));
    Map<String, ByteString> log = segments.subMap(logPrefix + "/", logPrefix + "0");
    int objectCount = log.size();
    fleet.runSeconds(60);
    assertThat(log).hasSize(objectCount);
  }

  @Test
  void recoversLastSegmentsFromMarks() {
    writeLastCommand().forEach(this::truncateSegment);

    assertAllRecovered();
    fleet.runSeconds(120);
    assertThat(segments.values()).allMatch(body -> body.size() != 9);
  }

  @Test
  void reportsLastSegmentsIfMarksArePutBack() {
    Map<String, ByteString> earlierMarks = Map.copyOf(marks);

    writeLastCommand().forEach(this::truncateSegment);
    marks.putAll(earlierMarks);

    assertDamageReported();
  }

  private List<String> writeLastCommand() {
    recordResponse("cell0", nodes.getFirst().sendRequest(buildCommand("cell0")));
    return crashNodes();
  }

  /** Sends {@code commandsPerStep} commands every 3 ms for a second. */
  private List<String> writeAndCrash(int commandsPerStep) {
    for (int index = 0; index < 330 * commandsPerStep; index++) {
      String id = "cell" + index % CELL_COUNT;
      var _ =
          nodes
              .getFirst()
              .node
              .handleClientRequest(buildCommand(id).build())
              .thenAccept(response -> recordResponse(id, response));
      if (index % commandsPerStep == 0) {
        environment.loop.runFor(Duration.ofMillis(3));
      }
    }
    assertThat(acknowledgedVersions).hasSize(CELL_COUNT);
    return crashNodes();
  }

  private void recordResponse(String id, CellResponse response) {
    if (response.hasReply()) {
      acknowledgedVersions.merge(id, response.getReply().getVersion(), Math::max);
    }
  }

  /** Returns the keys of the new segments. */
  private List<String> crashNodes() {
    nodes.forEach(TestNode::kill);
    fleet.runSeconds(1);
    return segments.keySet().stream().filter(key -> !earlierKeys.contains(key)).toList();
  }

  private void truncateSegment(String key) {
    segments.put(key, segments.get(key).substring(0, 9));
  }

  private TestNode startReader() {
    TestNode reader = fleet.startNode("reader");
    fleet.runSeconds(30);
    return reader;
  }

  private void assertAllRecovered() {
    TestNode reader = startReader();
    assertThat(acknowledgedVersions)
        .isNotEmpty()
        .allSatisfy((id, version) ->
            assertThat(reader.sendRequest(buildQuery(id)).getReply().getVersion())
                .isGreaterThanOrEqualTo(version));
  }

  private void assertDamageReported() {
    CellResponse response = startReader().sendRequest(buildQuery("cell0"));
    assertThat(response.getError().getKind()).as("%s", response).isEqualTo(ErrorKind.DATA_CORRUPT);
    assertThat(response.getError().toString()).contains("key=logs/");
  }
}
