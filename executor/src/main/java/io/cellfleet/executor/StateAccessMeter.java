package io.cellfleet.executor;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cellfleet.executor.codec.RecordSources.StateView;
import io.cellfleet.executor.codec.ValueCodec;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures what the runtime allocates to read and write one execution's state, which is mostly
 * garbage. Only the decoded values, which cell code can retain, count towards its allocation limit.
 *
 * <p>The worker owns each instance. The event loop may call {@link #computeCountedBytes}.
 */
final class StateAccessMeter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The fixed allocation of one JSON parser. */
  private static final int PARSER_GARBAGE_BYTES = 850;

  /** Allocation per JSON byte beyond this is taken for garbage once a value is decoded. */
  private static final long MAX_EXPANSION_FACTOR = 10;

  private long maxDecodingBytes = Long.MAX_VALUE;
  private long completedBytes;

  /** The allocation of all accesses, or {@link Long#MAX_VALUE} during one. */
  private volatile long maxAllocatedBytes;

  private volatile long decodedBytes;

  /** The thread's allocation that no decoded value accounts for, while one is being decoded. */
  private volatile long decodingOffsetBytes = Long.MAX_VALUE;

  /** A value may take most of {@code limitBytes}. The rest is for the code that reads it. */
  void setAllocationLimit(long limitBytes) {
    maxDecodingBytes = limitBytes / 8 * 7;
  }

  /**
   * Encodes a value of the state {@code stateName} within an access, unless no call could read it.
   */
  <T> ByteString encodeState(
      ValueCodec<T> codec,
      ByteString key,
      T value,
      @Nullable ByteString previousJson,
      String stateName,
      StateView sources) {
    ByteString json = codec.encodeState(key, value, previousJson, sources);
    codec.checkReadable(json, stateName, maxDecodingBytes);
    return json;
  }

  /** Decodes a value of the state {@code stateName} within an access. */
  <T> T decodeState(
      ValueCodec<T> codec, ByteString key, ByteString json, String stateName, StateView sources) {
    codec.prepareDecoding(json, sources);
    return measureDecoding(
        json.size(),
        ValueCodec.needsDecodingTrial(json, maxDecodingBytes),
        () -> codec.decodeState(key, json, stateName, sources));
  }

  /**
   * Runs {@code decoder} within an access, and counts the estimated size of its result.
   *
   * @param countsProgress whether all its allocation counts while it runs. It must not for a value
   *     whose write was accepted without measuring the garbage of its records' constructors.
   */
  <T> T measureDecoding(int jsonBytes, boolean countsProgress, Supplier<T> decoder) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (countsProgress) {
      decodingOffsetBytes = startBytes - decodedBytes;
    }
    T value;
    try {
      value = decoder.get();
    } finally {
      decodingOffsetBytes = Long.MAX_VALUE;
    }
    long valueBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes - PARSER_GARBAGE_BYTES;
    long totalBytes =
        decodedBytes + Math.clamp(valueBytes, jsonBytes, MAX_EXPANSION_FACTOR * jsonBytes);
    decodedBytes = totalBytes;
    return value;
  }

  <T> T measureAccess(Supplier<T> access) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    maxAllocatedBytes = Long.MAX_VALUE;
    try {
      return access.get();
    } finally {
      completedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      maxAllocatedBytes = completedBytes;
    }
  }

  void measureWrite(Runnable access) {
    var _ =
        measureAccess(() -> {
          access.run();
          return true;
        });
  }

  /**
   * Returns the allocation that counts towards the execution's limit. During an access, that is
   * only the decoded values, including an incomplete one with many elements.
   *
   * @param threadBytes the worker's allocated bytes
   * @param initialBytes the same at the start of the execution
   */
  long computeCountedBytes(long threadBytes, long initialBytes) {
    long ownBytes = Math.max(0, Math.max(0, threadBytes - initialBytes) - maxAllocatedBytes);
    return Math.max(decodedBytes + ownBytes, threadBytes - decodingOffsetBytes);
  }
}
