package io.cellfleet.core.storage.reader;

import io.cellfleet.core.proto.Lease;
import java.time.Duration;

/** The bucket alone does not tell whether a failed node's last writes count. */
public final class RecoveryPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RecoveryPendingException(Lease owner, Duration timeout) {
    super(
        ("The recovery of node %s (incarnation %s) has begun, and has not finished within %d s."
                + " Only it decides whether that node's last writes count. Start a node on this bucket, and then repeat the command")
            .formatted(owner.getNodeId(), owner.getIncarnation(), timeout.toSeconds()));
  }
}
