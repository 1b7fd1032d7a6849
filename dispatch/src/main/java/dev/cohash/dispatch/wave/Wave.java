package dev.cohash.dispatch.wave;

import java.util.OptionalDouble;

/** One execution of a query's stages, on a random sample or on all data. */
public sealed interface Wave {
  /**
   * The smallest sample that gives an answer, with a capped number of groups.
   *
   * @param isUrgent whether the time is so short that the cap must be the lowest
   * @param hasMargin whether it reads more than the minimum, so that one of its nodes may be slow
   */
  record First(boolean isUrgent, boolean hasMargin) implements Wave {}

  /**
   * The execution whose answer replaces that of the first wave.
   *
   * @param share of all data, up to 1
   * @param usefulShare the share that is predicted to give a useful answer, if a first wave has
   *     ended
   */
  record Last(double share, OptionalDouble usefulShare) implements Wave {
    /**
     * Returns whether its sample contains that of the first wave. It does not if the first wave's
     * intervals have decided {@code share}: a first wave that misses the large values has narrow
     * ones, and would then be a large part of a small sample.
     */
    public boolean extendsFirstWave() {
      return share == 1 || usefulShare.isEmpty() || share > usefulShare.getAsDouble();
    }
  }
}
