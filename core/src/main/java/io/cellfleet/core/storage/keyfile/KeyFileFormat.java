package io.cellfleet.core.storage.keyfile;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.KeyBlock;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerIndex;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.layer.IndexedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names and the bytes of key files: {@code keys/<expiry date>-<random id>}. */
public final class KeyFileFormat {
  /** A listing of this prefix is in the order of expiry. */
  public static final String PREFIX = "keys/";

  private static final Pattern KEY_PATTERN = Pattern.compile(PREFIX + "(\\d{12})-[0-9a-f]{16}");

  public record EncodedFile(LayerFile file, List<RunIndex.Block> blocks, ByteString body) {}

  private KeyFileFormat() {}

  public static String formatKey(long expiryDateSeconds, String randomId) {
    return "%s%012d-%s".formatted(PREFIX, expiryDateSeconds, randomId);
  }

  /** Returns the expiry date of the object {@code key}, if it is a key file. */
  public static OptionalLong parseExpirySeconds(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  public static EncodedFile encodeFile(String key, List<KeyEntry> sorted, int blockEntryCount) {
    var container = new IndexedFile(key);
    for (List<KeyEntry> entries : Lists.partition(sorted, blockEntryCount)) {
      container.addBlock(
          KeyBlock.newBuilder().setEntries(KeyEntries.encode(entries)).build(),
          entries.getFirst().key().encode(),
          entries.stream().mapToLong(entry -> entry.key().low()).toArray());
    }
    ByteString body = container.encodeBody();
    LayerFile file =
        LayerFile.newBuilder()
            .setKey(key)
            .setIndexOffset(container.getIndexOffset())
            .setIndexLength(body.size() - container.getIndexOffset())
            .setFirstSortKey(sorted.getFirst().key().encode())
            .setLastSortKey(sorted.getLast().key().encode())
            .build();
    return new EncodedFile(file, RunIndex.listBlocks(file, container.buildIndex()), body);
  }

  static List<RunIndex.Block> decodeIndex(LayerFile file, ByteString indexFrame) {
    return RunIndex.listBlocks(file, Frames.decode(file.getKey(), indexFrame, LayerIndex.parser()));
  }

  /**
   * Returns the entries of adjacent {@code blocks}, of which {@code bytes} starts with the first.
   */
  static List<KeyEntry> decodeBlocks(List<RunIndex.Block> blocks, ByteString bytes) {
    List<ByteString> parts = new ArrayList<>();
    for (RunIndex.Block block : blocks) {
      int start = block.offset() - blocks.getFirst().offset();
      ByteString frame = bytes.substring(start, start + block.length());
      parts.add(Frames.decode(block.fileKey(), frame, KeyBlock.parser()).getEntries());
    }
    return KeyEntries.decode(ByteString.copyFrom(parts));
  }
}
