package io.cellfleet.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.cluster.membership.Member;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.cluster.membership.PeerClient;
import io.cellfleet.core.proto.AppendRequest;
import io.cellfleet.core.proto.AppendResponse;
import io.cellfleet.core.proto.LogDescriptor;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Calls the {@link LogHost} of any incarnation, this one included. An empty result means no answer.
 */
public final class LogClient {
  /** A throttled writer may take long; {@link BatchSender} notices a failed one much sooner. */
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(8);

  private final LogHost localHost;
  private final Membership membership;
  private final PeerClient peers;

  public LogClient(LogHost localHost, Membership membership, PeerClient peers) {
    this.localHost = localHost;
    this.membership = membership;
    this.peers = peers;
  }

  public CompletableFuture<Optional<List<LogRecord>>> fenceClient(String writer, String client) {
    return isLocal(writer)
        ? completedFuture(Optional.of(localHost.fenceClient(client)))
        : callWriter(
            writer,
            PeerRequest.newBuilder().setFenceLogClient(client),
            PeerClient.CONTROL_TIMEOUT,
            PeerResponse::hasRetainedRecords,
            response -> response.getRetainedRecords().getRecordsList());
  }

  CompletableFuture<Optional<LogDescriptor>> openSharedLog(String writer) {
    return isLocal(writer)
        ? localHost.openSharedLog()
        : callWriter(
            writer,
            PeerRequest.newBuilder().setOpenLog(true),
            APPEND_TIMEOUT,
            PeerResponse::hasLog,
            PeerResponse::getLog);
  }

  CompletableFuture<Optional<AppendResponse>> appendRecords(String writer, AppendRequest request) {
    return isLocal(writer)
        ? localHost.appendRecords(request).thenApply(Optional::of)
        : callWriter(
            writer,
            PeerRequest.newBuilder().setAppend(request),
            APPEND_TIMEOUT,
            PeerResponse::hasAppend,
            PeerResponse::getAppend);
  }

  private boolean isLocal(String writer) {
    return writer.equals(membership.getOwnIncarnation());
  }

  private <T> CompletableFuture<Optional<T>> callWriter(
      String writer,
      PeerRequest.Builder request,
      Duration timeout,
      Predicate<PeerResponse> hasBody,
      Function<PeerResponse, T> getBody) {
    Member member = membership.findMember(writer);
    return member == null || !member.isReachable()
        ? completedFuture(Optional.empty())
        : peers
            .sendRequest(member, request, timeout)
            .thenApply(reply -> Optional.of(reply.response()).filter(hasBody).map(getBody));
  }
}
