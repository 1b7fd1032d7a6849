package dev.cohash.dispatch.wave;

import java.util.HashMap;
import java.util.Map;

/** The use of one resource by each role, with a max-min fair limit. */
final class RoleLoads {
  private final Map<String, Double> loadsByUser = new HashMap<>();

  private final Map<Double, Double> competingLoadsByOwnLoad = new HashMap<>();

  /** Returns the load of all roles, each of which counts for at most that of {@code user}. */
  double getCompetingLoad(String user) {
    return competingLoadsByOwnLoad.computeIfAbsent(
        loadsByUser.getOrDefault(user, 0.0),
        ownLoad ->
            loadsByUser.values().stream().mapToDouble(load -> Math.min(load, ownLoad)).sum());
  }

  void addLoad(String user, double load) {
    competingLoadsByOwnLoad.clear();
    loadsByUser.merge(user, load, Double::sum);
  }

  /**
   * Returns whether {@code user} can add {@code load} within {@code limit}. Another role counts for
   * at most the load of {@code user}, or 1 if that is more, so its backlog excludes nobody.
   */
  boolean hasCapacity(String user, double load, double limit) {
    double maxRoleLoad = Math.max(1, loadsByUser.getOrDefault(user, 0.0) + load);
    double totalLoad = load;
    for (double roleLoad : loadsByUser.values()) {
      totalLoad += Math.min(roleLoad, maxRoleLoad);
      if (totalLoad > limit) {
        return false;
      }
    }
    return true;
  }
}
