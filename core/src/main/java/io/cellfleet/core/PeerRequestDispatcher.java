package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.SealedLogQuery;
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

  private final Components components;
  private final Reporter reporter;
  private final Map<Long, CompletableFuture<ByteString>> pendingResponses = new LinkedHashMap<>();
  private long requestCount;

  PeerRequestDispatcher(TaskScope scope, Components components, Reporter reporter) {
    this.reporter = reporter;
    this.scope = scope;

    this.components = components;
  }

  CompletableFuture<ByteString> handleRequest(ByteString bytes) {
    var response = new CompletableFuture<ByteString>();
    long requestNumber = ++requestCount;
    pendingResponses.put(requestNumber, response);
    CompletableFuture<PeerRequest> parsed =
        bytes.size() <= MAX_INLINE_PARSE_BYTES
            ? completedFuture(parseRequest(bytes))
            : scope.compute(() -> parseRequest(bytes));
    scope.spawn(
        parsed
            .thenCompose(this::dispatchIfAuthorized)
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

  private CompletableFuture<PeerResponse.Builder> dispatchIfAuthorized(PeerRequest request) {
    CompletableFuture<Boolean> authorization =
        request.getReceiver().equals(components.address.incarnation())
            ? components.authorizer.authorizeRequest(request)
            : completedFuture(false);
    return authorization.thenCompose(authorized ->
        authorized ? dispatchRequest(request) : completedFuture(PeerResponse.newBuilder()));
  }

  private CompletableFuture<PeerResponse.Builder> dispatchRequest(PeerRequest request) {
    PeerResponse.Builder response = PeerResponse.newBuilder();
    return switch (request.getBodyCase()) {
      case FORWARD ->
          components.runner.handleAttempt(request.getForward()).thenApply(response::setForward);
      case STATUS ->
          completedFuture(
              response.setStatus(
                  components.statuses.handleStatus(request.getSender(), request.getStatus())));
      case ENDED_LEASE -> {
        components.membership.observeLease(request.getEndedLease());
        if (request.getEndedLease().getIncarnation().equals(request.getReceiver())) {
          components.lease.handleFenced(request.getEndedLease());
        }
        yield completedFuture(response.setConfirmed(true));
      }
      case PROBE_INCARNATION ->
          components
              .prober
              .checkProcessGone(request.getProbeIncarnation())
              .thenApply(response::setConfirmed);
      case HEARTBEAT ->
          completedFuture(
              response.setHeartbeat(components.observer.answerHeartbeat(request.getHeartbeat())));
      case OBSERVE_INCARNATION ->
          components
              .observer
              .observePeer(request.getObserveIncarnation())
              .thenApply(response::setObservation);
      case PENDING_RECOVERY -> {
        components.prefetcher.prefetchResult(request.getPendingRecovery());
        yield completedFuture(response.setConfirmed(true));
      }
      case CLAIMED_ROUTES -> {
        request.getClaimedRoutes().getRoutesList().forEach(components.routes::updateRoute);
        yield completedFuture(response.setConfirmed(true));
      }
      case SEALED_LOG_QUERY -> answerSealedLogQuery(request.getSealedLogQuery());
      case HANDOFF_OFFER -> {
        components
            .receiver
            .handleOffer(request.getHandoffOffer())
            .ifPresentOrElse(
                response::setReservedBytes,
                () -> response.setProjectedShare(components.receiver.getProjectedShare()));
        yield completedFuture(response);
      }
      case HANDOFF_CHUNK ->
          components
              .receiver
              .handleChunk(request.getHandoffChunk())
              .thenApply(response::setConfirmed);
      case HANDOFF_COMPLETION -> {
        components.receiver.handleCompletion(request.getHandoffCompletion());
        yield completedFuture(response.setConfirmed(true));
      }
      case OPEN_LOG ->
          components
              .logHost
              .openSharedLog()
              .thenApply(log -> log.map(response::setLog).orElse(response));
      case APPEND ->
          components.logHost.appendRecords(request.getAppend()).thenApply(response::setAppend);
      case FENCE_LOG_CLIENT ->
          completedFuture(
              response.setRetainedRecords(
                  RecordBlock.newBuilder()
                      .addAllRecords(components.logHost.fenceClient(request.getFenceLogClient()))));
      case CONFIRM_OWNER ->
          completedFuture(
              response.setConfirmed(components.witnessService.confirmOwner(request.getSender())));
      case LEASE_QUERY ->
          completedFuture(
              response.setLeases(components.discovery.findLeases(request.getLeaseQuery())));
      case DESCRIBE_NODE -> completedFuture(response.setDescription(reporter.describeNode()));
      case SAMPLE_WINDOW_MILLIS ->
          completedFuture(
              response.setMethodSamples(
                  components
                      .activity
                      .getMethods()
                      .buildSamples(Duration.ofMillis(request.getSampleWindowMillis()))));
      case BODY_NOT_SET -> completedFuture(response);
    };
  }

  /** If the log is damaged, the caller gets no records, reads the log itself and reports that. */
  private CompletableFuture<PeerResponse.Builder> answerSealedLogQuery(SealedLogQuery query) {
    return CorruptObjectException.recoverWith(
        components
            .sealedLogs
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
