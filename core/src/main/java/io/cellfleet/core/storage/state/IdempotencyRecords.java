package io.cellfleet.core.storage.state;

import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.spi.ExecutionResult;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The layout of a cell's idempotency records.
 *
 * <p>A record's key is the epoch of the store date at which it was written, then a hash of the
 * idempotency key. Expiry therefore removes a key prefix, and a lookup seeks once per live epoch.
 * The key of a rejection or failure has a suffix, which the storage format requires and a lookup
 * ignores.
 */
public final class IdempotencyRecords {
  private static final int EPOCH_SECONDS = 30;
  static final int KEY_HASH_BYTES = 16;
  private static final ByteString REJECTION_SUFFIX = ByteString.copyFrom(new byte[] {1});

  /** A reply, and the key under which a cell stores it. */
  public record IdempotencyRecord(ByteString key, StoredReply reply) {
    /** Returns whether this record expires before one that is written at {@code dateSeconds}. */
    public boolean expiresBefore(long dateSeconds) {
      return decodeEpoch(key) < dateSeconds / EPOCH_SECONDS;
    }
  }

  private IdempotencyRecords() {}

  /** Returns the recorded reply for the idempotency key of {@code command}. */
  public static Optional<StoredReply> findReply(CellState state, CellRequest command) {
    return findRecord(state, command).map(IdempotencyRecord::reply);
  }

  /**
   * Returns the record for the idempotency key of {@code command}. A bucket of 0.1.0 can have
   * several, of which the latest one counts.
   */
  public static Optional<IdempotencyRecord> findRecord(CellState state, CellRequest command) {
    byte[] keyHash = hashKey(command.getIdempotencyKey());
    Optional<IdempotencyRecord> latest = Optional.empty();
    int epoch = 0;
    while (true) {
      ByteString key = encodeKey(epoch, keyHash);
      Map.Entry<ByteString, ByteString> entry = state.replies().findCeiling(key);
      if (entry == null) {
        return latest;
      }
      if (entry.getKey().startsWith(key)) {
        latest =
            Optional.of(
                new IdempotencyRecord(
                    entry.getKey(), SystemKeys.parseValue(entry.getValue(), StoredReply.parser())));
      }
      epoch = Math.max(epoch + 1, decodeEpoch(entry.getKey()));
    }
  }

  /** Returns the hash that tells a repeat of {@code command} from another use of its key. */
  public static long computeFingerprint(CellRequest command) {
    if (command.hasDeferredFingerprint()) {
      return command.getDeferredFingerprint();
    }
    Hasher hasher =
        Hashing.murmur3_128()
            .newHasher()
            .putUnencodedChars(command.getMethod())
            .putChar('\0')
            .putBytes(command.getArgument().asReadOnlyByteBuffer());
    if (command.hasPrecondition()) {
      byte[] precondition = command.getPrecondition().toByteArray();
      hasher.putBytes(precondition).putInt(precondition.length);
    }
    return hasher.hash().asLong();
  }

  /** Returns the error that {@code reply} records, unless its command returned or was rejected. */
  public static Optional<CellError> findError(StoredReply reply) {
    return reply.getErrorCode().isEmpty()
        ? Optional.empty()
        : Optional.of(
            CellError.newBuilder()
                .setKind(reply.getErrorKind())
                .setCode(reply.getErrorCode())
                .setApplied(reply.getDeferred())
                .setDetail(reply.getBody().toStringUtf8())
                .build());
  }

  /**
   * Returns the run of the records that {@code command} writes if it has {@code result} on {@code
   * data}.
   */
  static ByteString encodeRecords(
      Table data, CellRequest command, long version, ExecutionResult result, long dateSeconds) {
    if (PendingReplies.defersReply(command, result)) {
      return ByteString.EMPTY;
    }
    CellRequest recorded =
        PendingReplies.findCompletedCommand(data, command, result).orElse(command);
    StoredReply reply =
        encodeReply(recorded, result)
            .setFingerprint(computeFingerprint(recorded))
            .setVersion(version)
            .setAttemptId(recorded.getAttemptId())
            .build();
    Optional<ByteString> value = Optional.of(reply.toByteString());
    Map<ByteString, Optional<ByteString>> records;
    if (command.hasReceiptRelease()) {
      records = new HashMap<>();
      for (String messageKey : command.getReceiptRelease().getMessageKeysList()) {
        records.put(encodeRecordKey(messageKey, reply, dateSeconds), value);
      }
    } else {
      records = Map.of(encodeRecordKey(recorded.getIdempotencyKey(), reply, dateSeconds), value);
    }
    return UnsafeByteOperations.unsafeWrap(SortedRun.encode(records));
  }

  private static ByteString encodeRecordKey(
      String idempotencyKey, StoredReply reply, long dateSeconds) {
    return encodeKey((int) (dateSeconds / EPOCH_SECONDS), hashKey(idempotencyKey))
        .concat(reply.getRejected() ? REJECTION_SUFFIX : ByteString.EMPTY);
  }

  private static StoredReply.Builder encodeReply(CellRequest command, ExecutionResult result) {
    if (command.hasDeferredFingerprint()) {
      return encodeResult(
              command.hasRefusal() ? new ExecutionResult.Failed(command.getRefusal()) : result)
          .setDeferred(true);
    }
    // A system command's record stores no result: its repeats are never answered from the record,
    // and the reply to a restore's lock step can be as large as the outbox.
    return command.getTriggerCase() == CellRequest.TriggerCase.TRIGGER_NOT_SET
        ? encodeResult(result)
        : StoredReply.newBuilder();
  }

  private static StoredReply.Builder encodeResult(ExecutionResult result) {
    return switch (result) {
      case ExecutionResult.Answered answered ->
          StoredReply.newBuilder()
              .setBody(answered.body())
              .setRejected(answered instanceof ExecutionResult.Rejected);
      case ExecutionResult.Failed(CellError error) ->
          StoredReply.newBuilder()
              .setBody(error.getDetailBytes())
              .setRejected(true)
              .setErrorKind(error.getKind())
              .setErrorCode(error.getCode());
    };
  }

  /** Returns the run that moves {@code record} to the epoch of {@code dateSeconds}, a later one. */
  static ByteString encodeRenewal(IdempotencyRecord record, long dateSeconds) {
    ByteString newKey =
        getLowestKey(dateSeconds)
            .substring(0, Integer.BYTES)
            .concat(record.key().substring(Integer.BYTES));
    return UnsafeByteOperations.unsafeWrap(
        SortedRun.encode(
            Map.of(
                record.key(),
                Optional.empty(),
                newKey,
                Optional.of(record.reply().toByteString()))));
  }

  /** Returns the size of the records of {@code state} from the epoch of {@code dateSeconds} on. */
  public static long countBytesSince(CellState state, long dateSeconds) {
    return state.replies().getEncodedBytes()
        - state.replies().countBytes(ByteString.EMPTY, getLowestKey(dateSeconds));
  }

  /** Returns the start of the epoch of the latest record of {@code state}, or 0. */
  public static long findLatestEpochStartSeconds(CellState state) {
    var records =
        state.replies().scanBefore(encodeKey(Integer.MAX_VALUE, new byte[KEY_HASH_BYTES]));
    return records.hasNext() ? (long) decodeEpoch(records.next().getKey()) * EPOCH_SECONDS : 0;
  }

  /** Returns the start of the epoch of each record of {@code change}. */
  public static LongStream streamDatesSeconds(CellChange change) {
    return Streams.stream(BTree.EMPTY.applyRun(change.getReplies()).scanFrom(ByteString.EMPTY))
        .mapToLong(entry -> (long) decodeEpoch(entry.getKey()) * EPOCH_SECONDS);
  }

  /**
   * Returns the end of the latest epoch in which {@code change} records a result, or 0. The result
   * of a {@code void} command does not count.
   */
  public static long findResultEndSeconds(CellChange change) {
    return Streams.stream(BTree.EMPTY.applyRun(change.getReplies()).scanFrom(ByteString.EMPTY))
        .filter(entry ->
            SystemKeys.parseValue(entry.getValue(), StoredReply.parser()).getBody().size()
                > "{}".length())
        .mapToLong(entry -> (decodeEpoch(entry.getKey()) + 1L) * EPOCH_SECONDS)
        .max()
        .orElse(0);
  }

  /** Adds to {@code run} one of {@code records} from each epoch after {@code dateSeconds}. */
  static ByteString addFutureRecords(ByteString run, Table records, long dateSeconds) {
    Map<ByteString, Optional<ByteString>> samples = new HashMap<>();
    Map.Entry<ByteString, ByteString> entry =
        records.findCeiling(getLowestKey(dateSeconds + EPOCH_SECONDS));
    while (entry != null) {
      samples.put(entry.getKey(), Optional.of(entry.getValue()));
      entry = records.findCeiling(getLowestKey((decodeEpoch(entry.getKey()) + 1L) * EPOCH_SECONDS));
    }
    return run.concat(UnsafeByteOperations.unsafeWrap(SortedRun.encode(samples)));
  }

  /** Returns a lower bound on the keys of the records written at or after {@code dateSeconds}. */
  static ByteString getLowestKey(long dateSeconds) {
    return encodeKey((int) (dateSeconds / EPOCH_SECONDS), new byte[KEY_HASH_BYTES]);
  }

  static byte[] hashKey(String idempotencyKey) {
    return Hashing.sha256().hashString(idempotencyKey, StandardCharsets.UTF_8).asBytes();
  }

  private static int decodeEpoch(ByteString key) {
    return key.asReadOnlyByteBuffer().getInt();
  }

  private static ByteString encodeKey(int epoch, byte[] keyHash) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(Integer.BYTES + KEY_HASH_BYTES)
            .putInt(epoch)
            .put(keyHash, 0, KEY_HASH_BYTES)
            .array());
  }
}
