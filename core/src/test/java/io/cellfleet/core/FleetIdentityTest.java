package io.cellfleet.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FleetIdentityTest {
  private final FleetIdentity older = new FleetIdentity("s3://shop");
  private final FleetIdentity newer = new FleetIdentity("s3://shop");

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
  void findsCreatorUnlessIdIsOfAnotherBucketLocation() {
    String incarnation = "0123456789abcdef";
    older.generateIfAbsent(200, incarnation);

    assertThat(newer.findCreator(older.getId())).contains(incarnation);
    assertThat(new FleetIdentity("s3://shop/copy").findCreator(older.getId())).isEmpty();
    assertThat(newer.findCreator("00000000c8" + incarnation)).contains(incarnation);
    assertThat(newer.findCreator("00000000c8")).isEmpty();
  }

  @Test
  void keepsAdoptedIdWhenStoreDateHasMovedBack() {
    older.generateIfAbsent(200, "z");

    newer.adoptIfSmaller(older.getId());
    newer.generateIfAbsent(100, "a");

    assertThat(newer.getId()).isEqualTo(older.getId());
  }
}
