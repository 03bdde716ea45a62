package io.cellfleet.core.storage.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogMark;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The batches of one log that a recovery may need. A shared log holds those of a whole fleet, so
 * only the batches of a requested incarnation are parsed.
 *
 * <p>Invariant: a batch is omitted only if it is a duplicate, or if its client's lease has released
 * it. Not thread-safe.
 */
public final class LogContent {
  private record StoredBatch(String key, ByteString bytes, boolean provisional) {}

  /** By client, and then by the sequence of the batch's last record. */
  private final Map<String, NavigableMap<Long, StoredBatch>> batchesByClient =
      new LinkedHashMap<>();

  private final Map<String, Long> releasedSequences = new HashMap<>();

  /** The positions in the log of all batches that were added, including the omitted ones. */
  private final RangeSet<Long> batchIndexes = TreeRangeSet.create();

  private long retainedBytes;

  LogContent() {}

  public List<LogRecord> listRecords(String incarnation) {
    return parseRecords(streamBatches(incarnation));
  }

  /** Returns the records that every recovery includes, also one that has already read the log. */
  public List<LogRecord> listCertainRecords(String incarnation) {
    return parseRecords(streamBatches(incarnation).filter(batch -> !batch.provisional()));
  }

  public boolean hasProvisionalRecords(String incarnation) {
    return streamBatches(incarnation).anyMatch(StoredBatch::provisional);
  }

  private Stream<StoredBatch> streamBatches(String incarnation) {
    return batchesByClient
        .getOrDefault(incarnation, Collections.emptyNavigableMap())
        .values()
        .stream();
  }

  private static List<LogRecord> parseRecords(Stream<StoredBatch> batches) {
    return batches
        .flatMap(batch ->
            Frames.parsePayload(batch.key(), batch.bytes(), LogBatch.parser())
                .getRecordsList()
                .stream())
        .toList();
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  List<String> listClients() {
    return List.copyOf(batchesByClient.keySet());
  }

  boolean hasAllBatches(long firstIndex, long lastIndex) {
    return firstIndex > lastIndex || batchIndexes.encloses(Range.closed(firstIndex, lastIndex));
  }

  void addSegment(String key, Segment segment) {
    if (addIndexes(segment.getFirstBatchIndex(), segment.getLastBatchIndex())) {
      BatchCodec.decodeBatches(key, segment.getBatchesList(), segment.getCompressedBatchesList())
          .forEach(batch -> addBatch(key, batch, /* provisional= */ false));
    }
  }

  /**
   * The batches of {@code mark} are {@code provisional} if a running recovery may have missed it.
   */
  void addMark(String key, LogMark mark, boolean provisional) {
    if (addIndexes(mark.getFirstBatchIndex(), mark.getLastBatchIndex())) {
      BatchCodec.decodeBatches(key, mark.getBatchesList(), mark.getCompressedBatchesList())
          .forEach(batch -> addBatch(key, batch, provisional));
    }
  }

  /** Returns false if all those batches were added before. {@code firstIndex} is 0 if unknown. */
  private boolean addIndexes(long firstIndex, long lastIndex) {
    if (firstIndex == 0) {
      return true;
    }
    boolean hasNewBatches = !hasAllBatches(firstIndex, lastIndex);
    batchIndexes.add(Range.closedOpen(firstIndex, lastIndex + 1));
    return hasNewBatches;
  }

  private void addBatch(String key, ByteString batch, boolean provisional) {
    String client = "";
    long lastSequence;
    CodedInputStream input = batch.newCodedInput();
    input.enableAliasing(true);
    try {
      ByteString lastRecord = ByteString.EMPTY;
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case LogBatch.INCARNATION_FIELD_NUMBER -> client = input.readString();
          case LogBatch.RECORDS_FIELD_NUMBER -> lastRecord = input.readBytes();
          default -> input.skipField(tag);
        }
      }
      lastSequence = LogRecord.parseFrom(lastRecord).getSequence();
    } catch (IOException failure) {
      throw new CorruptObjectException(key, "cannot be parsed: " + failure.getMessage());
    }
    if (lastSequence <= releasedSequences.getOrDefault(client, 0L)) {
      return;
    }
    Map<Long, StoredBatch> batches = batchesByClient.computeIfAbsent(client, _ -> new TreeMap<>());
    // A batch has consecutive records, so of two with the same end the larger contains the other.
    StoredBatch known = batches.get(lastSequence);
    int addedBytes = batch.size() - (known == null ? 0 : known.bytes().size());
    if (addedBytes > 0) {
      retainedBytes += addedBytes;
      // A copy, because the batch shares the array of its whole segment.
      batches.put(
          lastSequence,
          new StoredBatch(key, ByteString.copyFrom(batch.asReadOnlyByteBuffer()), provisional));
    }
  }

  /**
   * Omits the batches of {@code client} up to {@code sequence}, now and when they are added later.
   */
  void releaseBatches(String client, long sequence) {
    releasedSequences.put(client, sequence);
    Map<Long, StoredBatch> released =
        requireNonNull(batchesByClient.get(client)).headMap(sequence, /* inclusive= */ true);
    released.values().forEach(batch -> retainedBytes -= batch.bytes().size());
    released.clear();
  }
}
