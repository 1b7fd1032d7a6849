package dev.cohash.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.engine.column.ExecutionLimits;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactFloatSumsTest {
  /** The widest range of exponents reaches the boxed remainder, overflow and underflow. */
  @ParameterizedTest
  @ValueSource(ints = {1, 40, 1020})
  void sumsValuesAndProductsExactly(int maxExponent) {
    ExactFloatSums sums =
        new ExactFloatSums(new ExecutionLimits(() -> false, new MemoryPool(1 << 20).openAccount()));
    sums.reserveGroups(2);
    Random random = new Random(maxExponent);
    BigDecimal expectedSum = BigDecimal.ZERO;
    BigDecimal expectedProductSum = BigDecimal.ZERO;
    for (int row = 0; row < 5_000; row++) {
      double left = Math.scalb(random.nextDouble(-1, 1), random.nextInt(-maxExponent, maxExponent));
      double right =
          Math.scalb(random.nextDouble(-1, 1), random.nextInt(-maxExponent, maxExponent));
      sums.addValue(0, left);
      sums.addProduct(1, left, right);
      expectedSum = expectedSum.add(new BigDecimal(left));
      expectedProductSum =
          expectedProductSum.add(new BigDecimal(left).multiply(new BigDecimal(right)));
    }
    assertThat(sums.getExactSum(0)).isEqualByComparingTo(expectedSum);
    assertThat(sums.roundSum(0)).isEqualTo(expectedSum.doubleValue());
    assertThat(sums.getExactSum(1)).isEqualByComparingTo(expectedProductSum);
  }

  /** From an exponent range of about 25 on, some bits lie below the slices. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12, 40, 380})
  void sumsSlicedChunksExactly(int maxExponent) {
    ExactFloatSums sums =
        new ExactFloatSums(new ExecutionLimits(() -> false, new MemoryPool(1 << 20).openAccount()));
    sums.reserveGroups(2);
    Random random = new Random(maxExponent);
    double[] values =
        random
            .doubles(4096, -0.1, 2)
            .map(value -> Math.scalb(value, random.nextInt(-maxExponent, maxExponent)))
            .toArray();
    double[] factors = random.doubles(values.length, 1, 2).toArray();
    int[] groups = random.ints(values.length, 0, 2).toArray();
    boolean[] nulls = new boolean[values.length];
    values[0] = Double.NaN;
    nulls[0] = true;
    GroupedRows rows = new GroupedRows(groups, values.length, 2, true);
    SlicedFloatSums sliced = new SlicedFloatSums(sums);

    assertThat(sliced.addValues(rows, values, null)).isFalse();
    assertThat(sliced.addValues(rows, values, nulls)).isTrue();
    assertThat(sliced.addProducts(rows, values, factors, nulls)).isTrue();

    BigDecimal[] expected = {BigDecimal.ZERO, BigDecimal.ZERO};
    for (int row = 1; row < values.length; row++) {
      expected[groups[row]] =
          expected[groups[row]].add(
              new BigDecimal(values[row])
                  .multiply(new BigDecimal(factors[row]).add(BigDecimal.ONE)));
    }
    assertThat(sums.getExactSum(0)).isEqualByComparingTo(expected[0]);
    assertThat(sums.getExactSum(1)).isEqualByComparingTo(expected[1]);
  }
}
