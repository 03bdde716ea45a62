package io.cellfleet.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.cellfleet.core.cell.execution.RequestDeadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads cells over a simulated link that all requests share equally. */
class UploadWindowTest {
  private static final int CELL_BYTES = 130_000;

  private Duration time = Duration.ZERO;
  private final UploadWindow window =
      new UploadWindow(
          new Ticker() {
            @Override
            public long read() {
              return time.toNanos();
            }
          });

  @ParameterizedTest
  @ValueSource(ints = {100_000, 950_000, 2_000_000})
  void uploadsEachCellBeforeItsDeadline(int bytesPerSecond) {
    // Many small cells do not show that the link can carry large ones.
    uploadBatches(10, bytesPerSecond);

    assertThat(uploadBatches(CELL_BYTES, bytesPerSecond))
        .allMatch(duration -> duration.compareTo(RequestDeadline.STORE_DATE_TIMEOUT) < 0);
  }

  @Test
  void repeatsExpiredUploadsBeforeTheirDeadlineAfterLinkHasSlowed() {
    uploadBatches(CELL_BYTES, 100_000_000);
    for (int count = fillWindow(CELL_BYTES); count > 0; count--) {
      window.releaseExpiredBytes(CELL_BYTES);
    }

    assertThat(uploadBatches(CELL_BYTES, 950_000))
        .allMatch(duration -> duration.compareTo(RequestDeadline.STORE_DATE_TIMEOUT) < 0);
  }

  @Test
  void admitsAllRequestsOnFastLink() {
    uploadBatches(CELL_BYTES, 100_000_000);

    assertThat(fillWindow(CELL_BYTES)).isEqualTo(16);
  }

  @Test
  void admitsOversizedCellAlone() {
    assertThat(fillWindow(50 << 20)).isEqualTo(1);
  }

  /** Returns the duration of each batch. */
  private List<Duration> uploadBatches(int cellBytes, int bytesPerSecond) {
    List<Duration> durations = new ArrayList<>();
    while (durations.size() < 50) {
      int requestCount = fillWindow(cellBytes);
      durations.add(Duration.ofSeconds((long) requestCount * cellBytes).dividedBy(bytesPerSecond));
      time = time.plus(durations.getLast());
      for (int index = 0; index < requestCount; index++) {
        window.releaseBytes(cellBytes);
      }
    }
    return durations;
  }

  private int fillWindow(int cellBytes) {
    int requestCount = 0;
    for (; window.hasCapacity(cellBytes); requestCount++) {
      window.acquireBytes(cellBytes);
    }
    return requestCount;
  }
}
