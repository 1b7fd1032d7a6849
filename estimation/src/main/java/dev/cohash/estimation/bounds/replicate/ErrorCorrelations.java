package dev.cohash.estimation.bounds.replicate;

import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.source.Clustering;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds what replicates lack because they draw each group and column by itself, although one
 * family contributes to many.
 */
record ErrorCorrelations(ReplicatePlan plan, VariantRunner runner) {
  /** Returns the row count of the largest missing family. */
  double getMaxFamilySize() {
    return plan.inputs().stream()
        .mapToDouble(input -> input.getErrors().clustering().maxSize())
        .max()
        .orElseThrow();
  }

  /**
   * Returns, by row, the largest factor by which correlated errors raise the variance of a result.
   * It is reached if all rows of each family move the result in one direction.
   */
  double[] boundDesignEffects(double sampledShare) {
    int firstProbe = plan.results().size();
    // The signed sum of the first probe is that of the cubed signs.
    double[] valueSums =
        runner
            .executeVariant(
                input ->
                    GroupReplicator.replaceSigns(
                        input.getEstimates(),
                        Arrays.stream(input.getErrors().clustering().groupValues())
                            .map(Math::cbrt)
                            .toArray()))[firstProbe + 1];
    int columnCount = plan.countCorrelatedColumns();
    Clustering clustering = plan.inputs().getFirst().getErrors().clustering();
    // The probes have the signs of only one input.
    return IntStream.range(0, runner.getRowCount())
        .mapToDouble(
            row ->
                plan.inputs().size() > 1
                    ? getMaxFamilySize()
                    : clustering.boundMeanSize(
                        valueSums[row] / sampledShare,
                        runner.getValues()[firstProbe][row] / sampledShare))
        .map(
            size ->
                columnCount
                    * Math.max(1, addCovariateEffect(size, plan.countGroups() / sampledShare)))
        .toArray();
  }

  /**
   * Scaling removes the share {@code size / groupCount} of each group's variance, which is common
   * to all groups. In a contrast it cancels instead, so nothing is removed there.
   */
  private static double addCovariateEffect(double size, double groupCount) {
    return Math.min(groupCount, size / Math.max(0, 1 - size / groupCount));
  }

  /**
   * Returns the largest bias that correlated errors of one group's columns cause. For each column
   * and those before it, that is by how much their joint change differs from the sum of both.
   */
  double[][] measureCovarianceBiases(long seed) {
    double[][] biases = new double[plan.results().size()][runner.getRowCount()];
    for (GroupReplicator input : plan.inputs()) {
      List<Variable> columns = plan.listReadColumns(input);
      if (columns.size() < 2) {
        continue;
      }
      double[][] preceding = measureJointErrors(columns.subList(0, 1), seed);
      for (int index = 1; index < columns.size(); index++) {
        double[][] single = measureJointErrors(List.of(columns.get(index)), seed);
        double[][] joint = measureJointErrors(columns.subList(0, index + 1), seed);
        for (int result = 0; result < biases.length; result++) {
          for (int row = 0; row < runner.getRowCount(); row++) {
            biases[result][row] +=
                Math.abs(joint[result][row] - preceding[result][row] - single[result][row]);
          }
        }
        preceding = joint;
      }
    }
    return biases;
  }

  private double[][] measureJointErrors(List<Variable> columns, long seed) {
    return runner.measureChanges(input -> input.drawJointErrors(columns, false, seed));
  }
}
