package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseKeeper;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses to start a node that shares no cell type with the running fleet, because it would take
 * shards whose cells it cannot serve. It only reads, so a refused node does not affect the fleet.
 *
 * @param cellTypes the starting node's cell types
 */
public record ApplicationCheck(TaskScope scope, LeaseStore leases, List<String> cellTypes) {
  private static final Logger logger = LoggerFactory.getLogger(ApplicationCheck.class);

  /** Incarnation ids are random, so the first ones of a listing are a sample of the fleet. */
  private static final int MAX_LEASE_COUNT = 8;

  /** Fails with {@link IllegalStateException} if the node must not join. */
  public CompletableFuture<Void> checkFleet() {
    return leases
        .listIncarnations(Priority.OWNERSHIP)
        .thenCompose(
            listed -> readApplicationLeases(listed.stream().limit(MAX_LEASE_COUNT).toList()))
        .thenCompose(sample ->
            sample.isEmpty() || sample.stream().anyMatch(this::sharesCellType)
                ? completedFuture(null)
                : failIfRenewed(sample));
  }

  /** Reads every lease, and returns the distinct application versions of the live ones. */
  public CompletableFuture<List<String>> listAppVersions() {
    return leases
        .listIncarnations(Priority.OWNERSHIP)
        .thenCompose(this::readApplicationLeases)
        .thenApply(live -> live.stream().map(Lease::getAppVersion).distinct().toList());
  }

  /**
   * For a node without an application, which may have joined before the first node with one. Runs
   * {@code drain} when such a node joins, so that only nodes with the application own shards.
   */
  public static void watchForApplication(Membership membership, Runnable drain) {
    membership.addArrivalListener(lease -> {
      if (lease.getCellTypesCount() > 0) {
        logger.warn(
            "Draining, because node {} has the cell types {} and this node has no application; restart it with --app",
            lease.getNodeId(),
            lease.getCellTypesList());
        drain.run();
      }
    });
  }

  /** The leases of a fleet that has crashed are live too, until a new node fences them. */
  private CompletableFuture<Void> failIfRenewed(List<Lease> sample) {
    return scope
        .sleep(LeaseKeeper.TTL)
        .thenCompose(_ -> readApplicationLeases(Lists.transform(sample, Lease::getIncarnation)))
        .thenAccept(current -> {
          for (Lease lease : current) {
            if (!sample.contains(lease)) {
              throw new IllegalStateException(
                  "Cannot join the fleet: its node %s has the cell types %s, and this node has %s; set --app to JARs with at least one of the fleet's types"
                      .formatted(
                          lease.getNodeId(),
                          lease.getCellTypesList(),
                          cellTypes.isEmpty() ? "no application" : cellTypes));
            }
          }
        });
  }

  /** Omits the leases that are damaged, have ended or name no cell type. */
  private CompletableFuture<List<Lease>> readApplicationLeases(List<String> incarnations) {
    return Futures.flatMapAll(
            incarnations,
            incarnation ->
                CorruptObjectException.recoverWith(
                    leases
                        .readLease(incarnation, Priority.OWNERSHIP)
                        .thenApply(lease -> List.of(lease.value())),
                    _ -> completedFuture(List.of())))
        .thenApply(readable ->
            readable.stream()
                .filter(
                    lease -> lease.getState() == LeaseState.LIVE && lease.getCellTypesCount() > 0)
                .toList());
  }

  private boolean sharesCellType(Lease lease) {
    return !Collections.disjoint(lease.getCellTypesList(), cellTypes);
  }
}
