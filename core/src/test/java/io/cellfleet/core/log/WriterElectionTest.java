package io.cellfleet.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.Lease;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
