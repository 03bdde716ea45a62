package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.EpochClock;
import io.cellfleet.core.proto.BucketChallenge;
import io.cellfleet.core.proto.HeartbeatRequest;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseQuery;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RelayRequest;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends typed requests to peers, on the path that {@link LinkMonitor} has chosen for each.
 *
 * <p>Invariant: a peer receives nothing but a request for proof until it has shown that it knows
 * the secret of this node's lease; see {@link PeerAuthorizer}. It must also pass the {@link
 * BucketChallenger}. Without that proof it is unreachable, unless a relay has proved it.
 */
public final class PeerClient {
  private static final Logger logger = LoggerFactory.getLogger(PeerClient.class);

  /** The timeout of a small request that the peer answers without waiting for anything. */
  public static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(1);

  private static final long MIN_BULK_BYTES_PER_MILLISECOND = 10_000;

  /**
   * The outcome of a call.
   *
   * @param response has no body unless the peer answered
   * @param possiblyDelivered false only if the peer has not received the request and never will
   */
  public record Reply(PeerResponse response, boolean possiblyDelivered) {}

  private final TaskScope scope;
  private final PeerTransport transport;

  private final Membership membership;
  private final BucketChallenger challenger;
  private final ByteString ownSecret;
  private final EpochClock epochClock;
  private final LinkMonitor links;
  private final Map<String, CompletableFuture<PeerResult>> proofRequests = new HashMap<>();

  public PeerClient(
      TaskScope scope,
      PeerTransport transport,
      Membership membership,
      MassStartDetector massStart,
      BucketChallenger challenger,
      ByteString ownSecret,
      EpochClock epochClock) {
    this.epochClock = epochClock;
    this.challenger = challenger;
    this.scope = scope;
    this.transport = transport;

    this.membership = membership;
    this.ownSecret = ownSecret;
    this.links = new LinkMonitor(scope, membership, massStart, this::sendHeartbeat);
  }

  /** Sends a small request. The response has no body unless the peer answered. */
  public CompletableFuture<PeerResponse> sendControl(Member target, PeerRequest.Builder request) {
    return sendRequest(target, request, CONTROL_TIMEOUT).thenApply(Reply::response);
  }

  public CompletableFuture<Reply> sendRequest(
      Member target, PeerRequest.Builder request, Duration timeout) {
    return sendRequest(target, request, timeout, /* overloadResponse= */ null);
  }

  /** The encoded {@code overloadResponse} replaces a response for which this node has no memory. */
  public CompletableFuture<Reply> sendRequest(
      Member target,
      PeerRequest.Builder request,
      Duration timeout,
      @Nullable ByteString overloadResponse) {
    return sendCall(target, createCall(target, request, timeout, overloadResponse));
  }

  /** Sends a large request, which is encoded off the event loop. */
  public CompletableFuture<PeerResponse> sendBulk(Member target, PeerRequest.Builder request) {
    PeerRequest message = addHeader(target, request);
    return scope
        .compute(message::toByteString)
        .thenCompose(bytes ->
            sendCall(
                target,
                new PeerCall(
                    PeerTransport.Channel.BULK,
                    bytes,
                    CONTROL_TIMEOUT
                        .multipliedBy(2)
                        .plusMillis(bytes.size() / MIN_BULK_BYTES_PER_MILLISECOND),
                    /* overloadResponse= */ null,
                    /* heartbeat= */ false)))
        .thenApply(Reply::response);
  }

  /** Sends a small request to every reachable peer. */
  public CompletableFuture<Void> broadcastRequest(PeerRequest.Builder request) {
    return Futures.runAll(
        membership.listMembers(Member::isReachable), member -> sendControl(member, request));
  }

  /** Tells every peer about a lease that has ended, its holder too, so that none has to read it. */
  public CompletableFuture<Void> announceEndedLease(Lease lease) {
    Member holder = membership.findMember(lease.getIncarnation());
    membership.observeLease(lease);
    if (holder != null) {
      scope.spawn(sendEndedLease(holder, lease));
    }

    return Futures.runAll(
        membership.listMembers(Member::isReachable), member -> sendEndedLease(member, lease));
  }

  /** Returns whether {@code target} has taken note that {@code lease} has ended. */
  public CompletableFuture<Boolean> sendEndedLease(Member target, Lease lease) {
    return sendControl(
            target,
            PeerRequest.newBuilder().setEndedLease(lease.toBuilder().clearSecret().clearRollUps()))
        .thenApply(PeerResponse::getConfirmed);
  }

  /** Passes on the call in a peer's {@code request}, and returns the response for that peer. */
  public CompletableFuture<PeerResponse> relayCall(RelayRequest request) {
    Member target = membership.findMember(request.getTarget());
    CompletableFuture<PeerResult> result =
        target != null && target.proven && target.isDirectlyReachable()
            ? sendOnPath(target, /* relay= */ null, PeerRelay.decodeCall(request))
            : completedFuture(new PeerResult.NotSent("The relay does not reach the peer"));
    return result.thenApply(PeerClient::toReply).thenApply(PeerRelay::encodeReply);
  }

  private PeerRequest addHeader(Member target, PeerRequest.Builder request) {
    return request
        .setSender(membership.getOwnIncarnation())
        .setReceiver(target.getIncarnation())
        .setEpoch(epochClock.getEpoch())
        .build();
  }

  private PeerCall createCall(
      Member target,
      PeerRequest.Builder request,
      Duration timeout,
      @Nullable ByteString overloadResponse) {
    return new PeerCall(
        PeerTransport.Channel.INTERACTIVE,
        addHeader(target, request).toByteString(),
        timeout,
        overloadResponse,
        /* heartbeat= */ request.hasHeartbeat() || request.hasStatus());
  }

  private CompletableFuture<Reply> sendCall(Member target, PeerCall call) {
    return sendOnPath(target, target.link.getRelay(), call)
        .thenApply(result -> {
          Reply reply = toReply(result);
          epochClock.advanceTo(reply.response().getEpoch());
          return reply;
        });
  }

  private static Reply toReply(PeerResult result) {
    return switch (result) {
      case PeerResult.Answered(ByteString response) -> new Reply(parseResponse(response), true);
      case PeerResult.Indeterminate _ -> new Reply(PeerResponse.getDefaultInstance(), true);
      case PeerResult.Gone _, PeerResult.NotSent _ ->
          new Reply(PeerResponse.getDefaultInstance(), false);
    };
  }

  private CompletableFuture<PeerResult> sendHeartbeat(Member target, @Nullable Member relay) {
    PeerRequest.Builder request =
        PeerRequest.newBuilder().setHeartbeat(HeartbeatRequest.getDefaultInstance());
    return sendOnPath(
        target, relay, createCall(target, request, CONTROL_TIMEOUT, /* overloadResponse= */ null));
  }

  /** Sends {@code call} through {@code relay}, or directly if that is null. */
  private CompletableFuture<PeerResult> sendOnPath(
      Member target, @Nullable Member relay, PeerCall call) {
    CompletableFuture<PeerResult> result =
        relay == null ? callAfterProof(target, call) : callThroughRelay(target, relay, call);
    return Objects.equals(relay, target.link.getRelay())
        ? links.trackCall(target, call.heartbeat(), result)
        : result;
  }

  private CompletableFuture<PeerResult> callThroughRelay(
      Member target, Member relay, PeerCall call) {
    PeerRequest request =
        addHeader(relay, PeerRequest.newBuilder().setRelay(PeerRelay.encodeCall(target, call)));
    return sendOnPath(
            relay,
            /* relay= */ null,
            new PeerCall(
                call.channel(),
                request.toByteString(),
                call.timeout(),
                call.overloadResponse(),
                /* heartbeat= */ false))
        .thenApply(PeerRelay::decodeResult);
  }

  private CompletableFuture<PeerResult> callAfterProof(Member target, PeerCall call) {
    if (target.proven) {
      return scope.bind(() ->
          transport.call(
              target.getAddress(),
              call.channel(),
              call.request(),
              call.timeout(),
              call.overloadResponse()));
    }
    return proofRequests
        .computeIfAbsent(target.getIncarnation(), _ -> requestProof(target))
        .thenCompose(result -> {
          proofRequests.keySet().remove(target.getIncarnation());
          if (target.proven) {
            return callAfterProof(target, call);
          }
          return completedFuture(
              result instanceof PeerResult.Gone
                  ? result
                  : new PeerResult.NotSent("The peer has not proved that it uses this bucket"));
        });
  }

  /** Asks {@code target} for this node's own lease. */
  private CompletableFuture<PeerResult> requestProof(Member target) {
    LeaseQuery.Builder query =
        LeaseQuery.newBuilder().addIncarnations(membership.getOwnIncarnation());
    return callWithoutProof(target, PeerRequest.newBuilder().setLeaseQuery(query), CONTROL_TIMEOUT)
        .thenCompose(result -> {
          target.answeredProofRequest |= result instanceof PeerResult.Answered;
          boolean knowsSecret =
              result instanceof PeerResult.Answered(ByteString response)
                  && parseResponse(response).getLeases().getLeasesList().stream()
                      .anyMatch(lease -> lease.getSecret().equals(ownSecret));
          if (!knowsSecret || target.foreign) {
            return completedFuture(result);
          }
          return challenger
              .verifyPeer(target, challenge -> sendChallenge(target, challenge))
              .thenApply(verified -> {
                target.proven |= verified && !target.foreign;
                return result;
              });
        });
  }

  private CompletableFuture<Optional<PeerResponse>> sendChallenge(
      Member target, BucketChallenge challenge) {
    return callWithoutProof(
            target,
            PeerRequest.newBuilder().setBucketChallenge(challenge),
            challenge.hasRaceId() ? BucketChallenger.TIMEOUT : CONTROL_TIMEOUT)
        .thenApply(result ->
            result instanceof PeerResult.Answered(ByteString response)
                ? Optional.of(parseResponse(response))
                : Optional.empty());
  }

  private CompletableFuture<PeerResult> callWithoutProof(
      Member target, PeerRequest.Builder request, Duration timeout) {
    ByteString bytes = addHeader(target, request).toByteString();
    return scope.bind(() ->
        transport.call(target.getAddress(), PeerTransport.Channel.INTERACTIVE, bytes, timeout));
  }

  private static PeerResponse parseResponse(ByteString response) {
    try {
      return PeerResponse.parseFrom(response);
    } catch (InvalidProtocolBufferException failure) {
      logger.warn(
          "Ignoring a malformed peer response of size={}: {}", response.size(), failure.toString());
      return PeerResponse.getDefaultInstance();
    }
  }
}
