package io.cellfleet.core.storage.bucket;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionMarksTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final NavigableMap<String, ByteString> objects = environment.store.objects;
  private final SortedMap<String, ByteString> records = objects.subMap("shards/", "shards0");
  private final SortedMap<String, ByteString> marks = objects.subMap("versions/", "versions0");

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void reportsRecordFromBeforeReleaseUntilLatestIsRestored() {
    TestNode owner = startNode("owner");
    Map<String, ByteString> earlierRecords = Map.copyOf(records);
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    owner.stop();
    Map<String, ByteString> latestRecords = Map.copyOf(records);

    putObjects(earlierRecords);

    TestNode reader = startNode("reader");
    assertEarlierVersion(reader.sendRequest(buildQuery("id")), "shards/");
    putObjects(latestRecords);
    fleet.runSeconds(30);
    assertThat(reader.sendRequest(buildQuery("id")).getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void reportsRecordFromBeforeCheckpointOfRunningOwner() {
    TestNode owner = startNode("owner");
    Map<String, ByteString> earlierRecords = Map.copyOf(records);
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(60);

    putObjects(earlierRecords);
    assertThat(owner.sendRequest(buildCommand("id")).getReply().getVersion()).isEqualTo(2);
    fleet.runSeconds(60);

    assertEarlierVersion(owner.sendRequest(buildQuery("id")), "shards/");
  }

  @Test
  void reportsLeaseFromBeforeRollUpUntilLatestIsRestored() {
    TestNode entry = startNode("entry");
    TestNode owner = startNode("owner");
    fleet.runSeconds(120);
    // The owner's records must go through a log that another node writes and truncates.
    startNode("other");
    String id = fleet.findCellOwnedBy("owner", entry);
    String key = LeaseStore.getKey(owner.getIncarnation());
    ByteString earlierLease = objects.get(key);
    assertThat(entry.sendRequest(buildCommand(id)).hasReply()).isTrue();
    fleet.runSeconds(8);
    owner.kill();
    ByteString latestLease = objects.get(key);

    environment.store.putObject(key, earlierLease);
    fleet.runSeconds(15);

    assertEarlierVersion(entry.sendRequest(buildQuery(id)), key);
    environment.store.putObject(key, latestLease);
    fleet.runSeconds(30);
    assertThat(entry.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void reportsLeaseFromBeforeChangeOfLogs() {
    TestNode owner = startNode("owner");
    String key = LeaseStore.getKey(owner.getIncarnation());
    ByteString earlierLease = objects.get(key);
    startNode("first");
    startNode("second");
    fleet.runSeconds(120);
    assertThat(decodeLease(key).getLogsList())
        .isNotEqualTo(Frames.decode(key, earlierLease, Lease.parser()).getLogsList());
    String id = fleet.findCellOwnedBy("owner", owner);
    assertThat(owner.sendRequest(buildCommand(id)).hasReply()).isTrue();
    owner.kill();

    environment.store.putObject(key, earlierLease);

    assertEarlierVersion(startNode("reader").sendRequest(buildQuery(id)), key);
  }

  @Test
  void recoversClientsOfWriterWhoseLeaseLacksItsSharedLog() {
    List<TestNode> nodes = Stream.of("first", "second", "third").map(this::startNode).toList();
    fleet.runSeconds(120);
    TestNode client =
        nodes.stream()
            .filter(node -> findSharedLogOfPeer(node).isPresent())
            .findFirst()
            .orElseThrow();
    String writerKey = LeaseStore.getKey(findSharedLogOfPeer(client).orElseThrow().getWriter());
    String id =
        fleet.findCellOwnedBy(
            decodeLease(LeaseStore.getKey(client.getIncarnation())).getNodeId(), client);
    assertThat(client.sendRequest(buildCommand(id)).hasReply()).isTrue();
    nodes.forEach(TestNode::kill);
    fleet.runSeconds(1);

    Lease lease = decodeLease(writerKey);
    environment.store.putObject(
        writerKey,
        Frames.encode(
            writerKey,
            lease.toBuilder().clearWrittenLogs().addWrittenLogs(lease.getWrittenLogs(0)).build()));

    assertThat(startNode("reader").sendRequest(buildQuery(id)).getReply().getVersion())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesWithoutIntactMarksAndWritesThemAgain(boolean isDeleted) {
    TestNode owner = startNode("owner");
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    owner.stop();
    assertThat(marks).isNotEmpty();
    if (isDeleted) {
      marks.clear();
    } else {
      marks.replaceAll((_, body) -> body.substring(0, 9));
    }

    TestNode successor = startNode("successor");

    Map<String, ByteString> earlierRecords = Map.copyOf(records);
    assertThat(successor.sendRequest(buildCommand("id")).getReply().getVersion()).isEqualTo(2);
    successor.stop();
    putObjects(earlierRecords);
    assertEarlierVersion(startNode("reader").sendRequest(buildQuery("id")), "shards/");
  }

  @Test
  void keepsWriteOfCheckpointWhoseWriterCrashesBeforeItsMark() {
    TestNode owner = startNode("owner");
    Map<String, ByteString> earlierRecords = Map.copyOf(records);
    blockMarkWrites(owner, "shards/");
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(60);
    owner.kill();
    assertThat(records).isNotEqualTo(earlierRecords);

    putObjects(earlierRecords);

    assertThat(startNode("reader").sendRequest(buildQuery("id")).getReply().getVersion())
        .isEqualTo(1);
  }

  @Test
  void acknowledgesNoWriteInClaimedShardBeforeItsMark() {
    TestNode owner = startNode("owner");
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    owner.stop();
    Map<String, ByteString> earlierRecords = Map.copyOf(records);
    TestNode successor = fleet.createNode("successor", 1L << 30);
    blockMarkWrites(successor, "shards/");
    successor.startFor(Duration.ofSeconds(15));
    long acknowledgedVersion = successor.sendRequest(buildCommand("id")).hasReply() ? 2 : 1;
    successor.kill();
    assertThat(records).isNotEqualTo(earlierRecords);

    putObjects(earlierRecords);

    assertThat(startNode("reader").sendRequest(buildQuery("id")).getReply().getVersion())
        .isEqualTo(acknowledgedVersion);
  }

  @Test
  void targetWritesMarkOfHandoffWhoseSourceCrashesBeforeIt() {
    TestNode source = startNode("source");
    Map<String, ByteString> earlierRecords = new TreeMap<>();
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Replace replace
              && replace.key().startsWith("shards/")
              && isHandoff(replace, source)) {
            earlierRecords.putIfAbsent(replace.key(), records.get(replace.key()));
            blockMarkWrites(source, "shards/");
          }
          return environment.store.applyRequest(request);
        };
    TestNode target = startNode("target");
    fleet.runSeconds(60);
    String key = earlierRecords.keySet().iterator().next();
    source.kill();
    fleet.runSeconds(15);
    List<String> ids = IntStream.range(0, 200).mapToObj(index -> "cell" + index).toList();
    blockMarkWrites(target, "shards/");
    ids.forEach(
        id -> environment.scope.spawn(target.node.handleClientRequest(buildCommand(id).build())));
    fleet.runSeconds(1);
    target.kill();

    environment.store.putObject(key, earlierRecords.get(key));

    TestNode reader = startNode("reader");
    List<CellResponse> responses =
        ids.stream().map(id -> reader.sendRequest(buildQuery(id))).toList();
    assertThat(responses)
        .filteredOn(CellResponse::hasReply)
        .isNotEmpty()
        .allMatch(response -> response.getReply().getVersion() == 1);
    assertThat(responses)
        .filteredOn(CellResponse::hasError)
        .isNotEmpty()
        .allSatisfy(response -> assertEarlierVersion(response, key));
  }

  @Test
  void keepsWriteOfRollUpWhoseWriterCrashesBeforeItsMark() {
    TestNode entry = startNode("entry");
    TestNode owner = startNode("owner");
    fleet.runSeconds(120);
    startNode("other");
    String id = fleet.findCellOwnedBy("owner", entry);
    String key = LeaseStore.getKey(owner.getIncarnation());
    ByteString earlierLease = objects.get(key);
    blockMarkWrites(owner, key);
    assertThat(entry.sendRequest(buildCommand(id)).hasReply()).isTrue();
    for (int second = 0; second < 18; second++) {
      entry.sendRequest(buildQuery(id));
      fleet.runSeconds(1);
    }
    owner.kill();

    environment.store.putObject(key, earlierLease);
    fleet.runSeconds(15);

    assertFirstWriteOrEarlierVersion(entry.sendRequest(buildQuery(id)), key);
  }

  @Test
  void keepsWriteAfterChangeOfLogsWhoseWriterCrashesBeforeItsMark() {
    TestNode owner = startNode("owner");
    String key = LeaseStore.getKey(owner.getIncarnation());
    ByteString earlierLease = objects.get(key);
    blockMarkWrites(owner, key);
    startNode("first");
    startNode("second");
    fleet.runSeconds(120);
    String id = fleet.findCellOwnedBy("owner", owner);
    assertThat(owner.sendRequest(buildCommand(id)).hasReply()).isTrue();
    owner.kill();

    environment.store.putObject(key, earlierLease);

    assertFirstWriteOrEarlierVersion(startNode("reader").sendRequest(buildQuery(id)), key);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainKeepsWriteIfRecordHasBeenRewrittenWithItsVersion(boolean hasPeer) {
    TestNode owner = startNode("owner");
    if (hasPeer) {
      startNode("peer");
    }
    fleet.runSeconds(120);
    String id = fleet.findCellOwnedBy("owner", owner);
    // A new write_id changes only the ETag, as a repair does in an encrypted bucket.
    Map.copyOf(records)
        .forEach((key, body) ->
            environment.store.putObject(
                key,
                Frames.encode(
                    key,
                    Frames.decode(key, body, OwnershipRecord.parser()).toBuilder()
                        .setWriteId(1)
                        .build())));
    assertThat(owner.sendRequest(buildCommand(id)).hasReply()).isTrue();

    owner.stop();

    assertThat(startNode("reader").sendRequest(buildQuery(id)).getReply().getVersion())
        .isEqualTo(1);
  }

  @Test
  void drainsWithoutChangingMarksWhileTheyAreUnreadable() {
    TestNode owner = startNode("owner");
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    String leaseKey = LeaseStore.getKey(owner.getIncarnation());
    failMarkReads(owner);
    Map<String, ByteString> earlierMarks = Map.copyOf(marks);

    CompletableFuture<?> stopped = owner.node.stop();
    fleet.runSeconds(30);

    assertThat(stopped).isCompleted();
    assertThat(decodeLease(leaseKey).getState()).isEqualTo(LeaseState.RETIRED);
    assertThat(marks).isEqualTo(earlierMarks);
  }

  @Test
  void raisesMarkOnceItIsNoLongerUnreadable() {
    TestNode owner = startNode("owner");
    Map<String, ByteString> earlierRecords = Map.copyOf(records);
    failMarkReads(owner);
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(60);
    owner.store = environment.store;
    fleet.runSeconds(10);
    owner.kill();

    putObjects(earlierRecords);

    assertEarlierVersion(startNode("reader").sendRequest(buildQuery("id")), "shards/");
  }

  @Test
  void renewsExpiredLeaseWhileItsMarkIsUnreadable() {
    TestNode owner = startNode("owner");
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    owner.delayStoreRequests(Duration.ofSeconds(4), _ -> true);
    fleet.runSeconds(4);
    assertThat(owner.node.hasLiveLease()).isFalse();

    failMarkReads(owner);
    fleet.runSeconds(10);

    assertThat(owner.sendRequest(buildCommand("id")).getReply().getVersion()).isEqualTo(2);
  }

  @Test
  void keepsLogsThatOnlyRepairedLeaseNames() {
    TestNode owner = startNode("owner");
    String key = LeaseStore.getKey(owner.getIncarnation());
    ByteString earlierLease = objects.get(key);
    List<TestNode> peers = List.of(startNode("first"), startNode("second"));
    fleet.runSeconds(120);
    String id = fleet.findCellOwnedBy("owner", owner);
    assertThat(owner.sendRequest(buildCommand(id)).hasReply()).isTrue();
    owner.kill();
    peers.forEach(TestNode::kill);
    ByteString latestLease = objects.get(key);
    environment.store.putObject(key, earlierLease);
    TestNode reader = startNode("reader");
    fleet.runSeconds(120);

    environment.store.putObject(key, latestLease);
    fleet.runSeconds(30);

    assertThat(reader.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(1);
  }

  @Test
  void recoveredOwnerAnswersNoQueryAfterItsLeaseIsPutBack() {
    TestNode owner = startNode("owner");
    assertThat(owner.sendRequest(buildCommand("id")).hasReply()).isTrue();
    fleet.runSeconds(60);
    owner.store =
        (_, _, timeout) ->
            environment
                .scope
                .sleep(timeout)
                .thenApply(_ -> new StoreResponse(new StoreResult.Indeterminate("timeout"), 0));
    owner.transport = (_, _) -> new CompletableFuture<>();
    fleet.runSeconds(1);
    String key = LeaseStore.getKey(owner.getIncarnation());
    ByteString earlierLease = objects.get(key);
    TestNode successor = fleet.createNode("successor", 1L << 30);
    successor.transport = (_, _) -> new CompletableFuture<>();
    successor.startFor(Duration.ofSeconds(30));
    assertThat(successor.sendRequest(buildCommand("id")).getReply().getVersion()).isEqualTo(2);
    successor.kill();

    environment.store.putObject(key, earlierLease);
    owner.store = environment.store;
    fleet.runSeconds(20);

    assertThat(owner.sendRequest(buildQuery("id")).getReply().getVersion()).isEqualTo(2);
  }

  /**
   * Makes the writes of {@code node} to the marks of keys with {@code keyPrefix} wait without end.
   */
  private void blockMarkWrites(TestNode node, String keyPrefix) {
    node.delayStoreRequests(
        Duration.ofDays(1),
        request ->
            switch (request) {
              case StoreRequest.Create create -> create.key().startsWith("versions/" + keyPrefix);
              case StoreRequest.Replace replace ->
                  replace.key().startsWith("versions/" + keyPrefix);
              default -> false;
            });
  }

  private void failMarkReads(TestNode node) {
    node.store =
        (request, pool, timeout) ->
            request instanceof StoreRequest.Get(String key) && key.startsWith("versions/")
                ? environment
                    .scope
                    .sleep(Duration.ofMillis(50))
                    .thenApply(_ -> new StoreResponse(new StoreResult.Throttled(), 0))
                : environment.store.send(request, pool, timeout);
  }

  private boolean isHandoff(StoreRequest.Replace replace, TestNode source) {
    return Stream.of(objects.get(replace.key()), replace.body())
        .map(body ->
            Frames.decode(replace.key(), body, OwnershipRecord.parser())
                .getOwner()
                .equals(source.getIncarnation()))
        .toList()
        .equals(List.of(true, false));
  }

  private static void assertFirstWriteOrEarlierVersion(CellResponse response, String key) {
    if (response.hasReply()) {
      assertThat(response.getReply().getVersion()).isEqualTo(1);
    } else {
      assertEarlierVersion(response, key);
    }
  }

  private TestNode startNode(String nodeId) {
    TestNode node = fleet.startNode(nodeId);
    fleet.runSeconds(15);
    return node;
  }

  private Lease decodeLease(String key) {
    return Frames.decode(key, objects.get(key), Lease.parser());
  }

  private Optional<LogDescriptor> findSharedLogOfPeer(TestNode node) {
    return decodeLease(LeaseStore.getKey(node.getIncarnation())).getLogsList().stream()
        .filter(log -> !log.getWriter().equals(node.getIncarnation()))
        .findFirst();
  }

  private void putObjects(Map<String, ByteString> bodies) {
    bodies.forEach(environment.store::putObject);
  }

  private static void assertEarlierVersion(CellResponse response, String keyPrefix) {
    assertThat(response.getError().getKind()).as("%s", response).isEqualTo(ErrorKind.DATA_CORRUPT);
    assertThat(response.getError().getDetail()).contains("key=" + keyPrefix, "earlier version");
  }
}
