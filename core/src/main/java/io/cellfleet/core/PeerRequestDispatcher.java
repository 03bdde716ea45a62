package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cell.execution.CellRunner;
import io.cellfleet.core.cluster.health.PeerObserver;
import io.cellfleet.core.cluster.membership.BucketChallenger;
import io.cellfleet.core.cluster.membership.FleetDiscovery;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerAuthorizer;
import io.cellfleet.core.cluster.membership.StatusExchange;
import io.cellfleet.core.log.LogHost;
import io.cellfleet.core.log.SealedLogs;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.SealedLogQuery;
import io.cellfleet.core.shard.activity.ActivityMonitor;
import io.cellfleet.core.shard.handoff.HandoffReceiver;
import io.cellfleet.core.shard.ownership.RouteTable;
import io.cellfleet.core.shard.recovery.ClaimPrefetcher;
import io.cellfleet.core.shard.recovery.PeerProber;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Decodes the requests of peers and passes each to its component. */
final class PeerRequestDispatcher {
  private static final int MAX_INLINE_PARSE_BYTES = 128 << 10;

  private final TaskScope scope;
  private final LeaseKeeper lease;
  private final Membership membership;
  private final PeerAuthorizer authorizer;
  private final BucketChallenger challenger;
  private final ExpiryHorizon horizon;
  private final FleetDiscovery discovery;
  private final RouteTable routes;
  private final StatusExchange statuses;
  private final ActivityMonitor activity;
  private final LogHost logHost;
  private final PeerProber prober;
  private final PeerObserver observer;
  private final ClaimPrefetcher prefetcher;
  private final SealedLogs sealedLogs;
  private final CellRunner runner;
  private final HandoffReceiver receiver;
  private final Reporter reporter;
  private final Map<Long, CompletableFuture<ByteString>> pendingResponses = new LinkedHashMap<>();
  private long requestCount;

  PeerRequestDispatcher(
      TaskScope scope,
      LeaseKeeper lease,
      Membership membership,
      PeerAuthorizer authorizer,
      BucketChallenger challenger,
      ExpiryHorizon horizon,
      FleetDiscovery discovery,
      RouteTable routes,
      StatusExchange statuses,
      ActivityMonitor activity,
      LogHost logHost,
      PeerProber prober,
      PeerObserver observer,
      ClaimPrefetcher prefetcher,
      SealedLogs sealedLogs,
      CellRunner runner,
      HandoffReceiver receiver,
      Reporter reporter) {
    this.scope = scope;
    this.lease = lease;
    this.membership = membership;
    this.authorizer = authorizer;
    this.challenger = challenger;
    this.horizon = horizon;
    this.discovery = discovery;
    this.routes = routes;
    this.statuses = statuses;
    this.activity = activity;
    this.logHost = logHost;
    this.prober = prober;
    this.observer = observer;
    this.prefetcher = prefetcher;
    this.sealedLogs = sealedLogs;
    this.runner = runner;
    this.receiver = receiver;
    this.reporter = reporter;
  }

  CompletableFuture<ByteString> handleRequest(ByteString bytes, long waitedNanos) {
    var response = new CompletableFuture<ByteString>();
    long requestNumber = ++requestCount;
    pendingResponses.put(requestNumber, response);
    CompletableFuture<PeerRequest> parsed =
        bytes.size() <= MAX_INLINE_PARSE_BYTES
            ? completedFuture(parseRequest(bytes))
            : scope.compute(() -> parseRequest(bytes));
    scope.spawn(
        parsed
            .thenCompose(request -> dispatchIfAuthorized(request, waitedNanos))
            .thenAccept(body -> {
              pendingResponses.keySet().remove(requestNumber);
              response.complete(body.build().toByteString());
            }));
    return response;
  }

  /** Answers every request in progress without a body, which leaves its outcome unknown. */
  void failPendingRequests() {
    List.copyOf(pendingResponses.values()).forEach(response -> response.complete(ByteString.EMPTY));
  }

  private CompletableFuture<PeerResponse.Builder> dispatchIfAuthorized(
      PeerRequest request, long waitedNanos) {
    CompletableFuture<Boolean> authorization =
        request.getReceiver().equals(lease.getIncarnation())
            ? authorizer.authorizeRequest(request)
            : completedFuture(false);
    return authorization.thenCompose(authorized ->
        authorized
            ? dispatchRequest(request, waitedNanos)
            : completedFuture(PeerResponse.newBuilder()));
  }

  private CompletableFuture<PeerResponse.Builder> dispatchRequest(
      PeerRequest request, long waitedNanos) {
    PeerResponse.Builder response = PeerResponse.newBuilder();
    return switch (request.getBodyCase()) {
      case FORWARD ->
          runner.handleAttempt(request.getForward(), waitedNanos).thenApply(response::setForward);
      case STATUS ->
          completedFuture(
              response.setStatus(statuses.handleStatus(request.getSender(), request.getStatus())));
      case ENDED_LEASE -> {
        membership.observeLease(request.getEndedLease());
        if (request.getEndedLease().getIncarnation().equals(request.getReceiver())) {
          lease.handleFenced(request.getEndedLease());
        }
        yield completedFuture(response.setConfirmed(true));
      }
      case PROBE_INCARNATION ->
          prober.checkProcessGone(request.getProbeIncarnation()).thenApply(response::setConfirmed);
      case HEARTBEAT ->
          completedFuture(
              response.setHeartbeat(
                  observer.answerHeartbeat(request.getHeartbeat()).toBuilder()
                      .setCallerFenced(
                          membership.findEndedLease(request.getSender()).isPresent())));
      case OBSERVE_INCARNATION ->
          observer.observePeer(request.getObserveIncarnation()).thenApply(response::setObservation);
      case PENDING_RECOVERY -> {
        prefetcher.prefetchResult(request.getPendingRecovery());
        yield completedFuture(response.setConfirmed(true));
      }
      case CLAIMED_ROUTES -> {
        request.getClaimedRoutes().getRoutesList().forEach(routes::updateRoute);
        yield completedFuture(response.setConfirmed(true));
      }
      case SEALED_LOG_QUERY -> answerSealedLogQuery(request.getSealedLogQuery());
      case HANDOFF_OFFER -> {
        receiver
            .handleOffer(request.getHandoffOffer())
            .ifPresentOrElse(
                response::setReservedBytes,
                () -> response.setProjectedShare(receiver.getProjectedShare()));
        yield completedFuture(response);
      }
      case HANDOFF_CHUNK ->
          receiver.handleChunk(request.getHandoffChunk()).thenApply(response::setConfirmed);
      case HANDOFF_COMPLETION -> {
        receiver.handleCompletion(request.getHandoffCompletion());
        yield completedFuture(response.setConfirmed(true));
      }
      case OPEN_LOG ->
          logHost.openSharedLog().thenApply(log -> log.map(response::setLog).orElse(response));
      case APPEND -> logHost.appendRecords(request.getAppend()).thenApply(response::setAppend);
      case FENCE_LOG_CLIENT ->
          completedFuture(
              response.setRetainedRecords(
                  RecordBlock.newBuilder()
                      .addAllRecords(logHost.fenceClient(request.getFenceLogClient()))));
      // The caller then confirms its reads through the bucket.
      case CONFIRM_OWNER -> completedFuture(response.setConfirmed(false));
      case BUCKET_CHALLENGE ->
          challenger
              .answerChallenge(request.getBucketChallenge())
              .thenApply(response::setBucketChallenge);
      case EXPIRY_SAMPLES -> completedFuture(response.setExpirySamples(horizon.exportSamples()));
      case LEASE_QUERY ->
          completedFuture(response.setLeases(discovery.findLeases(request.getLeaseQuery())));
      case DESCRIBE_NODE -> completedFuture(response.setDescription(reporter.describeNode()));
      case SAMPLE_WINDOW_MILLIS ->
          completedFuture(
              response.setMethodSamples(
                  activity.buildSamples(Duration.ofMillis(request.getSampleWindowMillis()))));
      case BODY_NOT_SET -> completedFuture(response);
    };
  }

  /** If the log is damaged, the caller gets no records, reads the log itself and reports that. */
  private CompletableFuture<PeerResponse.Builder> answerSealedLogQuery(SealedLogQuery query) {
    return CorruptObjectException.recoverWith(
        sealedLogs
            .readRecords(query.getLog(), query.getClient())
            .thenApply(records ->
                PeerResponse.newBuilder()
                    .setRetainedRecords(RecordBlock.newBuilder().addAllRecords(records))),
        _ -> completedFuture(PeerResponse.newBuilder()));
  }

  /** The result shares {@code bytes}, so the event loop does not copy the state in a handoff. */
  private static PeerRequest parseRequest(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return PeerRequest.parseFrom(input);
    } catch (IOException _) {
      return PeerRequest.getDefaultInstance();
    }
  }
}
