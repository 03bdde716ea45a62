package io.cellfleet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.Quantiles;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LatencySamplerTest {
  @ParameterizedTest
  @CsvSource({"UNIFORM,0.5,0.99,0", "LOGNORMAL,0.2,1,0", "CORRELATED,0.5,0.99,0.88"})
  void hasDocumentedQuantilesAndCorrelationAfter100Millis(
      LatencyDistribution distribution, double median, double p99, double correlation) {
    LatencySampler sampler = new LatencySampler(distribution, new Random(1), 0);
    double[] samples =
        LongStream.range(0, 500_000)
            .mapToDouble(index -> sampler.sampleFraction(index * 100_000_000))
            .toArray();
    PairedStatsAccumulator adjacentSamples = new PairedStatsAccumulator();
    for (int index = 1; index < samples.length; index++) {
      adjacentSamples.add(samples[index - 1], samples[index]);
    }

    assertThat(Quantiles.median().compute(samples)).isCloseTo(median, within(0.02));
    assertThat(Quantiles.percentiles().index(99).compute(samples)).isCloseTo(p99, within(0.02));
    assertThat(adjacentSamples.pearsonsCorrelationCoefficient())
        .isCloseTo(correlation, within(0.02));
  }

  @ParameterizedTest
  @CsvSource({"128,30,88", "500,70,137"})
  void matchesPublishedS3Latency(int sizeKib, double medianMillis, double p99Millis) {
    var sampler = new LatencySampler(LatencyDistribution.S3, new Random(1), 0);
    double transferMillis = LatencyDistribution.S3.computeTransferMillis(sizeKib << 10);
    double[] samples =
        LongStream.range(0, 100_000)
            .mapToDouble(_ -> 20 + 130 * sampler.sampleFraction(0) + transferMillis)
            .toArray();

    assertThat(Quantiles.median().compute(samples)).isCloseTo(medianMillis, within(1.0));
    assertThat(Quantiles.percentiles().index(99).compute(samples))
        .isCloseTo(p99Millis, within(9.0));
  }
}
