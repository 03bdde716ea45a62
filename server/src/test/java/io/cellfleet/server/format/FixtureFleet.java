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
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;

/**
 * Complete nodes that serve {@link FixtureCell} from a local store, in one process.
 *
 * <p>The nodes see a chosen store date, so an archived bucket never ages. They connect only to each
 * other, because any process may now have the ports in an archived lease.
 */
final class FixtureFleet implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
  private final NodeEventLoop clientLoop = new NodeEventLoop();
  private final S3ObjectStore client = createStoreClient(clientLoop);
  private final SequencedMap<String, NodeServer> servers = new LinkedHashMap<>();
  private final Set<Integer> peerPorts = ConcurrentHashMap.newKeySet();
  private final List<BiPredicate<String, StoreRequest>> stallRules = new CopyOnWriteArrayList<>();
  private final List<Throwable> violations = new CopyOnWriteArrayList<>();
  private final long dateOffsetSeconds;
  private final Tuning tuning;

  FixtureFleet(Instant storeDate, Tuning tuning) throws IOException {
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
    return sendWithRetries(
        "POST /v1/cells/fixture/" + cellId + "/" + method,
        body,
        "Idempotency-Key: " + idempotencyKey);
  }

  Response dumpState(String cellId) {
    return sendWithRetries("GET /v1/cells/fixture/" + cellId + "/dumpState", "");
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
    var listing = (StoreResult.Listed) sendToStore(new StoreRequest.ListKeys("", ""));
    assertThat(listing.isTruncated()).isFalse();
    SortedMap<String, ByteString> objects = new TreeMap<>();
    for (String key : listing.keys()) {
      if (sendToStore(new StoreRequest.Get(key)) instanceof StoreResult.Found found) {
        objects.put(key, found.body());
      }
    }
    return new BucketSnapshot(objects);
  }

  /** Starts a backup of the bucket to the prefix {@code targetPrefix} inside it. */
  CompletableFuture<Backup.Progress> startBackup(String targetPrefix) {
    var target =
        new S3ObjectStore(
            clientLoop.getNettyLoop(),
            BucketLocation.parse("s3://cellfleet/fixture/" + targetPrefix),
            store.getEndpoint());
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
    return clientLoop.submit(() ->
        new Backup(
                scope,
                new Bucket(scope, client, new StoreClock(scope), new Counters()),
                new Bucket(scope, target, new StoreClock(scope), new Counters()),
                Backup.DEFAULT_BYTES_PER_SECOND,
                _ -> {})
            .copyFleet());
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
    Application application = Application.fromClasses(List.of(FixtureCell.class));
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
    return new NodeServer.HostedNode(
        new FleetNode(
            TestConfigs.createNodeConfig(nodeId, "v1", application.describeSchema(), ports, tuning),
            environment),
        application,
        () -> {
          executor.close();
          nodeClient.close();
        });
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
    return new S3ObjectStore(
        loop.getNettyLoop(), BucketLocation.parse("s3://cellfleet/fixture"), store.getEndpoint());
  }

  private StoreResult sendToStore(StoreRequest request) {
    return clientLoop
        .submit(() -> client.send(request, ObjectStore.Pool.GENERAL, TIMEOUT))
        .join()
        .result();
  }

  private Response sendWithRetries(String methodAndTarget, String body, String... headers) {
    NodeServer server = servers.firstEntry().getValue();
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> fetchResponse(server.getCellAddress(), methodAndTarget, body, headers),
            response -> !response.headers().containsKey("Retry-After"));
  }
}
