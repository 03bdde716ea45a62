package io.cellfleet.core.storage.ownership;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Streams;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Versioned;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Deletes the layers and key files of shards, for all code that owns shards.
 *
 * <p>Invariant: a file that a record has listed, or that another process may have written, is
 * deleted only on the authority of a {@link Versioned} record, which only the bucket's response
 * yields. A record that this node has merely built may differ from the one that gets stored.
 */
public final class ShardFiles {
  private final DeletionQueue deletions;

  public ShardFiles(DeletionQueue deletions) {
    this.deletions = deletions;
  }

  /** Returns the keys of the files that {@code record} or the children of its split list. */
  public static Stream<String> streamKeys(OwnershipRecord record) {
    return Streams.concat(
        record.getLayersList().stream().map(Layer::getKey),
        streamKeyFiles(record).map(LayerFile::getKey),
        record.getChildrenList().stream().flatMap(ShardFiles::streamKeys));
  }

  /**
   * Deletes the files of {@code previous} that its replacement {@code confirmed} does not list. A
   * key file that a split has shared stays until it expires.
   */
  public void deleteDropped(OwnershipRecord previous, Versioned<OwnershipRecord> confirmed) {
    deleteUnreferenced(
        Stream.concat(
                previous.getLayersList().stream().map(Layer::getKey),
                streamKeyFiles(previous).filter(file -> !file.getShared()).map(LayerFile::getKey))
            .toList(),
        confirmed);
  }

  /**
   * Deletes those of {@code keys} that {@code confirmed} does not list. The caller has checked that
   * no later record can add them.
   */
  public void deleteUnreferenced(List<String> keys, Versioned<OwnershipRecord> confirmed) {
    Set<String> referenced = streamKeys(confirmed.value()).collect(toImmutableSet());
    keys.stream().filter(key -> !referenced.contains(key)).forEach(deletions::enqueueLayer);
  }

  /** Deletes files that this incarnation has written, and has included in no write of a record. */
  public void deleteUnpublished(List<String> keys) {
    keys.forEach(deletions::enqueueLayer);
  }

  private static Stream<LayerFile> streamKeyFiles(OwnershipRecord record) {
    return record.getKeys().getRunsList().stream().flatMap(run -> run.getFilesList().stream());
  }
}
