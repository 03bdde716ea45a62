package io.cellfleet.core.storage.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the intact frames of a damaged object by their headers and checksums. Thread-safe. */
public final class FrameScanner {
  /** {@code startOffset} includes any {@link Frames#REFERENCE_MARKER}. */
  public record Frame<T>(int startOffset, int endOffset, T message) {}

  private FrameScanner() {}

  /** Reads lazily, in order, the frames of {@code body} that {@code parser} accepts. */
  public static <T> Stream<Frame<T>> streamFrames(String key, ByteString body, Parser<T> parser) {
    List<Integer> offsets = findFrameOffsets(body);
    return IntStream.range(0, offsets.size() - 1)
        .mapToObj(index -> findFrame(key, body, offsets.subList(index, offsets.size()), parser))
        .flatMap(Optional::stream);
  }

  /**
   * Returns each offset at which a frame may begin or end. Cell data can contain false ones. If a
   * header is damaged, the end of the previous frame is unknown, so that is lost too.
   */
  private static List<Integer> findFrameOffsets(ByteString body) {
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < body.size(); offset++) {
      byte first = body.byteAt(offset);
      if ((first == 'C' || first == 'R') && Frames.hasHeader(body.substring(offset))) {
        offsets.add(offset);
        offset += countMarkerBytes(body, offset);
      }
    }
    offsets.add(body.size());
    return offsets;
  }

  private static int countMarkerBytes(ByteString body, int offset) {
    return body.substring(offset).startsWith(Frames.REFERENCE_MARKER)
        ? Frames.REFERENCE_MARKER.size()
        : 0;
  }

  /** Returns the frame that begins at the first of {@code offsets} and ends at another. */
  private static <T> Optional<Frame<T>> findFrame(
      String key, ByteString body, List<Integer> offsets, Parser<T> parser) {
    int start = offsets.getFirst();
    for (int end : offsets.subList(1, offsets.size())) {
      try {
        ByteString frame = body.substring(start + countMarkerBytes(body, start), end);
        return Optional.of(new Frame<>(start, end, Frames.decode(key, frame, parser)));
      } catch (CorruptObjectException _) {
        // The frame is damaged, or ends at a later offset.
      }
    }
    return Optional.empty();
  }
}
