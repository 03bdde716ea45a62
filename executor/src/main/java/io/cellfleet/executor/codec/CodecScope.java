package io.cellfleet.executor.codec;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Optional;

/**
 * The position of a type within the outermost type of a codec.
 *
 * @param path the member names from the outermost type, each after a dot, such as {@code
 *     .lines.sku}
 * @param enclosingCodecs the records and sealed interfaces around the position, outermost first
 */
record CodecScope(Naming naming, String path, List<TypeCodec> enclosingCodecs) {
  static CodecScope createRoot(Naming naming) {
    return new CodecScope(naming, "", List.of());
  }

  /** Returns the scope of the member or alternative {@code name} of {@code parent}. */
  CodecScope enterMember(TypeCodec parent, String name) {
    return new CodecScope(
        naming,
        path + "." + name,
        ImmutableList.<TypeCodec>builder().addAll(enclosingCodecs).add(parent).build());
  }

  /** Returns the enclosing codec of {@code type}, which a recursive type uses again. */
  Optional<TypeCodec> findEnclosingCodec(Class<?> type) {
    return enclosingCodecs.stream()
        .filter(codec -> type.equals(codec.findRecordType()))
        .filter(codec -> !(codec instanceof RecordCodec record && record.isAlternative()))
        .findFirst();
  }
}
