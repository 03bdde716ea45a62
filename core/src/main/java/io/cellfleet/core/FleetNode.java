package io.cellfleet.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Lifecycle;
import io.cellfleet.core.base.lifecycle.NodeState;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.routing.ClientResponse;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.cell.wakeup.FailingWorkCollector;
import io.cellfleet.core.cluster.health.RejoinBackoff;
import io.cellfleet.core.cluster.membership.ApplicationCheck;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.operations.rollout.RolloutObject;
import io.cellfleet.core.operations.rollout.RolloutObjectStore;
import io.cellfleet.core.proto.BucketOrigin;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.FailingWorkList;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.shard.activity.ProcessHistory;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.schema.SchemaImport;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.core.storage.settings.OriginStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node as a succession of incarnations: when one is fenced, all its state is dropped and the next
 * one joins the fleet like a new process.
 *
 * <p>To follow a write, read {@code Router}, {@code CellRunner}, {@code CommitLog} and {@code
 * LogWriter}. To follow a deploy, read {@code Drainer} and {@code HandoffSender}. To follow a
 * crash, read {@code FailureDetector}, {@code LogRecovery} and {@code ShardClaimer}.
 */
public final class FleetNode implements Node {

  private static final Duration FLEET_QUERY_TIMEOUT = Duration.ofSeconds(4);

  private static final CellResponse NOT_JOINED =
      CellErrors.buildResponse(
          ErrorKind.UNAVAILABLE, "node_unavailable", "This node is joining or leaving the fleet");

  private final String bucketLocation;
  private final FleetTokens tokens;
  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final TaskScope scope;
  private final StoreClock clock;
  private final Counters counters = new Counters();
  private final FleetIdentity identity;
  private final ProcessHistory history;
  private final RejoinBackoff rejoinBackoff;
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final RolloutObjectStore rolloutStore;
  private final ChangeFeed changeFeed;
  private @Nullable SuccessionCheck successionCheck;
  private @Nullable Incarnation incarnation;

  /** Whether the next incarnation's lease starts with format 2. */
  private boolean finalized;

  private BooleanSupplier isWarmedUp = () -> true;
  private boolean drainRequested;
  private boolean stopRequested;

  /** Creates a node for a store whose bucket has no name, such as a simulated one. */
  public FleetNode(NodeConfig config, NodeEnvironment environment) {
    this(config, environment, /* bucketLocation= */ "", FleetTokens.NONE);
  }

  /**
   * @param bucketLocation the bucket's name and prefix, which tell it from a copy
   * @param tokens the fleet ids that the bucket must have
   */
  public FleetNode(
      NodeConfig config, NodeEnvironment environment, String bucketLocation, FleetTokens tokens) {
    this.bucketLocation = bucketLocation;
    this.tokens = tokens;
    this.identity = new FleetIdentity(bucketLocation);
    this.config = config;
    this.environment = environment;
    this.scope = new TaskScope(environment, environment.invariantViolationHandler());
    this.clock = new StoreClock(scope);
    this.history = ProcessHistory.createEmpty(scope, clock);
    this.rejoinBackoff = new RejoinBackoff(scope);
    this.rolloutStore = new RolloutObjectStore(createBucket());
    this.changeFeed =
        new ChangeFeed(
            scope,
            createBucket(),
            environment.heap().getPlan(),
            () -> Optional.ofNullable(incarnation).map(current -> current.shardState.memory));
  }

  /**
   * Makes the last step of the join wait until {@code isWarmedUp} is true. Until then, the node
   * gets no shards and no requests. Must be called before {@link #start}.
   */
  public void setWarmUpCondition(BooleanSupplier isWarmedUp) {
    this.isWarmedUp = isWarmedUp;
  }

  @Override
  public CompletableFuture<Void> start() {
    Bucket bucket = createBucket();
    var leases = new LeaseStore(scope, bucket);
    successionCheck = new SuccessionCheck(identity, leases);
    return new StartupChecks(scope, bucket, leases, config, environment.executor())
        .checkBucket(tokens)
        .thenCompose(result -> {
          finalized = result;
          startIncarnation(Optional.empty());
          return started;
        });
  }

  @Override
  public CompletableFuture<ClientResponse> handleClientRequest(
      ClientRequest request, long waitedNanos) {
    return incarnation == null || !incarnation.lifecycle.isAcceptingRequests()
        ? completedFuture(ClientResponse.of(NOT_JOINED))
        : incarnation.cells.router.routeClientRequest(request, waitedNanos);
  }

  @Override
  public Subscription subscribe(ClientRequest query, long waitedNanos, Subscriber subscriber) {
    if (incarnation == null || !incarnation.lifecycle.isAcceptingRequests()) {
      subscriber.acceptFailure(NOT_JOINED.getError());
      return Subscription.ENDED;
    }
    return incarnation.cells.subscriptions.subscribe(query, waitedNanos, subscriber);
  }

  @Override
  public void recordRefusedMethod(CellRequest request) {
    history.methods().recordRefusal(request);
  }

  @Override
  public void recordQueueingDelay(long delayNanos) {
    if (incarnation != null) {
      incarnation.cluster.eventLoop.recordDelay(delayNanos);
    }
  }

  @Override
  public CompletableFuture<ByteString> handlePeerRequest(ByteString request, long waitedNanos) {
    return incarnation == null
        ? completedFuture(ByteString.EMPTY)
        : incarnation.dispatcher.handleRequest(request, waitedNanos);
  }

  @Override
  public Optional<PeerAddress> getPeerAddress() {
    return incarnation == null ? Optional.empty() : Optional.of(incarnation.address);
  }

  @Override
  public boolean isReady() {
    return incarnation != null && incarnation.lifecycle.getReportedState() == NodeState.READY;
  }

  @Override
  public CompletableFuture<Boolean> confirmReadiness() {
    if (incarnation == null || !isReady()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> confirmed = incarnation.cluster.readiness.confirmLease();
    Incarnation probed = incarnation;
    // The probe never completes if its incarnation ends.
    return confirmed.applyToEither(
        scope
            .waitUntil(() -> confirmed.isDone() || !probed.equals(incarnation) || !isReady())
            .thenApply(_ -> false),
        live -> live && isReady());
  }

  @Override
  public boolean hasLiveLease() {
    return incarnation != null && incarnation.hasLiveLease();
  }

  @Override
  public boolean hasMixedAppVersions() {
    return incarnation != null
        && incarnation.cluster.membership.hasOtherAppVersion(config.appVersion());
  }

  @Override
  public long getDateSeconds() {
    return clock.getDateSeconds();
  }

  @Override
  public String getFleetId() {
    return identity.getId();
  }

  @Override
  public String getLeaseVersion() {
    return incarnation == null ? "" : incarnation.getLeaseVersion();
  }

  @Override
  public CompletableFuture<Boolean> isSuccessorOf(String fleetId, String leaseVersion) {
    return successionCheck == null
        ? completedFuture(false)
        : successionCheck.isSuccessorOf(fleetId, leaseVersion);
  }

  @Override
  public boolean isFinalized() {
    return finalized || (incarnation != null && incarnation.storage.lease.isFleetFinalized());
  }

  @Override
  public CompletableFuture<ClusterVersionStatus> finalizeClusterVersion() {
    ClusterVersionStatus undecided = ClusterVersionStatus.getDefaultInstance();
    return incarnation == null || !incarnation.lifecycle.isJoined()
        ? completedFuture(undecided)
        : scope.limitWait(
            incarnation.version.finalizer.forceFinalization(), FLEET_QUERY_TIMEOUT, undecided);
  }

  @Override
  public CompletableFuture<Void> importSchema(RecordedSchema backupSchema, boolean dryRun) {
    return new SchemaImport(
            new SchemaStore(scope, createBucket(), config.schema(), environment.executor()),
            this::hasMixedAppVersions)
        .importSchema(backupSchema, dryRun);
  }

  @Override
  public RestoreRecordStore getRestoreRecords() {
    return new RestoreRecordStore(createBucket());
  }

  @Override
  public CompletableFuture<Long> readOriginDateSeconds() {
    return new OriginStore(scope, createBucket())
        .readOrigin()
        .thenApply(BucketOrigin::getDateSeconds);
  }

  @Override
  public CompletableFuture<Optional<RolloutObject>> readRolloutObject() {
    return incarnation == null
        ? completedFuture(Optional.empty())
        : scope.limitWait(rolloutStore.readObject(), FLEET_QUERY_TIMEOUT, Optional.empty());
  }

  @Override
  public CompletableFuture<Optional<RolloutObject>> writeRolloutObject(RolloutObject update) {
    return incarnation == null
        ? completedFuture(Optional.empty())
        : scope.limitWait(rolloutStore.writeObject(update), FLEET_QUERY_TIMEOUT, Optional.empty());
  }

  @Override
  public Optional<ChangeFeed> findChangeFeed() {
    return Optional.of(changeFeed);
  }

  @Override
  public NodeReport getReport() {
    if (incarnation != null) {
      return incarnation.reporter.buildReport();
    }
    NodeState state =
        stopRequested ? NodeState.STOPPED : drainRequested ? NodeState.DRAINED : NodeState.STARTING;
    return new NodeReport(
        config.nodeId(),
        state.toString(),
        config.appVersion(),
        "",
        List.of(),
        0,
        0,
        config.memoryLimitBytes(),
        Map.of(),
        counters.toMap(),
        List.of());
  }

  @Override
  public CompletableFuture<List<NodeDescription>> describeFleet() {
    return incarnation == null
        ? completedFuture(List.of())
        : scope.limitWait(incarnation.reporter.describeFleet(), FLEET_QUERY_TIMEOUT, List.of());
  }

  @Override
  public CompletableFuture<Optional<FailingWorkList>> listFailingWork() {
    if (incarnation == null || !incarnation.lifecycle.isJoined()) {
      return completedFuture(Optional.empty());
    }
    FailingWorkCollector collector = incarnation.cells.failingWork;
    return isFinalized()
        ? scope.limitWait(
            collector.listFleetEntries().thenApply(Optional::of),
            FLEET_QUERY_TIMEOUT,
            Optional.empty())
        : completedFuture(Optional.of(collector.listLocalEntries()));
  }

  @Override
  public void countResponse(int status) {
    counters.countResponse(status);
  }

  @Override
  public List<OwnerRoutes> listRoutes() {
    return incarnation == null ? List.of() : incarnation.reporter.listRoutes();
  }

  @Override
  public CompletableFuture<GateDecision> checkRolloutGate(GateQuery query) {
    GateDecision notReady =
        GateDecision.forReasons(List.of("Node " + config.nodeId() + " is not ready"));
    return incarnation == null || !isReady()
        ? completedFuture(notReady)
        : scope.limitWait(incarnation.rollout.gate.checkGate(query), FLEET_QUERY_TIMEOUT, notReady);
  }

  @Override
  public CompletableFuture<Void> drain() {
    drainRequested = true;
    if (incarnation == null) {
      drained.complete(null);
    } else {
      scope.spawn(incarnation.leave.drainShards().thenRun(() -> drained.complete(null)));
    }
    return drained;
  }

  @Override
  public CompletableFuture<Void> stop() {
    stopRequested = true;
    scope.spawn(drain());
    if (incarnation == null) {
      finishStop();
    } else {
      incarnation.leave.retireLease();
    }
    return stopped;
  }

  private Bucket createBucket() {
    return new Bucket(scope, environment.store(), clock, counters, bucketLocation);
  }

  private void startIncarnation(Optional<String> predecessor) {
    var lifecycle = new Lifecycle(environment, this::handleIncarnationEnd);
    var context =
        new IncarnationContext(config, environment, clock, counters, lifecycle, new Registry());
    Incarnation next;
    try {
      next = new Incarnation(context, identity, history, finalized);
    } catch (RuntimeException | Error failure) {
      lifecycle.getScope().close();
      predecessor.ifPresent(this::scheduleRejoin);
      throw failure;
    }
    incarnation = next;
    counters.increment(Counters.Event.INCARNATIONS_STARTED);
    if (config.schema().getMembersCount() == 0) {
      ApplicationCheck.watchForApplication(next.cluster.membership, () -> scope.spawn(drain()));
    }
    if (drainRequested) {
      scope.spawn(drain());
    }
    context
        .scope()
        .spawn(
            next.join.startServing(predecessor, isWarmedUp).thenRun(() -> started.complete(null)));
  }

  private void handleIncarnationEnd() {
    Incarnation ended = requireNonNull(incarnation);
    finalized |= ended.cluster.membership.isFinalizationKnown();
    incarnation = null;
    // A step that fails is reported, and must not prevent the others or the rejoin.
    List.<Runnable>of(
            () -> ended.cells.subscriptions.failSubscriptions(NOT_JOINED.getError()),
            () -> ended.cells.router.failPendingRequests(NOT_JOINED),
            ended.dispatcher::failPendingRequests,
            environment.executor()::releaseResults,
            environment.executor().getTaskExecutor()::interruptAttempts)
        .forEach(scope::runGuarded);
    if (drainRequested) {
      drained.complete(null);
    }
    if (stopRequested) {
      finishStop();
    } else {
      scheduleRejoin(ended.address.incarnation());
    }
  }

  private void scheduleRejoin(String predecessor) {
    scope.spawn(
        scope
            .sleep(rejoinBackoff.computeNextDelay())
            .thenCompose(_ -> scope.waitUntil(() -> !environment.executor().isExhausted()))
            .thenRun(() -> startIncarnation(Optional.of(predecessor))));
  }

  /** Ends all activity at once, as a crash does. No pending future completes afterwards. */
  public void close() {
    if (incarnation != null) {
      incarnation.lifecycle.getScope().close();
    }
    scope.close();
  }

  private void finishStop() {
    scope.close();
    stopped.complete(null);
  }
}
