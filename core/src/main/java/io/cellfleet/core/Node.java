package io.cellfleet.core;

import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.routing.ClientResponse;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.operations.history.ChangeFeed;
import io.cellfleet.core.operations.rollout.GateDecision;
import io.cellfleet.core.operations.rollout.GateQuery;
import io.cellfleet.core.operations.rollout.RolloutObject;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.FailingWorkList;
import io.cellfleet.core.proto.NodeDescription;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One member of a fleet, as its host drives it.
 *
 * <p>Not thread-safe. Every method is called, and every future completes, on the node's event loop.
 */
public interface Node {
  /**
   * Checks the bucket and joins the fleet. Completes when the node is ready; fails, with a message
   * for the operator, if the bucket is unusable or the fleet runs an unrelated application.
   */
  CompletableFuture<Void> start();

  /** Serves a client's request for any cell. Completes normally within 10 seconds, in any state. */
  default CompletableFuture<CellResponse> handleClientRequest(CellRequest request) {
    return handleClientRequest(ClientRequest.of(request), 0)
        .thenApply(ClientResponse::toCellResponse);
  }

  /** Serves a client's request that has already used {@code waitedNanos} of its deadline. */
  CompletableFuture<ClientResponse> handleClientRequest(ClientRequest request, long waitedNanos);

  /**
   * Sends the results of {@code query}, which is marked as subscribed, to {@code subscriber}.
   * Within 10 seconds of a write's acknowledgement, it gets a result that includes the write, or a
   * failure. It may get a failure before this method returns. The first result or failure has a
   * request's deadline, of which {@code waitedNanos} are already used.
   */
  Subscription subscribe(ClientRequest query, long waitedNanos, Subscriber subscriber);

  /** Notes that a request has waited {@code delayNanos} for the event loop. */
  void recordQueueingDelay(long delayNanos);

  /** Serves an authenticated peer's request. Always completes normally. */
  default CompletableFuture<ByteString> handlePeerRequest(ByteString request) {
    return handlePeerRequest(request, 0);
  }

  /** Serves a peer's request that has waited {@code waitedNanos} for the event loop. */
  CompletableFuture<ByteString> handlePeerRequest(ByteString request, long waitedNanos);

  /** Returns the current incarnation's address and secret. They change when the node rejoins. */
  Optional<PeerAddress> getPeerAddress();

  /**
   * Returns whether the lease is live, and the node is neither draining nor restoring after a cold
   * start.
   */
  boolean isReady();

  /**
   * Like {@link #isReady}, after at most 1 s in which the store or a peer shows that the node is
   * not fenced.
   */
  CompletableFuture<Boolean> confirmReadiness();

  /** Returns whether the node has joined, and has renewed its lease in time. */
  boolean hasLiveLease();

  /** Returns whether a live peer runs another version of the application. */
  boolean hasMixedAppVersions();

  /**
   * Returns the id that tells this fleet from others, or an empty string before the first join.
   * Thread-safe.
   */
  String getFleetId();

  /**
   * Returns the highest recent date of the store that this node has seen, or 0. A client computes
   * {@link ClientRequest#maxDeadlineDateSeconds} from it.
   */
  long getDateSeconds();

  /**
   * Returns the incarnation and {@code renewal_count} of this node's published lease, as one
   * string. It is empty while the node joins.
   */
  String getLeaseVersion();

  /**
   * Completes with true only if this node has the bucket of the fleet that had {@code fleetId}, and
   * not a copy from before {@code leaseVersion}, which is empty or from a node of that fleet.
   */
  CompletableFuture<Boolean> isSuccessorOf(String fleetId, String leaseVersion);

  /**
   * Returns whether this node knows that the cluster version is finalized, so that no node of the
   * previous release is or becomes its peer. Once true, it stays true.
   */
  boolean isFinalized();

  /**
   * Finalizes the cluster version, even if that is postponed, unless a node of the previous release
   * is live. A result that is not finalized and names no such node leaves the outcome unknown.
   * Fails with {@code CorruptObjectException} if the schema is damaged. Idempotent.
   */
  CompletableFuture<ClusterVersionStatus> finalizeClusterVersion();

  /**
   * Checks that the application can read the cells of a backup that has {@code backupSchema}, and
   * records that schema unless {@code dryRun} is set. Completes after a round trip to the store.
   * Fails with {@link IllegalArgumentException} if the cells must not be restored.
   */
  CompletableFuture<Void> importSchema(RecordedSchema backupSchema, boolean dryRun);

  /** Returns the access to the bucket's record of restores. */
  RestoreRecordStore getRestoreRecords();

  /** Reads the date that tells this node's bucket from its copies, or 0 if it has no origin. */
  CompletableFuture<Long> readOriginDateSeconds();

  /** Returns the bucket's record of rollouts, or nothing if this node cannot read it in time. */
  default CompletableFuture<Optional<RolloutObject>> readRolloutObject() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Writes the record of rollouts if it still has the ETag of {@code update}. Returns it as it is
   * afterwards, or nothing if the outcome is unknown.
   */
  default CompletableFuture<Optional<RolloutObject>> writeRolloutObject(RolloutObject update) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns the access to the bucket's history, if this node has a bucket. */
  default Optional<ChangeFeed> findChangeFeed() {
    return Optional.empty();
  }

  NodeReport getReport();

  /**
   * Describes this node and asks every peer to do so. The result is at most about two seconds old.
   */
  CompletableFuture<List<NodeDescription>> describeFleet();

  /**
   * Adds a cell API response to the report, also one that the host gave without calling this node.
   * Thread-safe.
   */
  default void countResponse(int status) {}

  /**
   * Returns the failing messages, continuations and tasks of every node, or nothing if this node
   * has not joined. Until the cluster version is finalized, the list has only this node's.
   */
  default CompletableFuture<Optional<FailingWorkList>> listFailingWork() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Notes, for the rollout gate, that the host has refused a request for its method or kind. */
  default void recordRefusedMethod(CellRequest request) {}

  /** Returns the owners that this node knows, as hints for clients. */
  List<OwnerRoutes> listRoutes();

  /** Decides whether a further node may be drained now. */
  CompletableFuture<GateDecision> checkRolloutGate(GateQuery query);

  /**
   * Gives up every shard, and completes when the node owns none. It goes on forwarding. Idempotent.
   */
  CompletableFuture<Void> drain();

  /**
   * Drains, answers the requests in progress and ends the lease. Does not complete while the bucket
   * is unreachable; exiting without it is as safe as a crash.
   */
  CompletableFuture<Void> stop();
}
