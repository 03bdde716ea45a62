package io.cellfleet.core.storage.layer;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.cellfleet.core.proto.IndexedBlock;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.storage.bucket.Frames;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the container of key files and cell files: framed data blocks, and then a framed {@link
 * LayerIndex} with the length and the filter of each.
 */
public final class IndexedFile {
  private final String key;
  private final List<ByteString> frames = new ArrayList<>();
  private final LayerIndex.Builder index = LayerIndex.newBuilder();
  private int dataBytes;

  public IndexedFile(String key) {
    this.key = key;
  }

  /** Appends {@code block}, and returns its index entry for the caller's further fields. */
  public IndexedBlock.Builder addBlock(
      MessageLite block, ByteString firstSortKey, long[] filterHashes) {
    ByteString frame = Frames.encode(key, block);
    frames.add(frame);
    dataBytes = Math.addExact(dataBytes, frame.size());
    return index
        .addBlocksBuilder()
        .setFirstSortKey(firstSortKey)
        .setLength(frame.size())
        .setEntryCount(filterHashes.length)
        .setFilter(UnsafeByteOperations.unsafeWrap(BlockFilter.encodeHashes(filterHashes)));
  }

  public int getIndexOffset() {
    return dataBytes;
  }

  public LayerIndex buildIndex() {
    return index.build();
  }

  public ByteString encodeBody() {
    return ByteString.copyFrom(frames).concat(Frames.encode(key, buildIndex()));
  }
}
