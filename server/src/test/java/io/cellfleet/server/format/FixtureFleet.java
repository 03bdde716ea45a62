package io.cellfleet.server.format;

import static io.cellfleet.server.testing.RawHttpClient.fetchResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.proto.FleetSettings;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.settings.SettingsStore;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ApplicationExecutor;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.BoundPorts;
import io.cellfleet.server.NodeServer;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import io.cellfleet.server.testing.RawHttpClient.Response;
import io.cellfleet.server.testing.TestConfigs;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * Complete nodes that serve fixture cells from a local store, in one process.
 *
 * <p>The nodes see a chosen store date, so an archived bucket never ages. They connect only to each
 * other, because any process may now have the ports in an archived lease.
 */
final class FixtureFleet implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final BucketLocation LOCATION = BucketLocation.parse("s3://cellfleet/fixture");

  private record RunningNode(FleetNode node, NodeEventLoop loop) {}

  private final LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
  private final NodeEventLoop clientLoop = new NodeEventLoop();
  private final S3ObjectStore client = createStoreClient(clientLoop);
  private final SequencedMap<String, NodeServer> servers = new LinkedHashMap<>();
  private final Map<String, RunningNode> nodes = new ConcurrentHashMap<>();
  private final Set<Integer> peerPorts = ConcurrentHashMap.newKeySet();
  private final List<BiPredicate<String, StoreRequest>> stallRules = new CopyOnWriteArrayList<>();
  private final List<Throwable> violations = new CopyOnWriteArrayList<>();
  private final long dateOffsetSeconds;
  private final Tuning tuning;
  private final List<Class<?>> cellClasses;

  FixtureFleet(Instant storeDate, Tuning tuning) throws IOException {
    this(storeDate, tuning, List.of(FixtureCell.class));
  }

  FixtureFleet(Instant storeDate, Tuning tuning, List<Class<?>> cellClasses) throws IOException {
    this.cellClasses = cellClasses;
    this.dateOffsetSeconds = Duration.between(Instant.now(), storeDate).toSeconds();
    this.tuning = tuning;
  }

  void startNodes(String... nodeIds) throws IOException {
    var config =
        TestConfigs.createServerConfig(
            BearerToken.NONE, Duration.ZERO, PauseDetector.DEFAULT_THRESHOLD);
    for (String nodeId : nodeIds) {
      servers.put(
          nodeId,
          NodeServer.bind(
              config,
              (loop, clock, transport, resultBudget, ports) ->
                  createNode(nodeId, loop, clock, transport, resultBudget, ports)));
    }
    servers.values().stream().map(NodeServer::startNode).toList().forEach(CompletableFuture::join);
  }

  void stopGracefully(String nodeId) {
    try (NodeServer server = servers.remove(nodeId)) {
      server.stopGracefully();
    }
  }

  void crashNode(String nodeId) {
    stallRules.add((sender, _) -> sender.equals(nodeId));
    servers.remove(nodeId).close();
  }

  void stallCreates(String keyRegex) {
    stallRequests((_, request) ->
        request instanceof StoreRequest.Create create && create.key().matches(keyRegex));
  }

  /** From now on, a request that matches with its node's id is neither applied nor answered. */
  void stallRequests(BiPredicate<String, StoreRequest> rule) {
    stallRules.add(rule);
  }

  Response sendCommand(String cellId, String method, String body, String idempotencyKey) {
    return sendCommand("fixture/%s/%s".formatted(cellId, method), body, idempotencyKey);
  }

  /** {@code path} has the cell's type, its id and the method. */
  Response sendCommand(String path, String body, String idempotencyKey) {
    return sendWithRetries("POST /v1/cells/" + path, body, "Idempotency-Key: " + idempotencyKey);
  }

  /** Makes one attempt, also if its error is retryable. */
  Response sendOnce(String methodAndTarget, String body, String... headers) throws IOException {
    return fetchResponse(
        servers.firstEntry().getValue().getCellAddress(), methodAndTarget, body, headers);
  }

  Response sendQuery(String path) {
    return sendWithRetries("GET /v1/cells/" + path, "");
  }

  void assertCell(String cellId, int expectedVersion, String... expectedLines) {
    Response response = dumpState(cellId);
    assertThat(parseLines(response)).as(cellId).containsExactly(expectedLines);
    assertThat(response.headers())
        .as(cellId)
        .containsEntry("Cell-Version", Integer.toString(expectedVersion));
  }

  List<String> readLines(String cellId) {
    return parseLines(dumpState(cellId));
  }

  static List<String> parseLines(Response dump) {
    FixtureGenerator.assertSuccess(dump);
    return dump.parseJson().get("lines").valueStream().map(JsonNode::asString).toList();
  }

  Response dumpState(String cellId) {
    return sendQuery("fixture/" + cellId + "/dumpState");
  }

  void uploadBucket(BucketSnapshot snapshot) {
    snapshot
        .objects()
        .forEach((key, body) ->
            assertThat(sendToStore(new StoreRequest.Create(key, body)))
                .isInstanceOf(StoreResult.Stored.class));
  }

  /** The result is consistent only after {@link #crashNodes}. */
  BucketSnapshot downloadBucket() {
    SortedMap<String, ByteString> objects = new TreeMap<>();
    for (String key : listKeysAfter("")) {
      if (sendToStore(new StoreRequest.Get(key)) instanceof StoreResult.Found found) {
        objects.put(key, found.body());
      }
    }
    return new BucketSnapshot(objects);
  }

  /** Runs {@code operation} on the event loop of the node {@code nodeId}. */
  <T> CompletableFuture<T> callNode(
      String nodeId, Function<FleetNode, CompletableFuture<T>> operation) {
    RunningNode running = nodes.get(nodeId);
    return running.loop().submit(() -> operation.apply(running.node()));
  }

  /** Runs {@code operation} outside the nodes, as an operator's command does. */
  <T> CompletableFuture<T> callBucket(
      BiFunction<TaskScope, Bucket, CompletableFuture<T>> operation) {
    var environment =
        new NodeEnvironment(
            System::nanoTime,
            clientLoop,
            new SecureRandom(),
            client,
            (_, _, _, _) -> new CompletableFuture<>(),
            (_, _) -> new CompletableFuture<>(),
            violations::add);
    var scope = new TaskScope(environment, violations::add);
    return clientLoop.submit(() -> operation.apply(scope, createBucket(scope, client)));
  }

  /** Runs {@code operation} with a backup to the prefix {@code targetPrefix} inside the bucket. */
  CompletableFuture<Backup.Progress> startBackup(
      String targetPrefix, Function<Backup, CompletableFuture<Backup.Progress>> operation) {
    var target =
        new S3ObjectStore(
            clientLoop.getNettyLoop(),
            BucketLocation.parse("s3://cellfleet/fixture/" + targetPrefix),
            store.getEndpoint());
    return callBucket((scope, source) ->
        operation.apply(
            new Backup(
                scope,
                source,
                createBucket(scope, target),
                Backup.DEFAULT_BYTES_PER_SECOND,
                _ -> {})));
  }

  void updateSettings(Consumer<FleetSettings.Builder> update) {
    callBucket((scope, bucket) -> new SettingsStore(scope, bucket).updateSettings(update)).join();
  }

  FeedPage readFeedPage(FeedPosition position) {
    return callBucket((scope, bucket) ->
            new ChangeFeed(scope, bucket, ChangeFeed.MAX_PAGE_BYTES)
                .readPage(position, Duration.ZERO))
        .join();
  }

  Instant getStoreDate() {
    return Instant.now().plusSeconds(dateOffsetSeconds).truncatedTo(ChronoUnit.SECONDS);
  }

  /** Crashes all nodes at once, so that none recovers another. */
  void crashNodes() {
    stallRequests((_, _) -> true);
    servers.values().forEach(NodeServer::close);
    servers.clear();
  }

  @Override
  public void close() throws IOException {
    crashNodes();
    client.close();
    clientLoop.close();
    store.close();
    assertThat(violations).isEmpty();
  }

  private NodeServer.HostedNode createNode(
      String nodeId,
      NodeEventLoop loop,
      Clock clock,
      PeerTransport transport,
      ResultBudget resultBudget,
      BoundPorts ports) {
    peerPorts.add(ports.peerPort());
    Application application = Application.fromClasses(cellClasses);
    var executor = new ApplicationExecutor(application, loop.getNettyLoop(), resultBudget);
    S3ObjectStore nodeClient = createStoreClient(loop);
    var environment =
        new NodeEnvironment(
            shiftWallClock(clock),
            loop,
            new SecureRandom(),
            interceptStore(nodeId, nodeClient),
            confineToFleet(transport, loop),
            executor,
            violations::add);
    var node =
        new FleetNode(
            TestConfigs.createNodeConfig(nodeId, "v1", application.describeSchema(), ports, tuning),
            environment,
            LOCATION.toString(),
            FleetTokens.NONE);
    nodes.put(nodeId, new RunningNode(node, loop));
    return new NodeServer.HostedNode(
        node,
        application,
        () -> {
          executor.close();
          nodeClient.close();
        });
  }

  private Bucket createBucket(TaskScope scope, ObjectStore delegate) {
    ObjectStore shifted =
        (request, pool, timeout) ->
            delegate.send(request, pool, timeout).thenApply(this::shiftDate);
    return new Bucket(scope, shifted, new StoreClock(scope), new Counters());
  }

  private ObjectStore interceptStore(String nodeId, ObjectStore delegate) {
    return (request, pool, timeout) ->
        stallRules.stream().anyMatch(rule -> rule.test(nodeId, request))
            ? new CompletableFuture<>()
            : delegate.send(request, pool, timeout).thenApply(this::shiftDate);
  }

  /** Three nodes would otherwise dispute the shifted date. */
  private Clock shiftWallClock(Clock clock) {
    return new Clock() {
      @Override
      public long readNanos() {
        return clock.readNanos();
      }

      @Override
      public long readWallMillis() {
        return clock.readWallMillis() + dateOffsetSeconds * 1_000;
      }
    };
  }

  private StoreResponse shiftDate(StoreResponse response) {
    return response.dateSeconds() == 0
        ? response
        : new StoreResponse(response.result(), response.dateSeconds() + dateOffsetSeconds);
  }

  private PeerTransport confineToFleet(PeerTransport delegate, NodeEventLoop loop) {
    return (target, channel, request, timeout) ->
        peerPorts.contains(target.port())
            ? delegate.call(target, channel, request, timeout)
            : CompletableFuture.supplyAsync(PeerResult.Gone::new, loop);
  }

  private S3ObjectStore createStoreClient(NodeEventLoop loop) {
    return new S3ObjectStore(loop.getNettyLoop(), LOCATION, store.getEndpoint());
  }

  private List<String> listKeysAfter(String startAfter) {
    var listing = (StoreResult.Listed) sendToStore(new StoreRequest.ListKeys("", startAfter));
    List<String> keys = new ArrayList<>(listing.keys());
    if (listing.isTruncated()) {
      keys.addAll(listKeysAfter(keys.getLast()));
    }
    return keys;
  }

  private StoreResult sendToStore(StoreRequest request) {
    return clientLoop
        .submit(() -> client.send(request, ObjectStore.Pool.GENERAL, TIMEOUT))
        .join()
        .result();
  }

  private Response sendWithRetries(String methodAndTarget, String body, String... headers) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> sendOnce(methodAndTarget, body, headers),
            response -> !response.headers().containsKey("Retry-After"));
  }
}
