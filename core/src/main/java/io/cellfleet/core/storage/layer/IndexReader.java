package io.cellfleet.core.storage.layer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.Priority;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads the indexes of cell files into an {@link IndexCache}. The event loop owns each instance.
 */
final class IndexReader {
  /** Only requests of one priority share a read, so that none waits at a lower priority. */
  private record IndexRead(String key, Priority priority) {}

  private final TaskScope scope;
  private final Function<String, Bucket> findBucket;
  private final IndexCache indexes;
  private final Map<IndexRead, CompletableFuture<Layer>> indexReads = new HashMap<>();

  IndexReader(TaskScope scope, Function<String, Bucket> findBucket, IndexCache indexes) {
    this.scope = scope;
    this.findBucket = findBucket;
    this.indexes = indexes;
  }

  CompletableFuture<Layer> openLayer(Layer layer, Priority priority) {
    Layer known = findOpened(layer);
    if (!Layers.isCellFile(known)) {
      return completedFuture(known);
    }
    var id = new IndexRead(layer.getKey(), priority);
    CompletableFuture<Layer> read = indexReads.get(id);
    if (read == null) {
      read =
          findBucket
              .apply(layer.getKey())
              .readRange(
                  layer.getKey(),
                  CellFileFormat.getIndexOffset(layer),
                  layer.getIndexLength(),
                  priority)
              .thenCompose(frame -> cacheIndex(layer, frame));
      indexReads.put(id, read);
      var _ = read.whenComplete((_, _) -> indexReads.keySet().remove(id));
    }
    return read;
  }

  Layer findOpened(Layer layer) {
    Layer opened = Layers.isCellFile(layer) ? indexes.findIndex(layer.getKey()) : null;
    return opened == null ? layer : opened;
  }

  CompletableFuture<Layer> cacheIndex(Layer file, ByteString indexFrame) {
    return scope
        .compute(() -> CellFileFormat.decodeIndex(file.getKey(), indexFrame))
        .thenApply(opened -> {
          indexes.addIndex(opened);
          return opened;
        });
  }
}
