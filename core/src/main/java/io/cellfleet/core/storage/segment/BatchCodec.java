package io.cellfleet.core.storage.segment;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Encodes runs of serialized {@code LogBatch} messages as fields of a {@link Segment}. A {@code
 * LogMark} has the same fields, so concatenated runs parse as part of either.
 */
public final class BatchCodec {
  private static final int BUFFER_BYTES = 8 << 10;

  private BatchCodec() {}

  public static ByteString encodeBatches(List<ByteString> batches) {
    return Segment.newBuilder().addAllBatches(batches).build().toByteString();
  }

  /** Returns another encoding of {@code encoded}, a result of {@link #encodeBatches}. */
  public static ByteString compressBatches(ByteString encoded) {
    ByteString.Output compressed = ByteString.newOutput(encoded.size());
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var output = new DeflaterOutputStream(compressed, deflater, BUFFER_BYTES)) {
      encoded.writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Segment.newBuilder()
        .addCompressedBatches(compressed.toByteString())
        .build()
        .toByteString();
  }

  /** Returns all batches of the object {@code key}, in no particular order. */
  static List<ByteString> decodeBatches(
      String key, List<ByteString> batches, List<ByteString> compressedBatches) {
    List<ByteString> decoded = new ArrayList<>(batches);
    for (ByteString compressed : compressedBatches) {
      try (var input = new InflaterInputStream(compressed.newInput())) {
        decoded.addAll(Segment.parseFrom(input).getBatchesList());
      } catch (IOException failure) {
        throw new CorruptObjectException(key, "cannot be decompressed: " + failure.getMessage());
      }
    }
    return decoded;
  }
}
