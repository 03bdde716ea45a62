package io.cellfleet.cli.backup;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.core.operations.restore.RestoreTarget.RequestSource;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.storage.state.CellId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Groups the requests of one phase of a restore into batches, and uploads as many of those at once
 * as its {@link UploadWindow} admits. Each instance serves one call of {@link #uploadRequests}.
 */
final class BatchUploader {
  private static final int MAX_BATCH_REQUESTS = 384;

  /** A larger request is a batch by itself. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private final AdminClient admin;
  private final Supplier<Long> recentDateSeconds;
  private final BiConsumer<CellId, CellResponse> responseHandler;
  private final UploadWindow window = new UploadWindow(Ticker.systemTicker());
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final List<CellRequest> nextBatch = new ArrayList<>();
  private int nextBatchBytes;

  BatchUploader(
      AdminClient admin,
      Supplier<Long> recentDateSeconds,
      BiConsumer<CellId, CellResponse> responseHandler) {
    this.admin = admin;
    this.recentDateSeconds = recentDateSeconds;
    this.responseHandler = responseHandler;
  }

  /**
   * Returns once every request has its final response. After a failure, it starts no further batch.
   */
  void uploadRequests(RequestSource source) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      source.produceRequests(request -> {
        if (nextBatch.size() == MAX_BATCH_REQUESTS
            || nextBatchBytes + request.getSerializedSize() > MAX_BATCH_BYTES) {
          startBatch(executor);
        }
        nextBatch.add(request);
        nextBatchBytes += request.getSerializedSize();
      });
      startBatch(executor);
    }
    checkNoFailure();
  }

  /** Blocks while too many batches or bytes are in flight. */
  private void startBatch(Executor executor) {
    if (nextBatch.isEmpty()) {
      return;
    }
    checkNoFailure();
    int byteCount = nextBatchBytes;
    var upload = new BatchUpload(admin, recentDateSeconds, List.copyOf(nextBatch));
    nextBatch.clear();
    nextBatchBytes = 0;
    window.acquireBytes(byteCount);
    executor.execute(() -> {
      try {
        upload.sendBatch(this::handleResponse, () -> window.reacquireBytes(byteCount));
      } catch (RuntimeException | Error failure) {
        firstFailure.compareAndSet(null, failure);
      } finally {
        window.releaseBytes(byteCount);
      }
    });
  }

  private synchronized void handleResponse(CellId cell, CellResponse response) {
    responseHandler.accept(cell, response);
  }

  private void checkNoFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }
}
