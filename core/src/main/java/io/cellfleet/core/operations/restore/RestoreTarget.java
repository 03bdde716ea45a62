package io.cellfleet.core.operations.restore;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.proto.RestoreRecordUpdate;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.state.CellId;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The running fleet that a restore changes. Each method repeats its requests as needed. */
public interface RestoreTarget {
  /** Produces requests one by one, so that the states of all cells are never in memory together. */
  interface RequestSource {
    /** {@code sender} may block. Its calls do not overlap. */
    void produceRequests(Consumer<CellRequest> sender);
  }

  /** See {@link RestoreRecordStore#readRecord}. */
  CompletableFuture<RestoreRecord> readRecord();

  /** See {@link RestoreRecordStore#updateRecord}. */
  CompletableFuture<RestoreRecord> updateRecord(RestoreRecordUpdate update);

  /**
   * Sends each request to its cell, and passes the body of the reply to {@code replyHandler}, whose
   * calls do not overlap. Fails if any request gets an error that a repeat does not resolve.
   */
  CompletableFuture<Void> sendRequests(
      RequestSource source, BiConsumer<CellId, ByteString> replyHandler);
}
