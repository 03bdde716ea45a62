package io.cellfleet.simulator.environment;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.List;

/** Between nodes of different buckets, nothing passes but a request for proof and its refusal. */
public final class FleetsStaySeparate {
  private FleetsStaySeparate() {}

  /** Checks a call that {@code receiver} has answered. */
  public static void checkCall(
      NodeProcess caller, NodeProcess receiver, ByteString requestBytes, ByteString response) {
    if (caller.getConfig().zone().equals(receiver.getConfig().zone())) {
      return;
    }
    PeerRequest request = Messages.parsePeerRequest(requestBytes);
    if (request.hasSenderLease()
        || !request.getLeaseQuery().getIncarnationsList().equals(List.of(request.getSender()))
        || !response.isEmpty()) {
      throw new InvariantViolation(
          FleetsStaySeparate.class,
          "nodes of different buckets exchanged " + request.getBodyCase(),
          "caller=" + caller + " receiver=" + receiver);
    }
  }
}
