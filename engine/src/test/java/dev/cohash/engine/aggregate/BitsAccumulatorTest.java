package dev.cohash.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BitsAccumulatorTest {
  @Test
  void addsEachPairOfCountersWithSaturation() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      long left = random.nextLong();
      long right = random.nextLong();
      long expected = 0;
      for (int shift = 0; shift < Long.SIZE; shift += 2) {
        expected |= Math.min(3, (left >>> shift & 3) + (right >>> shift & 3)) << shift;
      }
      assertThat(BitsAccumulator.addCounters(left, right)).isEqualTo(expected);
    }
  }
}
