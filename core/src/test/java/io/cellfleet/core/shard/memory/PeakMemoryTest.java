package io.cellfleet.core.shard.memory;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.storage.layer.ShardContent;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.testing.ReadMeter;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds what a node holds beside, and in excess of, its memory limit. */
class PeakMemoryTest {
  private static final int MIB = 1 << 20;

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void endedIncarnationKeepsNoCellOnHeap() {
    List<WeakReference<StateSnapshot>> states = new ArrayList<>();
    fleet.cellMethod =
        (request, state) -> {
          states.add(new WeakReference<>(state));
          return TestFleet.writeZeros(request, state);
        };
    TestNode node = fleet.startNode("node");
    node.sendRequest(buildWrite("id", 100));
    node.sendRequest(buildQuery("id"));
    fleet.runSeconds(30);
    // A listing that is in flight must not reference the incarnation either.
    node.delayStoreRequests(
        Duration.ofSeconds(50),
        request ->
            request instanceof StoreRequest.ListKeys list && list.prefix().startsWith("layers/"));
    fleet.runSeconds(20);
    String key = LeaseStore.getKey(node.getIncarnation());
    Lease lease = Frames.decode(key, environment.store.objects.get(key), Lease.parser());
    environment.store.putObject(
        key, Frames.encode(key, lease.toBuilder().setState(LeaseState.FENCED).build()));

    fleet.runSeconds(5);
    System.gc();

    assertThat(node.getCounter("incarnations_started")).isEqualTo(2);
    assertThat(states.getLast().refersTo(null)).isTrue();
  }

  @Test
  void loadReadsOneLargeLayerAtATime() {
    var layers = new LayerStore(environment.scope, environment.createBucket(), 64 << 10);
    var cell = new CellId(1, "type", "id");
    CellState state = CellState.EMPTY;
    List<Layer> written = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      CellRequest command = buildWrite("id", 9 * MIB + index).build();
      CellChange change =
          state.createChange(
              cell,
              command,
              (ExecutionResult.Answered) TestFleet.writeZeros(command, state.data()),
              0);
      state = state.applyChange(change);
      written.add(
          environment.loop.awaitResult(
              layers.writeIndexed(
                  "layers/" + index, List.of(LogRecords.wrapChange(change)), Priority.CHECKPOINT)));
    }
    var meter = new ReadMeter(environment.store);

    List<CellChange> merged =
        environment.loop.awaitResult(
            new ShardContent(written, List.of())
                .readMerged(
                    environment.scope,
                    new LayerStore(
                        environment.scope,
                        new Bucket(
                            environment.scope, meter, environment.storeClock, new Counters()),
                        64 << 10),
                    ShardId.ROOT.getHashRange(),
                    new ExpiryHorizon(environment.scope, environment.storeClock, _ -> {}),
                    Priority.RESTORE));

    assertThat(merged).singleElement().isEqualTo(state.toChange(cell));
    assertThat(meter.getPeakBytes()).isLessThan(10 * MIB);
  }

  @Test
  void evictsOtherCellsBeforeLoadOfCellThatExceedsBuffers() {
    fleet.cellMethod =
        (request, state) -> {
          // The read makes the cell's value resident.
          var _ = state.get(request.getMethodBytes());
          return request.getMethod().equals("return")
              ? new ExecutionResult.Returned(ByteString.copyFrom(new byte[MIB]), Map.of())
              : TestFleet.writeZeros(request, state);
        };
    TestNode first = fleet.startNode("first");
    for (int index = 0; index < 48; index++) {
      assertThat(
              first
                  .sendRequest(
                      buildCommand("large").setMethod("return").setIdempotencyKey("key" + index))
                  .hasReply())
          .isTrue();
      assertThat(first.sendRequest(buildWrite("cell" + index, MIB)).hasReply()).isTrue();
    }
    first.stop();
    TestNode second = fleet.createNode("second", 56 * MIB).start();
    for (int index = 0; index < 48; index++) {
      assertThat(second.sendRequest(buildQuery("cell" + index)).hasReply()).isTrue();
    }
    assertThat(second.node.getReport().residentBytes()).isGreaterThan(40 * MIB);
    List<Long> residentBytes = new ArrayList<>();
    second.store =
        (request, pool, timeout) -> {
          if (request instanceof StoreRequest.GetRange read && read.length() > 16 * MIB) {
            residentBytes.add(second.node.getReport().residentBytes());
          }
          return environment.store.send(request, pool, timeout);
        };

    assertThat(second.sendRequest(buildQuery("large")).hasReply()).isTrue();

    assertThat(residentBytes).isNotEmpty().allMatch(bytes -> bytes < 8 * MIB);
  }

  @Test
  void evictsOtherCellsBeforeLargeChangeIsUploadedOrCheckpointed() {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode node = fleet.createNode("node", 100 * MIB).start();
    for (int index = 0; index < 100; index++) {
      assertThat(node.sendRequest(buildWrite("cell" + index, MIB)).hasReply()).isTrue();
    }
    fleet.runSeconds(60);
    assertThat(node.node.getReport().residentBytes()).isGreaterThan(80 * MIB);
    Map<String, Long> residentBytesByPrefix = new HashMap<>();
    node.store =
        (request, pool, timeout) -> {
          if (request instanceof StoreRequest.Create create && create.body().size() > 20 * MIB) {
            residentBytesByPrefix.put(
                create.key().substring(0, create.key().indexOf('/')),
                node.node.getReport().residentBytes());
          }
          return environment.store.send(request, pool, timeout);
        };

    assertThat(node.sendRequest(buildWrite("large", 20 * MIB)).hasReply()).isTrue();
    fleet.runSeconds(5);

    assertThat(residentBytesByPrefix).containsOnlyKeys("records", "layers");
    assertThat(residentBytesByPrefix.values()).allMatch(bytes -> bytes < 64 * MIB);
  }

  @Test
  void cellsInUseDoNotKeepGrowingResidentState() {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode node = fleet.createNode("node", 64 * MIB).start();
    int cellCount = 40;
    for (int index = 0; index < cellCount; index++) {
      assertThat(node.sendRequest(buildWrite("cell" + index, 4 * MIB).setMethod("fill")).hasReply())
          .isTrue();
      fleet.runSeconds(1);
    }
    Set<String> servedIds = new HashSet<>();
    long peakBytes = 0;

    // Each cell gets a write before its previous one has committed.
    for (int round = 0; round < 1_000; round++) {
      for (int index = 0; index < cellCount; index++) {
        String id = "cell" + index;
        var _ =
            node.node
                .handleClientRequest(buildWrite(id, 1).build())
                .thenAccept(response -> {
                  if (response.hasReply()) {
                    servedIds.add(id);
                  }
                });
      }
      environment.loop.runFor(Duration.ofMillis(15));
      peakBytes = Math.max(peakBytes, node.node.getReport().residentBytes());
    }

    assertThat(peakBytes).isLessThan(112 * MIB);
    assertThat(servedIds).hasSize(cellCount);
  }

  @Test
  void boundsPagesOfUncommittedVersionsDuringStoreStall() {
    TestNode node = fleet.createNode("node", 64 << 20).start();
    fleet.cellMethod =
        (request, _) ->
            new ExecutionResult.Returned(
                ByteString.EMPTY,
                IntStream.range(0, 20_000)
                    .filter(index -> index % Integer.parseInt(request.getMethod()) == 0)
                    .boxed()
                    .collect(
                        Collectors.toMap(
                            index -> ByteString.copyFromUtf8("k%05d".formatted(index)),
                            _ -> Optional.of(ByteString.copyFrom(new byte[40])))));
    assertThat(node.sendRequest(TestFleet.buildCommand("id").setMethod("1")).hasReply()).isTrue();
    fleet.runSeconds(15);
    long earlierCount = node.getCounter("records_appended");
    node.delayStoreRequests(Duration.ofSeconds(2), _ -> true);

    // Each command changes 100 of the cell's pages, of over 2 KB each.
    var responses =
        Stream.generate(() ->
                node.node.handleClientRequest(
                    TestFleet.buildCommand("id").setMethod("200").build()))
            .limit(1_000)
            .toList();
    fleet.runSeconds(1);

    assertThat((node.getCounter("records_appended") - earlierCount) * 200_000)
        .isBetween(1L << 20, 16L << 20);
    fleet.runSeconds(12);
    assertThat(responses)
        .allMatch(response ->
            response.resultNow().hasReply()
                || response.resultNow().getError().getKind() == ErrorKind.OVERLOADED);
    assertThat(node.sendRequest(TestFleet.buildCommand("id").setMethod("200")).hasReply()).isTrue();
  }

  @Test
  void failedHandoffsAddFewLayers() {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode source = fleet.startNode("source");
    TestNode target = fleet.startNode("target");
    fleet.runSeconds(30);
    String id = fleet.findCellOwnedBy("source", source);
    source.transport =
        (address, request) ->
            request.hasHandoffOffer()
                    && new ShardId(request.getHandoffOffer().getShard())
                        .containsHash(CellId.computeHash("type", id))
                ? completedFuture(new PeerResult.Answered(ByteString.EMPTY))
                : fleet.deliverCall(address, request);
    long version = source.sendRequest(buildWrite(id, 2 * MIB)).getReply().getVersion();

    CompletableFuture<Void> drained = source.node.drain();
    int maxLayerCount = 0;
    while (!drained.isDone()) {
      version =
          Math.max(version, source.sendRequest(buildWrite(id, 2 * MIB)).getReply().getVersion());
      environment.loop.runFor(Duration.ofMillis(100));
      for (var object : environment.store.objects.subMap("shards/", "shards0").entrySet()) {
        maxLayerCount =
            Math.max(
                maxLayerCount,
                Frames.decode(object.getKey(), object.getValue(), OwnershipRecord.parser())
                    .getLayersCount());
      }
    }

    assertThat(maxLayerCount).isBetween(4, 7);
    assertThat(target.sendRequest(buildQuery(id)).getReply().getVersion()).isEqualTo(version);
  }

  @Test
  void loadDoesNotWaitForEveryQueuedCompaction() {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode first = fleet.startNode("first");
    fleet.runSeconds(15);
    for (int index = 0; index < 12; index++) {
      first.sendRequest(buildWrite("cell" + index, 5 * MIB));
      fleet.runSeconds(1);
    }
    first.stop();
    TestNode node = fleet.createNode("second", 64 * MIB).start();
    node.delayStoreRequests(
        Duration.ofMillis(1_500),
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("layers/"));
    environment.scope.repeat(
        Duration.ofSeconds(1),
        () -> {
          for (int index = 0; index < 6; index++) {
            var _ =
                node.node.handleClientRequest(
                    buildWrite("cell" + index, 2 * MIB).setMethod("other").build());
          }
        });
    fleet.runSeconds(20);

    for (int index = 6; index < 12; index++) {
      assertThat(node.sendRequest(buildQuery("cell" + index)).hasReply())
          .as("cell%d", index)
          .isTrue();
    }
  }

  /**
   * The smaller cell's handoff runs beside the merge, and the larger one's after its cancellation.
   */
  @ParameterizedTest
  @ValueSource(ints = {2 * MIB, 28 * MIB})
  void drainDoesNotWaitForMergeOfManyRunsFromSlowStore(int busyCellBytes) {
    fleet.cellMethod = TestFleet::writeZeros;
    TestNode source = fleet.createNode("source", 256 * MIB).start();
    fleet.runSeconds(15);
    // The first merge stalls, so the next one has all runs, and reads one in 5 s.
    var readsResumed = new CompletableFuture<Void>();
    source.store =
        (request, pool, timeout) ->
            request instanceof StoreRequest.GetRange read && read.length() > 4 * MIB
                ? readsResumed
                    .thenCompose(_ -> environment.scope.sleep(Duration.ofSeconds(5)))
                    .thenCompose(_ -> environment.store.send(request, pool, timeout))
                : environment.store.send(request, pool, timeout);
    for (int index = 0; index < 30; index++) {
      assertThat(source.sendRequest(buildWrite("large", 5 * MIB)).hasReply()).isTrue();
      fleet.runSeconds(32);
    }
    assertThat(source.sendRequest(buildWrite("busy", busyCellBytes)).hasReply()).isTrue();
    environment.scope.repeat(
        Duration.ofMillis(20),
        () -> {
          var _ = source.node.handleClientRequest(buildWrite("busy", 1).setMethod("other").build());
        });
    readsResumed.complete(null);
    fleet.runSeconds(60);
    fleet.startNode("target");

    CompletableFuture<Void> drained = source.node.drain();
    // The merge may still need the rest of one read to notice its cancellation.
    fleet.runSeconds(8);

    assertThat(drained).isCompleted();
  }

  @Test
  void queriesOfAbsentCellsSplitNoShard() {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    long splitCount = node.getCounter("shards_split");
    Iterator<String> ids =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "cell" + index)
            .filter(id -> new ShardId(0b1_0000).containsHash(CellId.computeHash("type", id)))
            .iterator();

    for (int batch = 0; batch < 21; batch++) {
      assertThat(
              environment.loop.awaitResult(
                  Futures.mapAll(
                      Stream.generate(ids::next).limit(1_000).toList(),
                      id -> node.node.handleClientRequest(buildQuery(id).build()))))
          .allMatch(CellResponse::hasReply);
    }
    fleet.runSeconds(5);

    assertThat(node.getCounter("shards_split")).isEqualTo(splitCount);
  }
}
