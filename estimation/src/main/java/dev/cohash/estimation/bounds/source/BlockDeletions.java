package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.Variable;
import java.util.Map;

/**
 * The estimates of some groups if one random block of the counted units at a time were missing too.
 *
 * @param sampleIdentity is equal for two rounds only if they counted the same units
 * @param ratio the missing size per counted size
 * @param shares each block's share of the counted size, which may be 0
 * @param degrees the degrees of freedom of a variance between the blocks
 * @param soleBlocks for each group, the only block in which it was seen, or -1
 * @param estimates for each total, by deleted block and then by group; NaN for NULL
 */
public record BlockDeletions(
    Object sampleIdentity,
    double ratio,
    double[] shares,
    double degrees,
    int[] soleBlocks,
    Map<Variable, double[][]> estimates) {
  /**
   * Variants of more groups than this read only a sample of them, which hides their covariances.
   */
  public static final int MAX_GROUP_COUNT = 25_000;
}
