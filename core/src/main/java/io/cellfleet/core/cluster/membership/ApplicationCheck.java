package io.cellfleet.core.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Priority;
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
public record ApplicationCheck(LeaseStore leases, List<String> cellTypes) {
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

  private CompletableFuture<Void> failIfRenewed(List<Lease> sample) {
    return leases
        .findRenewedLeases(sample)
        .thenAccept(renewed -> {
          if (!renewed.isEmpty()) {
            throw new IllegalStateException(
                "Cannot join the fleet: its node %s has the cell types %s, and this node has %s; set --app to JARs with at least one of the fleet's types"
                    .formatted(
                        renewed.getFirst().getNodeId(),
                        renewed.getFirst().getCellTypesList(),
                        cellTypes.isEmpty() ? "no application" : cellTypes));
          }
        });
  }

  /** Omits the leases that are damaged, have ended or name no cell type. */
  private CompletableFuture<List<Lease>> readApplicationLeases(List<String> incarnations) {
    return leases
        .readLiveLeases(incarnations)
        .thenApply(live -> live.stream().filter(lease -> lease.getCellTypesCount() > 0).toList());
  }

  private boolean sharesCellType(Lease lease) {
    return !Collections.disjoint(lease.getCellTypesList(), cellTypes);
  }
}
