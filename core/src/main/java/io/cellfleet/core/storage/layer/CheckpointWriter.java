package io.cellfleet.core.storage.layer;

import com.google.common.collect.Lists;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.OwnershipRecordOrBuilder;
import io.cellfleet.core.storage.bucket.FormatVersion;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.ownership.LayerKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes changes in cell order as one run of a shard's layers, in the format of its ownership
 * record. It buffers less than one file between calls. The caller awaits each call before the next.
 * The event loop owns each instance.
 */
public final class CheckpointWriter {
  private final LayerStore store;
  private final boolean usesFormat2;
  private final long generation;
  private final long fileBytes;
  private final Priority priority;
  private final Consumer<String> keyListener;
  private final List<Layer> layers = new ArrayList<>();
  private List<CellChange> buffer = List.of();

  /**
   * @param generation the generation in the keys, under which alone the layers can be published
   * @param fileBytes the bound on a layer with several cells
   * @param keyListener receives each key before its object is created
   */
  public CheckpointWriter(
      LayerStore store,
      OwnershipRecordOrBuilder record,
      long generation,
      long fileBytes,
      Priority priority,
      Consumer<String> keyListener) {
    this.store = store;
    this.usesFormat2 = FormatVersion.isFormat2(record);
    this.generation = generation;
    this.fileBytes = fileBytes;
    this.priority = priority;
    this.keyListener = keyListener;
  }

  public CompletableFuture<Void> appendChanges(List<CellChange> sorted) {
    return partitionIntoFiles(sorted)
        .thenCompose(files -> {
          // A large cell fills a file by itself, and so is not buffered.
          if (files.isEmpty() || files.getLast().getFirst().getSerializedSize() >= fileBytes) {
            return writeFiles(files);
          }
          buffer = files.getLast();
          return writeFiles(files.subList(0, files.size() - 1));
        });
  }

  /** Writes the buffer and {@code sorted}, and returns all layers of the run. */
  public CompletableFuture<List<Layer>> finishRun(List<CellChange> sorted) {
    return partitionIntoFiles(sorted).thenCompose(this::writeFiles).thenApply(_ -> listLayers());
  }

  List<Layer> listLayers() {
    return List.copyOf(layers);
  }

  /** Empties the buffer. Runs off the event loop, because it computes the size of each change. */
  private CompletableFuture<List<List<CellChange>>> partitionIntoFiles(List<CellChange> sorted) {
    List<CellChange> buffered = buffer;
    buffer = List.of();
    return store
        .getScope()
        .compute(() ->
            Batches.partitionByBytes(
                Stream.concat(buffered.stream(), sorted.stream()).toList(),
                CellChange::getSerializedSize,
                fileBytes));
  }

  private CompletableFuture<Void> writeFiles(List<List<CellChange>> files) {
    return Futures.mapAll(files, this::writeFile).thenAccept(layers::addAll);
  }

  private CompletableFuture<Layer> writeFile(List<CellChange> changes) {
    String key =
        LayerKeys.formatKey(
            changes.getFirst().getHash(), generation, store.getScope().generateId());
    keyListener.accept(key);
    return usesFormat2
        ? store.writeCellFile(key, changes, priority)
        : store.writeIndexed(key, Lists.transform(changes, LogRecords::wrapChange), priority);
  }
}
