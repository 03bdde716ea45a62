package io.cellfleet.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.lifecycle.IncarnationContext;
import io.cellfleet.core.base.lifecycle.Registry;
import io.cellfleet.core.base.time.EpochClock;
import io.cellfleet.core.cluster.membership.PeerAuthorizer;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerResponse;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes and authorizes the requests of peers, and passes each to its registered handler. */
final class PeerRequestDispatcher {
  private static final Logger logger = LoggerFactory.getLogger(PeerRequestDispatcher.class);

  private static final int MAX_INLINE_PARSE_BYTES = 128 << 10;

  private final TaskScope scope;
  private final String incarnation;
  private final Registry registry;
  private final EpochClock epochClock;
  private final PeerAuthorizer authorizer;
  private final Map<Long, CompletableFuture<ByteString>> pendingResponses = new LinkedHashMap<>();
  private long requestCount;

  PeerRequestDispatcher(IncarnationContext context, PeerAuthorizer authorizer) {
    scope = context.scope();
    incarnation = context.incarnation();
    registry = context.registry();
    epochClock = context.clock().getEpochClock();
    this.authorizer = authorizer;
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
              response.complete(addEpoch(body).build().toByteString());
            }));
    return response;
  }

  /** Only a forwarded request's answer can cause a change. A relayed one has its owner's epoch. */
  private PeerResponse.Builder addEpoch(PeerResponse.Builder body) {
    return body.hasForward() && body.getEpoch() == 0 ? body.setEpoch(epochClock.getEpoch()) : body;
  }

  /** Answers every request in progress without a body, which leaves its outcome unknown. */
  void failPendingRequests() {
    List.copyOf(pendingResponses.values()).forEach(response -> response.complete(ByteString.EMPTY));
  }

  private CompletableFuture<PeerResponse.Builder> dispatchIfAuthorized(
      PeerRequest request, long waitedNanos) {
    CompletableFuture<Boolean> authorization =
        request.getReceiver().equals(incarnation)
            ? authorizer.authorizeRequest(request)
            : completedFuture(false);
    return authorization.thenCompose(authorized -> {
      if (!authorized) {
        return completedFuture(PeerResponse.newBuilder());
      }
      epochClock.advanceTo(request.getEpoch());
      return registry.handlePeerRequest(request, waitedNanos);
    });
  }

  /** The result shares {@code bytes}, so the event loop does not copy the state in a handoff. */
  private static PeerRequest parseRequest(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return PeerRequest.parseFrom(input);
    } catch (IOException failure) {
      logger.warn(
          "Ignoring a malformed peer request of size={}: {}", bytes.size(), failure.toString());
      return PeerRequest.getDefaultInstance();
    }
  }
}
