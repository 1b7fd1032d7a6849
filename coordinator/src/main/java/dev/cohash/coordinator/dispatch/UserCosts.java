package dev.cohash.coordinator.dispatch;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The recent worker time per partition of each user's queries, relative to the average user. */
final class UserCosts {
  private static final int MAX_USER_COUNT = 1_000;
  private static final double SMOOTHING_FACTOR = 0.2;
  private static final double MIN_WEIGHT = 1.0 / 64;

  private final SequencedMap<String, Double> costs = new LinkedHashMap<>();

  void recordCost(String user, double nanosPerPartition) {
    double previous = costs.getOrDefault(user, nanosPerPartition);
    costs.putLast(user, previous + SMOOTHING_FACTOR * (nanosPerPartition - previous));
    if (costs.size() > MAX_USER_COUNT) {
      costs.pollFirstEntry();
    }
  }

  /** Returns the average for an unknown user, and 0 before any query has finished. */
  double getCost(String user) {
    return costs.getOrDefault(user, getMeanCost());
  }

  private double getMeanCost() {
    return costs.values().stream().mapToDouble(Double::doubleValue).average().orElse(0);
  }

  /** Returns 1 for an average or unknown user. */
  double getWeight(String user) {
    double mean = getMeanCost();
    return mean == 0 ? 1 : Math.max(MIN_WEIGHT, getCost(user) / mean);
  }
}
