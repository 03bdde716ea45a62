package io.cellfleet.core.witness;

import io.cellfleet.core.async.TaskScope;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Priority;
import io.cellfleet.core.bucket.Versioned;
import io.cellfleet.core.membership.Membership;
import io.cellfleet.core.proto.LeaseState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** This node as the witness of its peers. */
public final class WitnessService {
  /** How long a witness confirms after the start of a request that found the lease unfenced. */
  static final Duration GRANT_PERIOD = Duration.ofMillis(1_450);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(450);

  /**
   * An owner asks before its lease names this node, so polling also continues this long after a
   * request.
   */
  private static final Duration REQUEST_TTL = Duration.ofSeconds(5);

  private static final class Grant {
    long pollStartNanos;
    long requestNanos;
  }

  private final TaskScope scope;
  private final Membership membership;
  private final Map<String, Grant> grants = new HashMap<>();
  private long lastRequestNanos;

  public WitnessService(TaskScope scope, Membership membership) {
    this.scope = scope;
    this.membership = membership;
  }

  /** Returns whether {@code owner} may answer the reads that it received before it asked. */
  public boolean confirmOwner(String owner) {
    Grant grant = grants.get(owner);
    if (grant == null) {
      grant = new Grant();
      grants.put(owner, grant);
      pollLease(owner, grant);
    }
    lastRequestNanos = scope.readNanos();
    grant.requestNanos = lastRequestNanos;
    boolean revoked = membership.findMember(owner) == null;
    return !revoked && !scope.hasElapsed(grant.pollStartNanos, GRANT_PERIOD);
  }

  /** Returns whether no owner has asked within {@code duration}. */
  public boolean isIdleFor(Duration duration) {
    return scope.hasElapsed(lastRequestNanos, duration);
  }

  private void pollLease(String owner, Grant grant) {
    // The grant counts from before the request, because the response may be delayed for any time.
    long startNanos = scope.readNanos();
    CompletableFuture<Void> poll =
        membership
            .refreshLease(owner, Priority.OWNERSHIP)
            .thenApply(Versioned::value)
            .thenAccept(lease -> {
              boolean needed =
                  lease.getWitnessesList().contains(membership.getOwnIncarnation())
                      || !scope.hasElapsed(grant.requestNanos, REQUEST_TTL);
              if (lease.getState() == LeaseState.LIVE && needed) {
                grant.pollStartNanos = startNanos;
                scope.scheduleAfter(
                    startNanos, scope.addJitter(POLL_INTERVAL), () -> pollLease(owner, grant));
              } else {
                grants.remove(owner);
              }
            });
    scope.spawn(CorruptObjectException.handleWith(poll, _ -> grants.remove(owner)));
  }
}
