package io.cellfleet.core.cluster.membership;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.PeerResponse;
import io.cellfleet.core.proto.RelayRequest;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import java.time.Duration;
import java.util.Objects;

/**
 * The messages by which a peer passes on a call whose direct path is broken.
 *
 * <p>Invariant: a relay calls the target directly and at most once, so a call takes at most two
 * hops, and is reported as not sent only if the target will never receive it. It relays only
 * between proven peers, and thereby vouches for the caller; see {@link PeerAuthorizer}.
 */
final class PeerRelay {
  private static final PeerResponse NOT_RELAYED =
      PeerResponse.newBuilder().setNotRelayed(true).build();
  private static final ByteString NOT_RELAYED_BYTES = NOT_RELAYED.toByteString();

  private PeerRelay() {}

  /** Returns whether {@code member} answers on its direct path, and runs a release that relays. */
  static boolean canRelay(Member member) {
    return member.proven
        && member.isResponsive()
        && member.link.getRelay() == null
        && !Releases.isOlder(member.lease);
  }

  static RelayRequest encodeCall(Member target, PeerCall call) {
    return RelayRequest.newBuilder()
        .setTarget(target.getIncarnation())
        .setRequest(call.request())
        .setBulk(call.channel() == PeerTransport.Channel.BULK)
        .setTimeoutMillis(call.timeout().toMillis())
        .setOverloadResponse(Objects.requireNonNullElse(call.overloadResponse(), ByteString.EMPTY))
        .build();
  }

  static PeerCall decodeCall(RelayRequest request) {
    return new PeerCall(
        request.getBulk() ? PeerTransport.Channel.BULK : PeerTransport.Channel.INTERACTIVE,
        request.getRequest(),
        Duration.ofMillis(request.getTimeoutMillis()),
        request.getOverloadResponse().isEmpty() ? null : request.getOverloadResponse(),
        /* heartbeat= */ false);
  }

  /** Returns the relay's response for the {@code reply} of the target. */
  static PeerResponse encodeReply(PeerClient.Reply reply) {
    return reply.possiblyDelivered() ? reply.response() : NOT_RELAYED;
  }

  /** Returns the result of the call to the target, given that of the call to the relay. */
  static PeerResult decodeResult(PeerResult result) {
    return switch (result) {
      case PeerResult.Gone _ -> new PeerResult.NotSent("The relay is gone");
      case PeerResult.Answered(ByteString response) when response.equals(NOT_RELAYED_BYTES) ->
          new PeerResult.NotSent("The relay does not reach the peer");
      case PeerResult.Answered(ByteString response) when response.isEmpty() ->
          new PeerResult.Indeterminate("The relay has no response of the peer");
      case PeerResult.Answered _, PeerResult.NotSent _, PeerResult.Indeterminate _ -> result;
    };
  }
}
