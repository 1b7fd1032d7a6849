package dev.cohash.estimation.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import java.util.SplittableRandom;
import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sampling margin by itself, which the allowance for unseen contributions would mask. */
final class ScoreIntervalTest {
  private final ScoreInterval interval = new ScoreInterval(BoundingContext.ERROR_RATE);

  /** Few seen contributions need the skew, and few missing ones the step. */
  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.05, 0.5, 0.9, 0.99})
  void coversEveryCountOfEqualContributions(double includedShare) {
    double ratio = (1 - includedShare) / includedShare;
    for (int count = 6; count < 1000; count++) {
      BinomialDistribution seenCounts = BinomialDistribution.of(count, includedShare);
      double coverage = 0;
      for (int seen = 0; seen <= count; seen++) {
        double error = count - seen * (1 + ratio);
        double size = error > 0 ? 1 : 0;
        if (Math.abs(error) <= interval.computeMargin(ratio, seen, 1000, size, size)) {
          coverage += seenCounts.probability(seen);
        }
      }
      assertThat(coverage).as("of %d contributions", count).isGreaterThan(0.935);
    }
  }

  @Test
  void coversNormalResidualsOfThreeUnits() {
    SplittableRandom random = new SplittableRandom(1);
    UnitWeights weights = new UnitWeights(3, 3, 3, 1, 0, 0.5);
    int coveredCount = 0;
    for (int draw = 0; draw < 100_000; draw++) {
      double total = 0;
      double squares = 0;
      for (int unit = 0; unit < 3; unit++) {
        double value = random.nextGaussian(10, 1);
        total += value;
        squares += value * value;
      }
      double residualSquares = weights.computeResidualSquares(total, squares, total);
      double error = random.nextGaussian(30, Math.sqrt(3)) - total;
      if (Math.abs(error)
          <= interval.computeMargin(1, residualSquares, weights.getDegrees(), 0, 0)) {
        coveredCount++;
      }
    }
    assertThat(coveredCount).isBetween(94_700, 95_300);
  }

  @Test
  void ignoresAStepThatIsRarerThanTheErrorRate() {
    double deviation = Math.sqrt(0.001 * 1.001 * 100);
    assertThat(interval.computeMargin(0.001, 100, 1000, 0, 10)).isLessThan(4.5 * deviation);
  }

  /** None of n values is seen with the probability qⁿ. */
  @Test
  void limitsACountOfWhichNothingWasSeenAtALowErrorRate() {
    double maxCount = Math.floor(new ScoreInterval(1e-4).computeCountLimit(0, 1.0 / 9, 1));
    assertThat(Math.pow(0.1, maxCount + 1)).isLessThan(1e-4 / 2);
  }
}
