package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.replica.ReplicaDigest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaDigestTest {
  @Test
  void orderOfAFloatingPointSumIsNoDeviation() {
    double large = 1e17;
    double negative = -large;

    assertThat(
            ReplicaDigest.computeDeviation(
                createStatistics(large, large + 1 + negative),
                createStatistics(large, large + negative + 1)))
        .isZero();
  }

  @Test
  void changedValueIsADeviation() {
    assertThat(
            ReplicaDigest.computeDeviation(createStatistics(1000, 0), createStatistics(1000, 0.01)))
        .isPositive();
  }

  private static PartitionStatistics createStatistics(double magnitude, double sum) {
    ColumnStatistics column = new ColumnStatistics(0, -magnitude, magnitude, sum, magnitude);
    return new PartitionStatistics(Map.of(1, new TableStatistics(3, 1, List.of(column))));
  }
}
