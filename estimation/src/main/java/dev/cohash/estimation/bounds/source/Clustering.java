package dev.cohash.estimation.bounds.source;

import java.util.function.UnaryOperator;

/**
 * How many rows are missing together, which limits the correlation between the errors of groups.
 *
 * @param maxSize the row count of the largest missing family
 * @param meanSize Σs²/Σs over the row counts s of the missing families
 * @param groupValues if {@code isMeasured}, the mean size of each group's families relative to that
 *     of all families; otherwise each group's share of its table
 */
public record Clustering(
    double maxSize, double meanSize, double[] groupValues, boolean isMeasured) {
  /**
   * Returns the mean size of the families of some groups. Without a measurement, these groups may
   * hold all of Σs².
   *
   * @param valueSum the sum of their {@link #groupValues}
   */
  public double boundMeanSize(double valueSum, double groupCount) {
    double size = meanSize * Math.max(1, isMeasured ? valueSum / groupCount : 1 / valueSum);
    return size < maxSize ? size : maxSize;
  }

  Clustering selectGroups(UnaryOperator<double[]> selection) {
    return new Clustering(maxSize, meanSize, selection.apply(groupValues), isMeasured);
  }
}
