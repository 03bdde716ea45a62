package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.operations.history.FeedChange;
import io.cellfleet.core.operations.history.FeedPage;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryEndpointTest extends HttpServerFixture {
  private static final FeedChange CHANGE =
      new FeedChange("cart", "alice", 1, Instant.EPOCH, /* reset= */ true, ByteString.EMPTY);

  @Test
  void refusesPageWhileUnsentResponsesFillResultBudget() {
    List<MemoryPool.Reservation> unsentPages =
        Stream.generate(() -> resultBudget.forceReserve(16 << 20)).limit(8).toList();

    assertThat(encodePage(/* changeCount= */ 10_000)).isEqualTo(429);
    assertThat(encodePage(/* changeCount= */ 0)).isEqualTo(200);

    unsentPages.forEach(MemoryPool.Reservation::close);
    assertThat(encodePage(/* changeCount= */ 10_000)).isEqualTo(200);
    assertThat(resultBudget.getReservedBytes()).isZero();
  }

  /** Returns the status of the response. */
  private int encodePage(int changeCount) {
    var page = new FeedPage("cursor", Collections.nCopies(changeCount, CHANGE), Optional.empty());
    return new HistoryEndpoint(node, loop, resultBudget).encodePage(page).join().status().code();
  }
}
