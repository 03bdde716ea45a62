package io.cellfleet.core.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.keyfile.RunIndex;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryForecastTest {
  private static final long NOW_SECONDS = 1_000_000;
  private static final long HOUR_SECONDS = 3_600;
  private static final long KEYS_PER_HOUR = 1_000_000;
  private static final long BYTES_PER_HOUR = (long) (KEYS_PER_HOUR * RunIndex.HEAP_BYTES_PER_ENTRY);
  private static final KeyRetention RETENTION = new KeyRetention(24 * HOUR_SECONDS, NOW_SECONDS);

  @Test
  void predictsShortageHoursAhead() {
    assertThat(createForecast(0, 2).findTimeUntil(10 * BYTES_PER_HOUR).orElseThrow())
        .isBetween(Duration.ofMinutes(470), Duration.ofMinutes(490));
  }

  @Test
  void predictsNoShortageIfKeysExpireFirst() {
    assertThat(createForecast(0, 2).findTimeUntil(28 * BYTES_PER_HOUR)).isEmpty();
    assertThat(createForecast(0, 24).findTimeUntil(28 * BYTES_PER_HOUR)).isEmpty();
  }

  @Test
  void predictsNoShortageAfterTrafficHasStopped() {
    assertThat(createForecast(2, 11).findTimeUntil(10 * BYTES_PER_HOUR)).isEmpty();
  }

  /** The shard has one run for each hour of age from {@code startHours} to {@code endHours}. */
  private static MemoryForecast createForecast(int startHours, int endHours) {
    List<LayerRun> runs =
        IntStream.range(startHours, endHours)
            .mapToObj(ageHours -> {
              long newestSeconds = NOW_SECONDS - ageHours * HOUR_SECONDS - 1;
              return LayerRun.newBuilder()
                  .setEntryCount(KEYS_PER_HOUR)
                  .setOldestDateSeconds(newestSeconds - HOUR_SECONDS + 1)
                  .setNewestDateSeconds(newestSeconds)
                  .setExpiryDateSeconds(newestSeconds + RETENTION.seconds())
                  .build();
            })
            .toList();
    return new MemoryForecast(runs, RETENTION, NOW_SECONDS);
  }
}
