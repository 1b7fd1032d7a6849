package dev.cohash.dispatch.wave;

import java.util.OptionalDouble;

/** One execution of a query's stages, on a sample that is drawn for it alone. */
public sealed interface Wave {
  /**
   * The smallest sample that gives an answer, with a capped number of groups.
   *
   * @param isUrgent whether the time is so short that the cap must be the lowest
   */
  record First(boolean isUrgent) implements Wave {}

  /**
   * The execution whose answer replaces that of the first wave.
   *
   * @param share of all data, up to 1
   * @param usefulShare the share that is predicted to give a useful answer, if a first wave has
   *     ended
   */
  record Last(double share, OptionalDouble usefulShare) implements Wave {}
}
