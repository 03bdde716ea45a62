package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cellfleet.core.proto.Lease;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriterElectionTest {
  private static final Comparator<Lease> EQUAL_QUALITY = (_, _) -> 0;

  @Test
  void selectsStandbyInAnotherZone() {
    assertThat(selectWriters(2, EQUAL_QUALITY, "1a", "2a", "3b", "4c")).containsExactly("1a", "3b");
  }

  @Test
  void spreadsSeveralWritersEvenly() {
    assertThat(selectWriters(4, EQUAL_QUALITY, "1a", "2a", "3a", "4b", "5b"))
        .containsExactly("1a", "4b", "2a", "5b");
  }

  @Test
  void selectsWithinTheOnlyZone() {
    assertThat(selectWriters(2, EQUAL_QUALITY, "3a", "1a", "2a")).containsExactly("1a", "2a");
  }

  @Test
  void prefersQualifiedNodeToAnotherZone() {
    Comparator<Lease> zoneBLast = Comparator.comparing(lease -> lease.getZone().equals("b"));

    assertThat(selectWriters(2, zoneBLast, "1b", "2a", "3a")).containsExactly("2a", "3a");
  }

  @ParameterizedTest
  @CsvSource({"0.9,59,1", "1,59,2", "2,59,3", "3.9,59,3", "9,59,6", "0,599,6", "17,999,10"})
  void addsLogsForBytesAndForClients(double load, int peerCount, int expectedLogCount) {
    assertThat(WriterElection.computeLogCount(load, peerCount)).isEqualTo(expectedLogCount);
  }

  @ParameterizedTest
  @CsvSource({"1,60,1", "3,60,2", "6,400,4", "9,1000,10", "18,5000,30"})
  void leavesWritesForTheLeasesOfALargeFleet(int logCount, int nodeCount, double expectedFactor) {
    assertThat(WriterElection.computeIntervalFactor(logCount, nodeCount))
        .isCloseTo(expectedFactor, within(0.001));
  }

  /** The last character of each incarnation is its zone. */
  private static List<String> selectWriters(
      int count, Comparator<Lease> quality, String... incarnations) {
    List<Lease> candidates =
        Stream.of(incarnations)
            .map(name -> Lease.newBuilder().setIncarnation(name).setZone(name.substring(1)).build())
            .toList();
    return WriterElection.selectAcrossZones(
            candidates, count, quality, Comparator.comparing(Lease::getIncarnation))
        .stream()
        .map(Lease::getIncarnation)
        .toList();
  }
}
