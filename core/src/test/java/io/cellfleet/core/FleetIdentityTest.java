package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FleetIdentityTest {
  private final FleetIdentity older = new FleetIdentity();
  private final FleetIdentity newer = new FleetIdentity();

  @Test
  void convergesOnOldestIdAndIgnoresPeersWithoutOne() {
    older.generateIfAbsent(0xff, "z");
    newer.generateIfAbsent(0x100, "a");
    String expected = older.getId();

    older.adoptIfSmaller("");
    older.adoptIfSmaller(newer.getId());
    newer.adoptIfSmaller(older.getId());

    assertThat(newer.getId()).isEqualTo(expected).isEqualTo(older.getId());
  }

  @Test
  void keepsAdoptedIdWhenStoreDateHasMovedBack() {
    older.generateIfAbsent(200, "z");

    newer.adoptIfSmaller(older.getId());
    newer.generateIfAbsent(100, "a");

    assertThat(newer.getId()).isEqualTo(older.getId());
  }
}
