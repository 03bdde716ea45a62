package io.cellfleet.core.log;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cellfleet.core.bucket.CorruptObjectException;
import io.cellfleet.core.bucket.Frames;
import io.cellfleet.core.proto.LogBatch;
import io.cellfleet.core.proto.LogRecord;
import java.io.IOException;
import java.util.List;

/**
 * The batches that were read from one log, in any order and with duplicates. A shared log holds
 * those of a whole fleet, so only the batches of a requested incarnation are parsed.
 */
public final class LogContent {

  record StoredBatch(String key, ByteString bytes) {}

  private final ListMultimap<String, StoredBatch> batchesByIncarnation;

  LogContent(List<StoredBatch> batches) {
    batchesByIncarnation = Multimaps.index(batches, LogContent::readIncarnation);
  }

  public List<LogRecord> listRecords(String incarnation) {
    return batchesByIncarnation.get(incarnation).stream()
        .flatMap(batch ->
            Frames.parsePayload(batch.key(), batch.bytes(), LogBatch.parser())
                .getRecordsList()
                .stream())
        .toList();
  }

  private static String readIncarnation(StoredBatch batch) {
    CodedInputStream input = batch.bytes().newCodedInput();
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == LogBatch.INCARNATION_FIELD_NUMBER) {
          return input.readString();
        }
        input.skipField(tag);
      }
      return "";
    } catch (IOException failure) {
      throw new CorruptObjectException(batch.key(), "cannot be parsed: " + failure.getMessage());
    }
  }
}
