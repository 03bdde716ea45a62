package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.BucketChallenge;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseQuery;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends typed requests to peers, and records in {@link Membership} whether they answer.
 *
 * <p>Invariant: a peer receives nothing but a request for proof until it has shown that it knows
 * the secret of this node's lease; see {@link PeerAuthorizer}. It must also pass the {@link
 * BucketChallenger}. Without that proof it is unreachable.
 */
public final class PeerClient {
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
  private final Map<String, CompletableFuture<PeerResult>> proofRequests = new HashMap<>();

  public PeerClient(
      TaskScope scope,
      PeerTransport transport,
      Membership membership,
      BucketChallenger challenger,
      ByteString ownSecret) {
    this.challenger = challenger;
    this.scope = scope;
    this.transport = transport;

    this.membership = membership;
    this.ownSecret = ownSecret;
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
    return sendBytes(
        target,
        PeerTransport.Channel.INTERACTIVE,
        addHeader(target, request).toByteString(),
        timeout,
        overloadResponse);
  }

  /** Sends a large request, which is encoded off the event loop. */
  public CompletableFuture<PeerResponse> sendBulk(Member target, PeerRequest.Builder request) {
    PeerRequest message = addHeader(target, request);
    return scope
        .compute(message::toByteString)
        .thenCompose(bytes ->
            sendBytes(
                target,
                PeerTransport.Channel.BULK,
                bytes,
                CONTROL_TIMEOUT
                    .multipliedBy(2)
                    .plusMillis(bytes.size() / MIN_BULK_BYTES_PER_MILLISECOND),
                /* overloadResponse= */ null))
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

  private PeerRequest addHeader(Member target, PeerRequest.Builder request) {
    return request
        .setSender(membership.getOwnIncarnation())
        .setReceiver(target.getIncarnation())
        .build();
  }

  private CompletableFuture<Reply> sendBytes(
      Member target,
      PeerTransport.Channel channel,
      ByteString request,
      Duration timeout,
      @Nullable ByteString overloadResponse) {
    return target
        .trackCall(callAfterProof(target, channel, request, timeout, overloadResponse))
        .thenApply(result -> {
          membership.recordCallResult(target, result);
          return switch (result) {
            case PeerResult.Answered(ByteString response) ->
                new Reply(parseResponse(response), true);
            case PeerResult.Indeterminate _ -> new Reply(PeerResponse.getDefaultInstance(), true);
            case PeerResult.Gone _, PeerResult.NotSent _ ->
                new Reply(PeerResponse.getDefaultInstance(), false);
          };
        });
  }

  private CompletableFuture<PeerResult> callAfterProof(
      Member target,
      PeerTransport.Channel channel,
      ByteString request,
      Duration timeout,
      @Nullable ByteString overloadResponse) {
    if (target.proven) {
      return scope.bind(
          () -> transport.call(target.getAddress(), channel, request, timeout, overloadResponse));
    }
    return proofRequests
        .computeIfAbsent(target.getIncarnation(), _ -> requestProof(target))
        .thenCompose(result -> {
          proofRequests.keySet().remove(target.getIncarnation());
          if (target.proven) {
            return callAfterProof(target, channel, request, timeout, overloadResponse);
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
    } catch (InvalidProtocolBufferException _) {
      return PeerResponse.getDefaultInstance();
    }
  }
}
