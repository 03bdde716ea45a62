package io.cellfleet.core.spi.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(100);

  @Test
  void reservationThatCannotGrowReturnsItsBytesToTheOthers() {
    MemoryPool.Reservation first = pool.forceReserve(40);
    MemoryPool.Reservation second = pool.forceReserve(40);

    assertThat(first.growOrClose(70, /* minAvailableBytes= */ 0)).isFalse();
    assertThat(second.growOrClose(100, /* minAvailableBytes= */ 0)).isTrue();
    assertThat(pool.getReservedBytes()).isEqualTo(100);
  }

  @Test
  void growthLeavesTheRequiredBytesAvailable() {
    assertThat(pool.openReservation().growOrClose(61, /* minAvailableBytes= */ 40)).isFalse();
    assertThat(pool.openReservation().growOrClose(60, /* minAvailableBytes= */ 40)).isTrue();
  }

  @Test
  void reservationKeepsItsBytesAboveTheCapacity() {
    MemoryPool.Reservation reservation = pool.forceReserve(150);

    assertThat(reservation.growOrClose(10, /* minAvailableBytes= */ 0)).isTrue();
    assertThat(pool.getAvailableBytes()).isEqualTo(-50);
  }

  @Test
  void closedReservationReturnsItsBytesOnceAndCannotGrow() {
    var _ = pool.forceReserve(10);
    MemoryPool.Reservation reservation = pool.forceReserve(20);

    reservation.close();
    reservation.close();

    assertThat(reservation.growOrClose(1, /* minAvailableBytes= */ 0)).isFalse();
    assertThat(pool.getReservedBytes()).isEqualTo(10);
  }
}
