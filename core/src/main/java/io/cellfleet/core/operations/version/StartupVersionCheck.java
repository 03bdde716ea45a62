package io.cellfleet.core.operations.version;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.cluster.membership.Releases;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Determines the cluster version for a starting process, before it writes its first lease. */
public final class StartupVersionCheck {
  private final LeaseStore leases;
  private final FinalizationStore store;
  private final boolean postponesFinalization;

  public StartupVersionCheck(TaskScope scope, Bucket bucket, NodeConfig config) {
    this.leases = new LeaseStore(scope, bucket);
    this.store = new FinalizationStore(bucket, config);
    this.postponesFinalization = config.postponesFinalization();
  }

  /**
   * Returns whether the fleet of a bucket that has leases is finalized. It only reads, and fails
   * with {@link IllegalStateException} if a node of an unsupported release is running.
   */
  public CompletableFuture<Boolean> checkExistingFleet() {
    return store
        .isFinalized()
        .thenCompose(
            finalized -> finalized ? completedFuture(true) : checkReleases().thenApply(_ -> false));
  }

  /**
   * Finalizes a bucket that has no lease unless that is postponed, and returns whether it did. The
   * application's schema must have been recorded.
   */
  public CompletableFuture<Boolean> initializeNewFleet() {
    return postponesFinalization
        ? completedFuture(false)
        : store.writeFinalization().thenApply(_ -> true);
  }

  private CompletableFuture<Void> checkReleases() {
    return leases
        .listIncarnations(Priority.OWNERSHIP)
        .thenCompose(leases::readLiveLeases)
        .thenApply(live -> live.stream().filter(Releases::isUnsupported).toList())
        .thenCompose(unsupported ->
            unsupported.isEmpty() ? completedFuture(null) : failIfRenewed(unsupported));
  }

  private CompletableFuture<Void> failIfRenewed(List<Lease> unsupported) {
    return leases
        .findRenewedLeases(unsupported)
        .thenAccept(renewed -> {
          if (!renewed.isEmpty()) {
            throw new IllegalStateException(
                "Cannot join the fleet: its nodes %s run a release of cellfleet before %s; upgrade them to %2$s first, or stop them all"
                    .formatted(
                        Lists.transform(renewed, Lease::getNodeId), Releases.PREVIOUS_RELEASE));
          }
        });
  }
}
