package io.cellfleet.core.shard.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestBytes;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Races merges, purges, page loads and the conversion to format 2 against splits, handoffs,
 * crashes, incremental backups, damage and sweeps, in virtual time. Blocks have 256 bytes, so that
 * shards have many files, and large cells many pages. {@code -Dcellfleet.seeds=FIRST..LAST} selects
 * seeds.
 */
class LayerRaceTest {
  private static final long MEMORY_LIMIT_BYTES = 192 << 10;
  private static final Duration LOAD_DURATION = Duration.ofMinutes(9);
  private static final Duration ERASURE_PERIOD = Duration.ofMinutes(10);
  private static final List<String> IDS =
      IntStream.range(0, 160)
          .mapToObj(index -> (index % 8 == 0 ? "large" : "small") + index)
          .toList();

  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final ModelCells cells = new ModelCells();
  private final List<TestNode> nodes = new ArrayList<>();
  private final InMemoryStore backupStore = new InMemoryStore(environment.loop, environment.random);
  private final Map<String, Long> counters = new TreeMap<>();

  /** The versions that had been acknowledged when the latest backup began. */
  private final Map<String, Long> backupVersions = new HashMap<>();

  private final List<CompletableFuture<?>> pendingWork = new ArrayList<>();
  private CompletableFuture<?> backup = completedFuture(null);
  private CompletableFuture<?> repair = completedFuture(null);
  private SplittableRandom random;
  private boolean injectsDamage;
  private int callCount;
  private int startedNodeCount;

  static IntStream listSeeds() {
    String[] bounds = System.getProperty("cellfleet.seeds", "2..2").split("\\.\\.", 2);
    return IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsCellsAndErasesDeletedOnes(int seed) {
    random = new SplittableRandom(seed);
    injectsDamage = seed % 3 == 0;
    startFleet(/* postponesFinalization= */ seed % 2 == 0);

    long endNanos = environment.scope.readNanos() + LOAD_DURATION.toNanos();
    while (environment.scope.readNanos() < endNanos) {
      String id = IDS.get(random.nextInt(random.nextBoolean() ? IDS.size() : 20));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        pendingWork.add(call(ModelCells.buildRequest(id, random.nextInt(3) > 0, ++callCount)));
        environment.loop.runFor(Duration.ofMillis(random.nextInt(120)));
      }
      if (random.nextInt(150) == 0) {
        injectEvent();
      }
    }
    environment.store.failureRate = 0;
    environment.loop.awaitResult(Futures.runAll(pendingWork, work -> work));
    if (backupVersions.isEmpty()) {
      startBackup();
    }
    environment.loop.runFor(ERASURE_PERIOD);

    assertThat(backup).isCompleted();
    Map<String, Long> finalVersions = Maps.toMap(IDS, cells::getLatestVersion);
    assertThat(listStoredSeeds(environment.store))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(cells.listErasedSeeds(finalVersions));
    assertThat(
            Sets.intersection(listStoredSeeds(backupStore), cells.listErasedSeeds(backupVersions)))
        .isEmpty();
    assertThat(environment.store.objects.subMap("layers/", "layers0").keySet())
        .containsExactlyInAnyOrderElementsOf(listReferencedLayers());
    List.copyOf(nodes).forEach(this::killNode);
    scanCells(finalVersions);
    environment.store.objects.clear();
    environment.store.objects.putAll(backupStore.objects);
    scanCells(backupVersions);
    cells.checkReplies();
    assertThat(environment.invariantViolations).isEmpty();
    assertThat(List.of("layer_merges", "layer_purges", "cells_evicted", "shards_split"))
        .allMatch(name -> counters.get(name) > 0);
  }

  private void startFleet(boolean postponesFinalization) {
    Tuning defaults = Tuning.DEFAULT;
    environment.tuning =
        new Tuning(
            /* shardsPerNode= */ 1,
            defaults.maxShardCells(),
            /* maxShardBytes= */ postponesFinalization ? 128 << 10 : random.nextInt(1, 8) << 10,
            defaults.maxCellBytes(),
            /* blockBytes= */ 256,
            /* largeRecordBytes= */ 4 << 10,
            /* checkpointBytes= */ 8 << 10,
            /* checkpointInterval= */ Duration.ofSeconds(random.nextInt(1, 10)),
            defaults.sharedLogBytesPerSecond(),
            defaults.hotShardRequestRate(),
            defaults.maxSmallFleetSize(),
            defaults.minBacklogBytes(),
            defaults.messageLimits());
    environment.postponesFinalization = postponesFinalization;
    environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Delete(List<String> keys)
              && keys.stream().anyMatch(key -> key.startsWith("layers/"))
              && listReferencedLayers().stream().anyMatch(keys::contains)) {
            environment.invariantViolations.add(
                new AssertionError("Deletion of a listed layer among keys=" + keys));
          }
          return environment.store.applyRequest(request);
        };
    fleet.cellMethod = ModelCells::runMethod;
    startNode();
    startNode();
    fleet.runSeconds(10);
  }

  private void injectEvent() {
    TestNode node = nodes.get(random.nextInt(nodes.size()));
    switch (random.nextInt(7)) {
      case 0 -> {
        killNode(node);
        startNode();
      }
      case 1, 2 -> {
        startNode();
        nodes.remove(node);
        addCounters(node);
        pendingWork.add(
            environment
                .scope
                .limitWait(node.node.stop(), Duration.ofSeconds(random.nextInt(1, 8)), null)
                .thenRun(node::kill));
      }
      case 3 -> environment.store.failureRate = environment.store.failureRate == 0 ? 0.03 : 0;
      case 4 -> {
        if (nodes.size() < 4 && random.nextBoolean()) {
          startNode();
        }
        pendingWork.add(
            environment.scope.limitWait(
                node.node.finalizeClusterVersion(), Duration.ofSeconds(30), null));
      }
      default -> {
        if (injectsDamage) {
          damageLayer();
        } else {
          startBackup();
        }
      }
    }
  }

  /** The node's requests for layers are slow, so that merges and loads overlap other events. */
  private void startNode() {
    TestNode node = fleet.createNode("node" + startedNodeCount++, MEMORY_LIMIT_BYTES);
    node.delayStoreRequests(
        Duration.ofMillis(random.nextInt(1_500)),
        request ->
            random.nextInt(3) == 0
                && ((request instanceof StoreRequest.GetRange read
                        && read.key().startsWith("layers/"))
                    || (request instanceof StoreRequest.Create write
                        && write.key().startsWith("layers/"))));
    nodes.add(node.startFor(Duration.ZERO));
  }

  private void killNode(TestNode node) {
    addCounters(node);
    node.kill();
    nodes.remove(node);
  }

  private void addCounters(TestNode node) {
    node.node
        .getReport()
        .counters()
        .forEach((name, count) -> counters.merge(name, count, Long::sum));
  }

  /** Damages a layer, and repairs it before the repeats of a command time out. */
  private void damageLayer() {
    List<String> keys = listReferencedLayers();
    if (keys.isEmpty() || !repair.isDone()) {
      return;
    }
    Map<String, ByteString> objects = environment.store.objects;
    String key = keys.get(random.nextInt(keys.size()));
    ByteString intact = objects.get(key);
    ByteString damaged = TestBytes.flipBit(intact, random.nextInt(intact.size() * Byte.SIZE));
    objects.put(key, damaged);
    repair =
        environment
            .scope
            .sleep(Duration.ofSeconds(90))
            .thenRun(() -> objects.replace(key, damaged, intact))
            .thenCompose(_ -> environment.scope.sleep(Duration.ofSeconds(20)));
    pendingWork.add(repair);
  }

  private void startBackup() {
    if (backup.isDone()) {
      backup.join();
      IDS.forEach(id -> backupVersions.put(id, cells.getLatestVersion(id)));
      backup =
          new Backup(
                  environment.scope,
                  environment.createBucket(),
                  new Bucket(
                      environment.scope,
                      backupStore,
                      new StoreClock(environment.scope),
                      new Counters()),
                  Backup.DEFAULT_BYTES_PER_SECOND,
                  _ -> {})
              .updateCopy("source", Optional.empty());
    }
  }

  /** Reads all keys of each cell on a new node. {@code minVersions} is by cell id. */
  private void scanCells(Map<String, Long> minVersions) {
    fleet.runSeconds(10);
    startNode();
    fleet.runSeconds(20);
    environment.loop.awaitResult(
        Futures.runAll(
            IDS,
            id ->
                repeatCall(
                    ModelCells.buildRequest(id, /* isCommand= */ false, ModelCells.FULL_SCAN_SEED),
                    minVersions.get(id),
                    environment.scope.readNanos())));
    killNode(nodes.getFirst());
  }

  private CompletableFuture<Void> call(CellRequest request) {
    return repeatCall(
        request, cells.getLatestVersion(request.getId()), environment.scope.readNanos());
  }

  private CompletableFuture<Void> repeatCall(
      CellRequest request, long minVersion, long startNanos) {
    TestNode entry = nodes.get(random.nextInt(nodes.size()));
    return environment
        .scope
        .limitWait(
            entry.node.handleClientRequest(request),
            Duration.ofSeconds(11),
            CellResponse.getDefaultInstance())
        .thenCompose(response -> {
          if (response.hasReply()) {
            long version = response.getReply().getVersion();
            assertThat(version).as("version for %s", request).isGreaterThanOrEqualTo(minVersion);
            cells.addReply(request, version, response.getReply().getBody());
            return completedFuture(null);
          }
          if (!injectsDamage) {
            assertThat(response.getError().getCode()).isNotEqualTo("data_corrupt");
          }
          assertThat(environment.scope.hasElapsed(startNanos, Duration.ofSeconds(150)))
              .as("timeout of %s after %s", request, response)
              .isFalse();
          return environment
              .scope
              .sleep(Duration.ofMillis(500))
              .thenCompose(_ -> repeatCall(request, minVersion, startNanos));
        });
  }

  /** Returns the layers of all leaves, including those that a pending split has not created. */
  private List<String> listReferencedLayers() {
    return environment.store.objects.subMap("shards/", "shards0").entrySet().stream()
        .map(entry -> Frames.decode(entry.getKey(), entry.getValue(), OwnershipRecord.parser()))
        .flatMap(record ->
            Stream.concat(
                Stream.of(record),
                record.getChildrenList().stream()
                    .filter(child ->
                        !environment.store.objects.containsKey(
                            OwnershipStore.getKey(ShardId.of(child))))))
        .flatMap(record -> record.getLayersList().stream())
        .map(Layer::getKey)
        .toList();
  }

  /** Returns the seeds of the commands of which {@code store} has a value. */
  private static Set<Integer> listStoredSeeds(InMemoryStore store) {
    Set<Integer> seeds = new HashSet<>();
    for (ByteString body : store.objects.values()) {
      ModelCells.VALUE_PATTERN
          .matcher(body.toString(StandardCharsets.ISO_8859_1))
          .results()
          .forEach(match -> seeds.add(Integer.parseInt(match.group(1))));
    }
    return seeds;
  }
}
