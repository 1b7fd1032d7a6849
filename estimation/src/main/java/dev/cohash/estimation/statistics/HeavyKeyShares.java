package dev.cohash.estimation.statistics;

/**
 * The excess of the outlier partitions whose heavy keys spread over the groups. Each quantity is a
 * covariate, relative to that of the included regular partitions. Such a key is expected to give a
 * group its proportional share, but may give it nothing or several times as much.
 *
 * @param heavy the missing partitions that hold a family far larger than the typical largest one
 * @param oversized the missing ones that are only larger than the other partitions
 * @param includedOrdinary what the included outlier partitions would hold if they were typical
 * @param includedExcess what they hold beyond that
 */
record HeavyKeyShares(
    Excess heavy, Excess oversized, double includedOrdinary, double includedExcess) {
  static final HeavyKeyShares NONE = new HeavyKeyShares(Excess.NONE, Excess.NONE, 0, 0);

  /** One heavy key may have this many times its proportional share of a group. */
  private static final double MAX_CONCENTRATION = 10;

  /** The same for all further heavy keys together. */
  private static final double JOINT_CONCENTRATION = 2;

  /** The part of the allowance for oversized partitions that no evidence removes. */
  private static final double MIN_DEVIATION = 0.1;

  /** Included keys that miss a group's proportional share by this much keep to their groups. */
  private static final double CONCLUSIVE_DEVIATION = 0.5;

  /** The excess of some partitions together, and of the one that may contribute most. */
  record Excess(double sum, double max) {
    static final Excess NONE = new Excess(0, 0);

    Excess addPartition(double excess, double maxContribution) {
      return new Excess(sum + excess, Math.max(max, maxContribution));
    }
  }

  /** Returns what the estimate adds for the missing keys, per scaled total of a group. */
  double getExpectedRatio() {
    return heavy.sum() + oversized.sum();
  }

  /** Returns the least that they may add, given a result of {@link #measureDeviation}. */
  double getMinRatio(double deviation) {
    return (1 - deviation) * oversized.sum();
  }

  /** Returns the most that they may add, given a result of {@link #measureDeviation}. */
  double getMaxRatio(double deviation) {
    return getExpectedRatio()
        + (JOINT_CONCENTRATION - 1) * (heavy.sum() + deviation * oversized.sum())
        + (MAX_CONCENTRATION - JOINT_CONCENTRATION)
            * Math.max(heavy.max(), deviation * oversized.max());
  }

  /**
   * Returns how far the included outliers are from giving a group its proportional share: little
   * for a filter on dates, and 1 where each key keeps to one group or nothing is known.
   */
  double measureDeviation(double scaledTotal, double outlierTotal) {
    double share = (outlierTotal / scaledTotal - includedOrdinary) / includedExcess;
    // Small included keys say little about a large missing one.
    double minDeviation =
        Math.max(MIN_DEVIATION, oversized.max() / (oversized.max() + includedExcess));
    return Double.isFinite(share)
        ? Math.clamp(Math.pow((share - 1) / CONCLUSIVE_DEVIATION, 2), minDeviation, 1)
        : 1;
  }
}
