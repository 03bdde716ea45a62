package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.protobuf.ByteString;
import io.cellfleet.core.testing.TestBytes;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** A malformed run is applied or rejected with an exception, in bounded time and memory. */
public class SortedRunFuzzTest {
  private static final ByteString VALID_RUN =
      ByteString.fromHex("00000001" + "00000002" + "61" + "7879" + "00000001" + "ffffffff" + "80");

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] run) {
    Table table;
    try {
      table = BTree.EMPTY.applyRun(VALID_RUN).applyRun(ByteString.copyFrom(run));
    } catch (RuntimeException _) {
      return;
    }
    assertThat(table.getEncodedBytes()).isBetween(0L, (long) VALID_RUN.size() + run.length);
  }

  @Test
  void encodesTheDocumentedFormat() {
    assertThat(
            SortedRun.encode(
                Map.of(
                    ByteString.fromHex("80"),
                    Optional.empty(),
                    ByteString.copyFromUtf8("a"),
                    Optional.of(ByteString.copyFromUtf8("xy")))))
        .isEqualTo(VALID_RUN.toByteArray());
  }

  @Property(seed = "1", tries = 5_000, shrinking = ShrinkingMode.OFF)
  void terminatesOnMutatedRun(@ForAll Random random) {
    byte[] run = TestBytes.mutateBytes(random, VALID_RUN).toByteArray();
    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () -> fuzzerTestOneInput(run),
        () -> "run=" + HexFormat.of().formatHex(run));
  }
}
