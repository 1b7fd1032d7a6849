package dev.cohash.engine.decimal;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares {@link SplitPower} with series of arbitrary precision, scale included. */
class SplitPowerTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 3000);

  @Test
  void roundsAsTheSeriesDoOrDeclines() {
    int acceptedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      BigDecimal base = createValue(random);
      BigDecimal exponent = createValue(random);
      exponent = random.nextBoolean() ? exponent : exponent.negate();
      BigDecimal power = SplitPower.findPower(base, exponent);
      if (power != null) {
        acceptedCount++;
        assertThat(power)
            .as("power(%s, %s)", base, exponent)
            .isEqualTo(NumericMath.expandPower(base, exponent));
      }
      BigDecimal exponential = SplitPower.findPower(null, exponent);
      if (exponential != null) {
        acceptedCount++;
        assertThat(exponential)
            .as("exp(%s)", exponent)
            .isEqualTo(NumericMath.expandExponential(exponent));
      }
    }
    assertThat(acceptedCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void declinesATieAndABaseThatIsNotPositive() {
    assertThat(SplitPower.findPower(new BigDecimal("0.5"), BigDecimal.valueOf(17))).isNull();
    assertThat(SplitPower.findPower(new BigDecimal("-0.5"), BigDecimal.TWO)).isNull();
    assertThat(SplitPower.findPower(BigDecimal.ZERO, BigDecimal.TWO)).isNull();
  }

  /** The expected values are those of PostgreSQL 15. */
  @ParameterizedTest
  @CsvSource({
    "10.0, 1.000000002, 10.0000000460517020",
    "10.0, -1.000000002, 0.0999999995394830",
    "10.0, 1.00000002, 10.000000460517029",
    "100, 0.5, 10.000000000000000",
    "10000, 0.5, 100.00000000000000",
    "10000, 0.25, 10.0000000000000000",
    "0.01, 0.5, 0.10000000000000000",
    "1.01, 231.407893, 10.000000043904728",
    "1.01, 231.407892, 9.999999944401419"
  })
  void choosesTheScaleNearAPowerOfTen(BigDecimal base, BigDecimal exponent, BigDecimal expected) {
    assertThat(NumericMath.computePower(base, exponent)).isEqualTo(expected);
  }

  /** Includes powers of ten and their neighbors, at which the scale of a result changes. */
  private static BigDecimal createValue(SplittableRandom random) {
    int scale = random.nextInt(random.nextInt(3) == 0 ? 25 : 4);
    return switch (random.nextInt(6)) {
      case 0 ->
          BigDecimal.ONE
              .movePointRight(random.nextInt(-3, 3))
              .add(BigDecimal.valueOf(random.nextInt(-1, 2), scale + 3))
              .abs();
      case 1 -> BigDecimal.valueOf(random.nextInt(5)).setScale(scale);
      default ->
          new BigDecimal(Math.exp(random.nextGaussian() * random.nextInt(1, 5)))
              .setScale(scale, RoundingMode.HALF_UP);
    };
  }
}
