package io.cellfleet.core.operations.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.ArchiveProgress;
import io.cellfleet.core.proto.HistoryHead;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.StreamPosition;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.history.ChunkWriter;
import io.cellfleet.core.storage.history.HistoryStore;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.lease.LeaseStore;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Updates the streams of a head from the leases, and archives the recovered records of those that
 * have failed.
 *
 * <p>Invariant: the result names every incarnation that had appended a change before any of the
 * returned progress was published. The members are listed after those leases have been read, and a
 * node publishes the history's id before it appends.
 */
record StreamReader(HistoryStore store, LeaseStore leases, LayerStore layers) {
  /** The history cannot advance until the leases change. */
  static final class StalledException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StalledException(Lease lease, String reason) {
      super("node %s/%s %s".formatted(lease.getNodeId(), lease.getIncarnation(), reason));
    }
  }

  /** Fails with {@link StalledException} or {@link CorruptObjectException}. */
  CompletableFuture<List<StreamPosition>> readStreams(HistoryHead head) {
    boolean begun = !head.equals(HistoryHead.getDefaultInstance());
    return Futures.mapAll(
            head.getStreamsList(),
            stream ->
                stream.getEnded() && stream.getRequiredSequence() == 0
                    ? completedFuture(stream)
                    : readLease(stream.getIncarnation())
                        .thenCompose(lease -> updateStream(stream, lease)))
        .thenCompose(streams -> addNewMembers(streams, begun));
  }

  private CompletableFuture<List<StreamPosition>> addNewMembers(
      List<StreamPosition> known, boolean begun) {
    Set<String> incarnations = Set.copyOf(Lists.transform(known, StreamPosition::getIncarnation));
    return leases
        .listIncarnations(HistoryStore.PRIORITY)
        .thenCompose(members ->
            Futures.flatMapAll(
                    members.stream().filter(member -> !incarnations.contains(member)).toList(),
                    member -> readLease(member).thenCompose(lease -> createStream(lease, begun)))
                .thenCompose(added ->
                    added.isEmpty()
                        ? completedFuture(removeFinished(known, Set.copyOf(members)))
                        : addNewMembers(
                            Stream.concat(known.stream(), added.stream()).toList(), begun)));
  }

  /** A marker is deleted after the lease has lost its progress, so the stream cannot return. */
  private static List<StreamPosition> removeFinished(
      List<StreamPosition> streams, Set<String> members) {
    return streams.stream()
        .filter(stream ->
            members.contains(stream.getIncarnation())
                || !stream.getEnded()
                || stream.getRequiredSequence() != 0
                || stream.getChunkCount() < stream.getProgress().getChunkCount())
        .toList();
  }

  /**
   * Once the history has begun, a lease without progress has not appended yet, or has been
   * released. Before that, it may have changes that no ownership record covers.
   */
  private CompletableFuture<List<StreamPosition>> createStream(Lease lease, boolean begun) {
    if (!lease.hasArchive() && (begun || lease.getState() == LeaseState.RETIRED)) {
      return completedFuture(List.of());
    }
    ArchiveProgress progress = lease.getArchive();
    if (begun && progress.getStartSequence() > 0) {
      throw createGapException(lease);
    }
    StreamPosition stream =
        StreamPosition.newBuilder()
            .setIncarnation(lease.getIncarnation())
            .setProgress(progress)
            .setNextEpoch(progress.getStartEpoch())
            .build();
    return updateStream(stream, lease).thenApply(List::of);
  }

  private CompletableFuture<StreamPosition> updateStream(StreamPosition stream, Lease lease) {
    StreamPosition.Builder updated = stream.toBuilder();
    if (lease.getState() == LeaseState.RETIRED
        || lease.getBaseSequence() >= stream.getRequiredSequence()) {
      updated.clearRequiredSequence();
    }
    if (stream.getEnded()) {
      return completedFuture(updated.build());
    }
    ArchiveProgress progress = lease.getArchive();
    if (progress.getHistoryId() != store.keys().historyId()) {
      throw new StalledException(lease, "has not read the current settings");
    }
    if (progress.getStartEpoch() != stream.getProgress().getStartEpoch()
        || progress.getStartSequence() != stream.getProgress().getStartSequence()) {
      throw createGapException(lease);
    }
    if (progress.getWatermark() < stream.getProgress().getWatermark()) {
      throw new CorruptObjectException(
          LeaseStore.getKey(lease.getIncarnation()), "has been put back to an earlier watermark");
    }
    updated.setEnded(LeaseStore.hasFinalRecords(lease));
    return (lease.getState() == LeaseState.RECOVERED
            ? archiveRecoveredRecords(lease)
            : completedFuture(progress))
        .thenApply(archived -> updated.setProgress(archived).build());
  }

  private CompletableFuture<ArchiveProgress> archiveRecoveredRecords(Lease lease) {
    long archivedSequence = lease.getArchive().getArchivedSequence();
    return layers
        .readAll(lease.getRecoveredRecords(), Priority.CHECKPOINT)
        .thenCompose(recovered ->
            store
                .scope()
                .compute(() ->
                    recovered.stream()
                        .filter(record -> record.getSequence() > archivedSequence)
                        .filter(record -> !record.hasTransfer())
                        .sorted(Comparator.comparingLong(LogRecord::getSequence))
                        .toList()))
        .thenCompose(records ->
            new ChunkWriter(store, layers, lease.getIncarnation())
                .writeChunks(lease.getArchive(), records));
  }

  private CompletableFuture<Lease> readLease(String incarnation) {
    return leases.readLease(incarnation, HistoryStore.PRIORITY).thenApply(Versioned::value);
  }

  private static StalledException createGapException(Lease lease) {
    return new StalledException(
        lease,
        "has omitted changes, because the settings were damaged or replaced; turn history off and on");
  }
}
