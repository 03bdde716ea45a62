package io.cellfleet.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TokenBucketTest {
  @Test
  void admitsRatePlusOneSecondOfBurst() {
    TokenBucket bucket = new TokenBucket();
    long admittedCount =
        LongStream.rangeClosed(0, 10_000)
            .filter(millis -> bucket.tryAcquire(1, 100, millis * 1_000_000))
            .count();

    assertThat(admittedCount).isBetween(1099L, 1100L);
  }

  @Test
  void chargesBatchAboveBurstToLaterRequests() {
    TokenBucket bucket = new TokenBucket();

    assertThat(bucket.tryAcquire(1000, 100, 0)).isTrue();
    assertThat(bucket.tryAcquire(1, 100, 8_900_000_000L)).isFalse();
    assertThat(bucket.tryAcquire(1, 100, 9_100_000_000L)).isTrue();
  }
}
