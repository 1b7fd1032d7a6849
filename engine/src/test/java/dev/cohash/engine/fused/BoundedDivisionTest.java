package dev.cohash.engine.fused;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class BoundedDivisionTest {
  private static final long MAX_SPAN = (1L << 49) - 1;

  /** A rounding error shows first next to a multiple of the divisor, at the end of the range. */
  @Test
  void matchesFloorDivisionAroundMultiples() {
    Random random = new Random(1);
    for (int round = 0; round < 100_000; round++) {
      long divisor = 2 + random.nextLong(1L << random.nextInt(47));
      long bias = random.nextLong(divisor);
      long min = random.nextLong() >> random.nextInt(2, 64);
      long max = min + MAX_SPAN;
      BoundedDivision division =
          requireNonNull(BoundedDivision.createDivision(divisor, bias, min, max));
      long multiple =
          Math.floorDiv(max - random.nextLong(1L << random.nextInt(49)), divisor) * divisor;
      for (long value : new long[] {min, multiple - bias - 1, multiple - bias, max}) {
        assertThat(division.divideValue(value)).isEqualTo(Math.floorDiv(value + bias, divisor));
      }
    }
  }

  @Test
  void declinesWiderRange() {
    assertThat(BoundedDivision.createDivision(3, 0, 0, MAX_SPAN + 1)).isNull();
    assertThat(BoundedDivision.createDivision(3, 0, Long.MIN_VALUE, Long.MAX_VALUE)).isNull();
  }
}
