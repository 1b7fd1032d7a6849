package dev.cohash.dispatch.wave;

import dev.cohash.common.query.QueryBudget;
import dev.cohash.dispatch.profile.QueryProfile;

/**
 * What a query asks of the nodes.
 *
 * @param maxFraction the requested share of all partitions, up to 1
 * @param profile receives every round
 */
public record Demand(
    String user,
    double maxFraction,
    boolean requiresExact,
    QueryBudget budget,
    QueryProfile profile) {
  /** Creates a demand whose profile nobody reads. */
  public Demand(String user, double maxFraction, boolean requiresExact, QueryBudget budget) {
    this(user, maxFraction, requiresExact, budget, new QueryProfile(false));
  }
}
