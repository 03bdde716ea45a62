package io.cellfleet.core.shard.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.MethodSample;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MethodStatisticsTest {
  private static final long LATENCY_NANOS = 5_000_000;

  private long nowNanos = -1_000;
  private final MethodStatistics statistics = new MethodStatistics(() -> nowNanos);

  @Test
  void countsEveryResponseButSamplesOnlyLatestOfEachCell() {
    for (int index = 0; index < 100; index++) {
      recordResponse(1, buildError(ErrorKind.CELL_FAILED));
    }
    recordResponse(-2, buildError(ErrorKind.CELL_FAILED));
    recordResponse(-2, buildReply(false));
    recordResponse(3, buildReply(true));

    assertThat(statistics.listTotals())
        .containsExactly(new MethodTotals("cart", "addItem", 1, 1, 101, 103 * LATENCY_NANOS));
    assertThat(buildSample(Duration.ofSeconds(5)))
        .isEqualTo(
            MethodSample.newBuilder()
                .setName("cart.addItem")
                .setCellCount(3)
                .setFailureCount(1)
                .setRejectionCount(1)
                .setHandlerRejectionCount(0)
                .setOverloadCount(0)
                .setRefusalCount(0)
                .setServedClient(true)
                .build());
  }

  @Test
  void omitsResponsesBeforeWindowAndLatenciesOfColdNode() {
    recordResponse(1, buildReply(false));
    nowNanos += Duration.ofSeconds(30).toNanos();
    recordResponse(2, buildReply(false));

    assertThat(buildSample(Duration.ofSeconds(5)).getCellCount()).isEqualTo(1);
    assertThat(buildSample(Duration.ofMinutes(1)).getCellCount()).isEqualTo(2);
    assertThat(buildSample(Duration.ofMinutes(1)).getLatencyCountsList())
        .containsExactly(0, 0, 0, 1);
  }

  @Test
  void samplesOverloadOnlyAfterWarmUp() {
    recordResponse(1, buildReply(false));
    recordResponse(2, buildError(ErrorKind.OVERLOADED));
    nowNanos += Duration.ofSeconds(30).toNanos();
    recordResponse(3, buildError(ErrorKind.OVERLOADED));

    MethodSample sample = buildSample(Duration.ofMinutes(1));

    assertThat(sample.getOverloadCount()).isEqualTo(1);
    assertThat(sample.getCellCount()).isEqualTo(1);
    assertThat(sample.getLatencyCountsList()).isEmpty();
  }

  @Test
  void ignoresRedirectsAndErrorsOfRuntime() {
    recordResponse(1, CellResponse.getDefaultInstance());
    recordResponse(2, buildError(ErrorKind.UNAVAILABLE));
    recordResponse(3, buildError(ErrorKind.DATA_CORRUPT));

    assertThat(statistics.listTotals()).isEmpty();
  }

  private MethodSample buildSample(Duration window) {
    return statistics.buildSamples(window).getMethods(0);
  }

  private void recordResponse(long cellHash, CellResponse response) {
    statistics.recordResponse(
        CellRequest.newBuilder().setType("cart").setMethod("addItem").build(),
        cellHash,
        response,
        LATENCY_NANOS);
  }

  private static CellResponse buildReply(boolean rejected) {
    return CellResponse.newBuilder().setReply(CellReply.newBuilder().setRejected(rejected)).build();
  }

  private static CellResponse buildError(ErrorKind kind) {
    return CellResponse.newBuilder().setError(CellError.newBuilder().setKind(kind)).build();
  }
}
