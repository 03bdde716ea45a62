package io.cellfleet.core.storage.layer;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.BlockHandle;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.state.CellPages;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The bytes of a layer whose index is in its {@link Layer}, and of the blocks of any layer. */
final class LayerFormat {
  record EncodedLayer(Layer layer, ByteString body) {}

  private LayerFormat() {}

  static EncodedLayer encodeLayer(String key, List<List<LogRecord>> blocks, boolean indexed) {
    Layer.Builder layer = Layer.newBuilder().setKey(key);
    List<ByteString> frames = new ArrayList<>();
    long offset = 0;
    for (List<LogRecord> records : blocks) {
      ByteString frame =
          Frames.encode(key, RecordBlock.newBuilder().addAllRecords(records).build());
      if (indexed && records.stream().anyMatch(LogRecord::hasReference)) {
        frame = Frames.REFERENCE_MARKER.concat(frame);
      }
      frames.add(frame);
      layer.addBlocks(
          BlockHandle.newBuilder()
              .setOffset(offset)
              .setLength(frame.size())
              .setWakeupDateSeconds(
                  CellFileFormat.findEarliestWakeup(Lists.transform(records, LogRecord::getChange)))
              .setFirstHash(LogRecords.getHash(records.getFirst()))
              .setLastHash(LogRecords.getHash(records.getLast())));
      offset += frame.size();
    }
    return new EncodedLayer(layer.build(), ByteString.copyFrom(frames));
  }

  static List<LogRecord> decodeRange(
      String key, List<BlockHandle> blocks, ByteString body, Range<Long> hashes) {
    List<LogRecord> records =
        decodeBlocks(key, blocks, body)
            .filter(record -> hashes.contains(LogRecords.getHash(record)))
            .toList();
    return blocks.stream().allMatch(block -> block.getPageStartKey().isEmpty())
        ? records
        : CellPages.joinPages(Lists.transform(records, LogRecord::getChange)).stream()
            .map(LogRecords::wrapChange)
            .toList();
  }

  static Stream<LogRecord> decodeBlocks(String key, List<BlockHandle> blocks, ByteString body) {
    return blocks.stream()
        .flatMap(block -> {
          int start = (int) (block.getOffset() - blocks.getFirst().getOffset());
          ByteString stored = body.substring(start, start + block.getLength());
          int frameOffset =
              stored.startsWith(Frames.REFERENCE_MARKER) ? Frames.REFERENCE_MARKER.size() : 0;
          return Frames.decode(key, stored.substring(frameOffset), RecordBlock.parser())
              .getRecordsList()
              .stream();
        });
  }
}
