package dev.cohash.estimation.bounds.relation;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.commons.statistics.distribution.NormalDistribution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MixtureMarginTest {
  private static final NormalDistribution NORMAL = NormalDistribution.of(0, 1);
  private static final double SAMPLING_RATE = 0.025;
  private static final double MAX_RATE = 0.041;

  @ParameterizedTest
  @ValueSource(doubles = {0.032, 0.064, 0.25, 1})
  void missesAtMostAtTheLimitAndNotFarBelowIt(double weight) {
    MixtureMargin mixture = new MixtureMargin(weight, SAMPLING_RATE, MAX_RATE);
    for (double amount = 0; amount < 20; amount += 0.1) {
      double margin =
          mixture.computeMargin(NORMAL.inverseSurvivalProbability(SAMPLING_RATE), amount);
      double missRate =
          (1 - weight) * NORMAL.survivalProbability(margin)
              + weight * NORMAL.survivalProbability(margin - amount);
      assertThat(missRate).as("with the amount %s", amount).isBetween(0.024, MAX_RATE + 1e-9);
    }
  }
}
