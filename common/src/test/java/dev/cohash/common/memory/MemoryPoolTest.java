package dev.cohash.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(100);
  private final MemoryPool.Reservation first = pool.openReservation();
  private final MemoryPool.Reservation second = pool.openReservation();

  @Test
  void reservationsShareTheCapacity() {
    assertThat(first.tryReserveBytes(60)).isTrue();
    assertThat(second.tryReserveBytes(41)).isFalse();
    first.releaseBytes(1);
    assertThat(second.tryReserveBytes(41)).isTrue();
    first.close();
    first.releaseBytes(59);
    assertThat(pool.getAvailableBytes()).isEqualTo(59);
  }

  @Test
  void requestWaitsForARelease() {
    first.reserveBytes(60, () -> {});
    second.reserveBytes(70, first::close);
    assertThat(second.getReservedBytes()).isEqualTo(70);
  }

  @Test
  void checkpointEndsTheWait() {
    first.reserveBytes(60, () -> {});
    assertThatThrownBy(
            () ->
                second.reserveBytes(
                    50,
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(pool.getAvailableBytes()).isEqualTo(40);
  }

  @Test
  void requestAboveTheCapacityFails() {
    first.reserveBytes(60, () -> {});
    assertThatThrownBy(() -> first.reserveBytes(41, () -> {}))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("101 bytes");
  }

  @Test
  void smallRequestRevokesTheLargestReservation() {
    AtomicBoolean isRevoked = new AtomicBoolean();
    MemoryPool.Reservation largest = pool.openReservation(() -> isRevoked.set(true));
    largest.reserveBytes(60, () -> {});
    first.reserveBytes(35, () -> {});
    second.reserveBytes(10, () -> largest.releaseBytes(isRevoked.get() ? 60 : 0));
    assertThatThrownBy(largest::checkRevocation).isInstanceOf(SqlException.class);
    first.checkRevocation();
    assertThat(pool.getAvailableBytes()).isEqualTo(55);
  }

  @Test
  void largestRequestWaitsForAReservationThatIsClosing() {
    first.reserveBytes(40, () -> {});
    first.announceClose();
    AtomicInteger pollCount = new AtomicInteger();
    second.reserveBytes(70, () -> first.releaseBytes(pollCount.incrementAndGet() > 200 ? 40 : 0));
    second.checkRevocation();
    assertThat(second.getReservedBytes()).isEqualTo(70);
  }

  @Test
  void largestRequestFailsInsteadOfItsNeighbors() {
    first.reserveBytes(40, () -> {});
    second.reserveBytes(30, () -> {});
    assertThatThrownBy(() -> second.reserveBytes(35, () -> {}))
        .hasMessageContaining("used the most");
    first.checkRevocation();
  }
}
