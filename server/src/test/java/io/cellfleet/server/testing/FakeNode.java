package io.cellfleet.server.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.core.Node;
import io.cellfleet.core.NodeReport;
import io.cellfleet.core.OwnerRoutes;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.routing.ClientResponse;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.operations.rollout.RolloutObject;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.shard.activity.MethodTotals;
import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.spi.memory.MemoryPool;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.http.BearerToken;
import io.cellfleet.server.http.CellApi;
import io.cellfleet.server.http.CorsPolicy;
import io.cellfleet.server.http.EventStreams;
import io.cellfleet.server.trace.RequestTracer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Records its requests and, by default, echoes them. Its fields may be used from any thread. */
public final class FakeNode implements Node {
  /** If not null, each subscriber gets it at once. */
  public volatile CellReply firstResult;

  /** Those that have not been cancelled. A test sends their events on the event loop. */
  public final Set<Subscriber> subscribers = ConcurrentHashMap.newKeySet();

  public static final long DATE_SECONDS = 1_800_000_000;

  public static final String TENANT_SEPARATOR = "::";

  public static final Application APPLICATION = Application.fromClasses(List.of(Cart.class));

  public final Queue<CellRequest> clientRequests = new ConcurrentLinkedQueue<>();
  public final Queue<CellRequest> refusedRequests = new ConcurrentLinkedQueue<>();
  public final Queue<ByteString> peerRequests = new ConcurrentLinkedQueue<>();
  public volatile CompletableFuture<Void> started = completedFuture(null);
  public final CompletableFuture<Void> drained = new CompletableFuture<>();
  public volatile Function<CellRequest, CompletableFuture<CellResponse>> clientHandler =
      request -> completedFuture(createReply(request.getArgument()));
  public volatile Function<ByteString, CompletableFuture<ByteString>> peerHandler =
      CompletableFuture::completedFuture;
  public volatile PeerAddress peerAddress;
  public volatile boolean mixedAppVersions;
  public volatile ClusterVersionStatus clusterVersion =
      ClusterVersionStatus.newBuilder().setFinalized(true).build();
  public volatile String fleetId = "fleet1";
  public volatile long dateSeconds = DATE_SECONDS;
  public volatile long latestWaitedNanos;
  public volatile String state = "ready";
  public volatile boolean isLeaseConfirmed = true;
  public volatile String rolloutJson = "null";
  public volatile List<String> gateReasons = List.of();
  public volatile List<NodeDescription> fleet = List.of();
  public volatile CompletableFuture<Void> fleetAvailable = completedFuture(null);
  public volatile int latestMaxUnavailable;
  public volatile Map<String, Long> counters = Map.of();

  public static CellResponse createReply(ByteString body) {
    var reply =
        CellReply.newBuilder().setBody(body).setVersion(7).setGeneration(3).setOwnerNodeId("n1");
    return CellResponse.newBuilder().setReply(reply).build();
  }

  @Override
  public void recordRefusedMethod(CellRequest request) {
    refusedRequests.add(request);
  }

  public CellApi createCellApi(Scheduler scheduler, BearerToken token) {
    return createCellApi(scheduler, token, APPLICATION, createStreams(Integer.MAX_VALUE));
  }

  public EventStreams createStreams(int maxStreamCount) {
    return new EventStreams(this, new MemoryPool(64 << 20), maxStreamCount);
  }

  public CellApi createCellApi(
      Scheduler scheduler, BearerToken token, Application application, EventStreams streams) {
    return new CellApi(
        this,
        application,
        scheduler,
        token,
        CorsPolicy.NONE,
        new Tenants(TENANT_SEPARATOR),
        streams,
        new ResultBudget(128 << 20),
        new RequestTracer(scheduler, JvmMonitor.NONE, (_, _) -> {}));
  }

  /** Declares the routes of the cell API. The node never runs its methods. */
  @Cell("cart")
  record Cart(CellContext context) {
    record Item(String sku, @Range(min = 1) Optional<Integer> quantity) {}

    @Command
    public void add(Item item) {}

    @Query
    public Item get(Item item) {
      return item;
    }

    @Handler
    public void expire() {}
  }

  @Override
  public CompletableFuture<Void> start() {
    return started;
  }

  @Override
  public CompletableFuture<ClientResponse> handleClientRequest(
      ClientRequest request, long waitedNanos) {
    latestWaitedNanos = waitedNanos;
    var handler = clientHandler;
    clientRequests.add(request.request());
    return handler.apply(request.request()).thenApply(ClientResponse::of);
  }

  @Override
  public Subscription subscribe(ClientRequest query, long waitedNanos, Subscriber subscriber) {
    latestWaitedNanos = waitedNanos;
    clientRequests.add(query.request());
    subscribers.add(subscriber);
    if (firstResult != null) {
      subscriber.acceptResult(firstResult);
    }
    return () -> subscribers.remove(subscriber);
  }

  @Override
  public void recordQueueingDelay(long delayNanos) {}

  @Override
  public CompletableFuture<ByteString> handlePeerRequest(ByteString request, long waitedNanos) {
    var handler = peerHandler;
    peerRequests.add(request);
    return handler.apply(request);
  }

  @Override
  public Optional<PeerAddress> getPeerAddress() {
    return Optional.ofNullable(peerAddress);
  }

  @Override
  public CompletableFuture<Boolean> confirmReadiness() {
    return CompletableFuture.completedFuture(isReady() && isLeaseConfirmed);
  }

  @Override
  public boolean isReady() {
    return state.equals("ready");
  }

  @Override
  public boolean hasLiveLease() {
    return !state.equals("lease_lapsed");
  }

  @Override
  public boolean hasMixedAppVersions() {
    return mixedAppVersions;
  }

  @Override
  public long getDateSeconds() {
    return dateSeconds;
  }

  @Override
  public String getFleetId() {
    return fleetId;
  }

  @Override
  public String getLeaseVersion() {
    return "lease1";
  }

  @Override
  public CompletableFuture<Boolean> isSuccessorOf(String previousFleetId, String leaseVersion) {
    return completedFuture(false);
  }

  @Override
  public boolean isFinalized() {
    return clusterVersion.getFinalized();
  }

  @Override
  public CompletableFuture<ClusterVersionStatus> finalizeClusterVersion() {
    return completedFuture(clusterVersion);
  }

  @Override
  public CompletableFuture<Void> importSchema(RecordedSchema backupSchema, boolean dryRun) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Long> readOriginDateSeconds() {
    throw new UnsupportedOperationException("A FakeNode has no bucket");
  }

  @Override
  public RestoreRecordStore getRestoreRecords() {
    throw new UnsupportedOperationException("A FakeNode has no bucket");
  }

  @Override
  public CompletableFuture<Optional<RolloutObject>> readRolloutObject() {
    return completedFuture(Optional.of(new RolloutObject("", rolloutJson)));
  }

  @Override
  public NodeReport getReport() {
    return new NodeReport(
        "n1",
        state,
        "v2",
        "i1",
        List.of("s0", "s10"),
        5,
        600,
        7000,
        Map.of("peers", 4L),
        counters,
        List.of(new MethodTotals("cart", "addItem", 7, 2, 1, 500_000_000)));
  }

  @Override
  public CompletableFuture<List<NodeDescription>> describeFleet() {
    return fleetAvailable.thenApply(_ -> fleet);
  }

  @Override
  public List<OwnerRoutes> listRoutes() {
    return List.of(new OwnerRoutes("n1", "http://n1:8080", List.of("s0", "s10")));
  }

  @Override
  public CompletableFuture<GateDecision> checkRolloutGate(GateQuery query) {
    latestMaxUnavailable = query.maxUnavailable();
    return completedFuture(gateReasons).thenApply(GateDecision::forReasons);
  }

  @Override
  public CompletableFuture<Void> drain() {
    state = "draining";
    return drained;
  }

  @Override
  public CompletableFuture<Void> stop() {
    state = "stopped";
    return completedFuture(null);
  }
}
