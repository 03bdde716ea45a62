package io.cellfleet.cli.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.cellfleet.core.operations.history.HistoryCutReader;
import io.cellfleet.core.operations.history.LaterChangeScanner;
import io.cellfleet.core.operations.restore.CellSource;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.reader.StoredContent;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** The cells that a bucket's history has for one time, and the changes since. Not thread-safe. */
public final class PastCells implements CellSource, AutoCloseable {
  private static final int RANGE_BYTES = 2 << 20;
  private static final int MAX_CONCURRENT_RANGES = 8;

  private record StoredRange(StoredContent content, Range<Long> hashes) {}

  private final BucketConnection connection;
  private final Supplier<List<OwnershipRecord>> cut;
  private final LaterChangeScanner laterChanges;

  public PastCells(BucketOptions bucket, Instant time) {
    connection = bucket.openConnection();
    cut =
        Suppliers.memoize(() ->
            connection.callBucket((scope, store) ->
                HistoryCutReader.readCut(scope, store, time, CompletableFuture::completedFuture)));
    laterChanges =
        connection.callBucket(
            (scope, store) -> completedFuture(new LaterChangeScanner(scope, store, time)));
  }

  @Override
  public void scanCells(BiConsumer<CellId, CellState> handler) {
    cut.get().stream()
        .flatMap(record -> {
          StoredContent content = BucketReader.getContent(record, BucketReader.OwnerLog.EMPTY);
          return content.splitRange(ShardId.of(record).getHashRange(), RANGE_BYTES).stream()
              .map(hashes -> new StoredRange(content, hashes));
        })
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_RANGES, this::readCells))
        .forEach(cells -> cells.forEach(handler));
  }

  /** See {@link LaterChangeScanner#scanChanges}. */
  public void scanLaterChanges(boolean awaitPresent, Consumer<CellChange> handler) {
    connection.callBucket((_, _) -> laterChanges.scanChanges(awaitPresent, handler));
  }

  @Override
  public void close() {
    connection.close();
  }

  /** A cell at version 0 has only idempotency records, and does not exist yet. */
  private Map<CellId, CellState> readCells(StoredRange range) {
    Map<CellId, CellState> cells =
        connection.callReader(reader -> reader.readCells(range.content(), range.hashes()));
    return Maps.filterValues(cells, state -> state.version() > 0);
  }
}
