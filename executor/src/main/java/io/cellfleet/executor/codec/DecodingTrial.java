package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.cellfleet.executor.WorkerThread;
import io.cellfleet.executor.schema.RecordConstructors;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Shows that a value can be read before it is stored: its constructors accept it, and its read
 * allocates less than a limit. Owned by one thread.
 *
 * <p>It first decodes and discards each element of the outermost lists and maps of a large value,
 * so it retains only one of them. It decodes the whole value only if that has left out a
 * constructor with application code.
 */
final class DecodingTrial {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** An upper bound for decoding one element, without the constructors of its records. */
  private static final int MAX_ELEMENT_BYTES = 2048;

  /** The allocation per element of a growing {@code ArrayList} and {@code LinkedHashMap}. */
  private static final int LIST_ENTRY_BYTES = 16;

  private static final int MAP_ENTRY_BYTES = 56;

  /** The allocation per byte of a long string, with the parser's buffers. */
  private static final int TEXT_EXPANSION_FACTOR = 4;

  /** The number of elements between two measurements. */
  private static final int SAMPLE_INTERVAL = 256;

  private final long startBytes = THREADS.getCurrentThreadAllocatedBytes();
  private final String stateName;
  private final long maxBytes;

  /** What a read allocates in addition to this trial. */
  private long omittedBytes;

  private long collectionJsonBytes;
  private int elementCount;
  private boolean hasOmittedConstructor;

  /** Keeps the JIT compiler from eliminating the allocation of an element. */
  @SuppressWarnings("UnusedVariable")
  private @Nullable Object lastElement;

  private DecodingTrial(String stateName, long maxBytes) {
    this.stateName = stateName;
    this.maxBytes = maxBytes;
  }

  /**
   * Throws {@link Json.DocumentTooLargeException} if decoding {@code json} allocates more than
   * {@code maxBytes}, and otherwise what decoding it throws.
   *
   * @param runsCode whether the constructor of any record within the type runs application code
   */
  static void checkReadable(
      TypeCodec codec, ByteString json, String stateName, long maxBytes, boolean runsCode) {
    if (!hasManyElements(json, maxBytes)) {
      if (runsCode) {
        // The garbage of a value with few elements does not count towards a read's limit.
        new DecodingTrial(stateName, Long.MAX_VALUE).decodeValue(codec, json);
      }
      return;
    }
    var trial = new DecodingTrial(stateName, maxBytes);
    try (JsonParser parser = Json.openParser(json)) {
      trial.visitValue(codec, parser);
    }
    trial.omittedBytes += TEXT_EXPANSION_FACTOR * (json.size() - trial.collectionJsonBytes);
    trial.checkLimit();
    if (trial.hasOmittedConstructor) {
      new DecodingTrial(stateName, maxBytes).decodeValue(codec, json);
    }
  }

  private void decodeValue(TypeCodec codec, ByteString json) {
    lastElement =
        Json.readDocument(json, parser -> codec.readValue(parser, TypeCodec.Source.STORAGE));
    checkLimit();
  }

  static boolean hasManyElements(ByteString json, long maxBytes) {
    long maxElementCount = maxBytes / MAX_ELEMENT_BYTES;
    return json.size() > maxElementCount && Json.estimateElementCount(json) > maxElementCount;
  }

  private void visitValue(@Nullable TypeCodec codec, JsonParser parser) {
    int startOffset = Json.getTokenOffset(parser);
    switch (codec) {
      case RecordCodec record when parser.isExpectedStartObjectToken() -> {
        hasOmittedConstructor |= RecordConstructors.runsCode(record.findRecordType());
        Json.forEachMember(
            parser,
            name -> {
              RecordMember member = record.findMember(name);
              visitValue(member == null ? null : member.getCodec(), parser);
            });
      }
      case SealedCodec sealed -> visitValue(sealed.findAlternative(parser), parser);
      case ListCodec list when parser.isExpectedStartArrayToken() -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          decodeElement(
              list.elementCodec(),
              parser,
              list.isSet() ? LIST_ENTRY_BYTES + MAP_ENTRY_BYTES : LIST_ENTRY_BYTES);
        }
        collectionJsonBytes += Json.getTokenOffset(parser) - startOffset;
      }
      case MapCodec map when parser.isExpectedStartObjectToken() -> {
        Json.forEachMember(parser, _ -> decodeElement(map.valueCodec(), parser, MAP_ENTRY_BYTES));
        collectionJsonBytes += Json.getTokenOffset(parser) - startOffset;
      }
      case null, default -> parser.skipChildren();
    }
  }

  private void decodeElement(TypeCodec codec, JsonParser parser, int entryBytes) {
    WorkerThread.checkCancellation();
    lastElement = codec.readValue(parser, TypeCodec.Source.STORAGE);
    omittedBytes += entryBytes;
    if (++elementCount % SAMPLE_INTERVAL == 0) {
      checkLimit();
    }
  }

  private void checkLimit() {
    if (THREADS.getCurrentThreadAllocatedBytes() - startBytes + omittedBytes > maxBytes) {
      throw new Json.DocumentTooLargeException(
          "Reading this value of state '%s' would allocate more than %d bytes; store its elements in a StoredMap"
              .formatted(stateName, maxBytes));
    }
  }
}
