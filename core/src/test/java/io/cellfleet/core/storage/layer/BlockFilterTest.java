package io.cellfleet.core.storage.layer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockFilterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 31, 32, 33, 64, 1_000, 1_024})
  void containsEveryAddedHash(int count) {
    for (int round = 0; round < 100; round++) {
      assertContainsAll(random.longs(count).toArray());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -2_000})
  void containsHashesThatShareTheFirstOrLastBucket(long firstHash) {
    long[] hashes = new long[1_024];
    Arrays.setAll(hashes, index -> firstHash + index);

    assertContainsAll(hashes);
  }

  @Test
  void passesOneIn65536OtherHashesWith18BitsPerHash() {
    byte[] filter = BlockFilter.encodeHashes(random.longs(1_024).toArray());

    long passedCount =
        random
            .longs(100 * 65_536)
            .filter(hash -> BlockFilter.mayContain(filter, 1_024, hash))
            .count();

    assertThat(filter).hasSize(1_024 * 18 / Byte.SIZE);
    assertThat(passedCount).isBetween(60L, 140L);
  }

  private static void assertContainsAll(long[] hashes) {
    byte[] filter = BlockFilter.encodeHashes(hashes);
    assertThat(Arrays.stream(hashes).filter(h -> !BlockFilter.mayContain(filter, hashes.length, h)))
        .isEmpty();
  }
}
