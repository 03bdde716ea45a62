package io.cellfleet.core.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.Route;
import io.cellfleet.core.storage.lease.LeaseStore;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.reader.BucketReader.UnresolvedLog;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What the bucket holds, before a cut is read, of the incarnations that have not confirmed the
 * pause of messages, such as crashed ones. If it is the same afterwards, they committed nothing
 * meanwhile.
 *
 * @param logs those that can still grow
 * @param routes a handoff makes records durable that are in no log, so these must not change
 */
record UnconfirmedNodes(List<UnresolvedLog> logs, List<Route> routes) {
  static CompletableFuture<UnconfirmedNodes> readBaseline(
      BucketReader reader,
      List<Lease> leases,
      Supplier<CompletableFuture<List<OwnershipRecord>>> leafReader) {
    if (leases.isEmpty()) {
      return completedFuture(new UnconfirmedNodes(List.of(), List.of()));
    }
    Set<String> incarnations = Set.copyOf(Lists.transform(leases, Lease::getIncarnation));
    return reader
        .readUnresolvedLogs(leases)
        .thenCombine(
            leafReader.get(),
            (logs, leaves) -> {
              List<UnresolvedLog> openLogs =
                  logs.stream().filter(log -> !LeaseStore.hasFinalRecords(log.lease())).toList();
              // A live node could receive any shard and pass it on.
              return new UnconfirmedNodes(
                  openLogs,
                  leaves.stream()
                      .filter(leaf -> !openLogs.isEmpty() || incarnations.contains(leaf.getOwner()))
                      .map(OwnershipStore::toRoute)
                      .toList());
            });
  }

  /** Fails with {@link BackupException} unless the cut that ends with {@code leaves} is valid. */
  CompletableFuture<Void> checkUnchanged(BucketReader reader, List<OwnershipRecord> leaves) {
    if (!Set.copyOf(Lists.transform(leaves, OwnershipStore::toRoute)).containsAll(routes)) {
      return failedFuture(
          new BackupException.Retryable(
              "A shard moved while a node had not confirmed the pause of messages"));
    }
    return reader
        .readUnresolvedLogs(Lists.transform(logs, UnresolvedLog::lease))
        .thenAccept(actual ->
            Streams.forEachPair(
                logs.stream(), actual.stream(), UnconfirmedNodes::checkLogUnchanged));
  }

  static BackupException createException(Lease lease) {
    return lease.getProtocolRevision() == 0
        ? new BackupException(
            "Node %s runs a release without backups; upgrade or stop it"
                .formatted(lease.getNodeId()))
        : new BackupException.Retryable(
            "Node %s did not confirm the pause of messages".formatted(lease.getNodeId()));
  }

  private static void checkLogUnchanged(UnresolvedLog expected, UnresolvedLog actual) {
    Lease lease = actual.lease();
    if (LeaseStore.hasFinalRecords(lease)
        || !expected.lease().getLogsList().containsAll(lease.getLogsList())
        || getLastSequence(actual) != getLastSequence(expected)) {
      throw createException(lease);
    }
  }

  private static long getLastSequence(UnresolvedLog log) {
    return log.lease().getBaseSequence() + log.records().size();
  }
}
