package io.cellfleet.core.storage.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.proto.Segment;
import io.cellfleet.core.testing.TestBytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Decoding a damaged frame throws {@link CorruptObjectException}, and nothing else. */
public class FramesFuzzTest {
  private static final String KEY = "leases/a";
  private static final Lease LEASE =
      Lease.newBuilder().setWriteId(7).setIncarnation("a").setBaseSequence(300).build();
  private static final ByteString FRAME = Frames.encode(KEY, LEASE);

  /**
   * Jazzer's entry point. The input is tried as a frame, and as a payload with a valid checksum.
   */
  public static void fuzzerTestOneInput(byte[] input) {
    for (ByteString frame : List.of(ByteString.copyFrom(input), buildFrame(input))) {
      for (Parser<? extends MessageLite> parser :
          List.of(
              Lease.parser(), OwnershipRecord.parser(), Segment.parser(), RecordBlock.parser())) {
        MessageLite message;
        try {
          message = Frames.decode(KEY, frame, parser);
        } catch (CorruptObjectException corruption) {
          assertThat(corruption).hasMessageContaining(KEY);
          continue;
        }
        assertThat(message).isEqualTo(Frames.decode(KEY, Frames.encode(KEY, message), parser));
      }
    }
  }

  @Property(seed = "1", tries = 2_000)
  void decodesOrRejectsMutatedPayload(@ForAll Random random) {
    fuzzerTestOneInput(TestBytes.mutateBytes(random, LEASE.toByteString()).toByteArray());
  }

  @Test
  void encodesTheDocumentedFormat() {
    assertThat(FRAME).isEqualTo(buildFrame(LEASE.toByteArray()));
    assertThat(Frames.decode(KEY, FRAME, Lease.parser())).isEqualTo(LEASE);
  }

  @Test
  void rejectsEveryTruncation() {
    IntStream.range(0, FRAME.size())
        .forEach(length -> assertCorrupt(KEY, FRAME.substring(0, length)));
  }

  @Test
  void rejectsEveryBitFlip() {
    IntStream.range(0, FRAME.size() * Byte.SIZE)
        .forEach(bitIndex -> assertCorrupt(KEY, TestBytes.flipBit(FRAME, bitIndex)));
  }

  @Test
  void rejectsFrameCopiedToAnotherKey() {
    assertCorrupt("leases/b", FRAME);
  }

  private static void assertCorrupt(String key, ByteString frame) {
    assertThatThrownBy(() -> Frames.decode(key, frame, Lease.parser()))
        .isInstanceOf(CorruptObjectException.class)
        .hasMessageContaining(key);
  }

  /** Follows docs/storage-format.md, independently of {@link Frames}. */
  private static ByteString buildFrame(byte[] payload) {
    int checksum =
        Hashing.crc32c()
            .newHasher()
            .putString(KEY, StandardCharsets.UTF_8)
            .putBytes(payload)
            .hash()
            .asInt();
    return ByteString.copyFrom(
        Bytes.concat(new byte[] {'C', 'L', 'F', 1}, Ints.toByteArray(checksum), payload));
  }
}
