package io.cellfleet.executor.codec;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * The position of a type within the outermost type of a codec.
 *
 * @param path the member names from the outermost type, each after a dot, such as {@code
 *     .lines.sku}
 * @param enclosingCodecs the records around the position, outermost first
 */
record CodecScope(Naming naming, String path, List<RecordCodec> enclosingCodecs) {
  static CodecScope createRoot(Naming naming) {
    return new CodecScope(naming, "", List.of());
  }

  /** Returns the scope of the member {@code name} of {@code parent}. */
  CodecScope enterMember(RecordCodec parent, String name) {
    return new CodecScope(
        naming,
        path + "." + name,
        ImmutableList.<RecordCodec>builder().addAll(enclosingCodecs).add(parent).build());
  }
}
