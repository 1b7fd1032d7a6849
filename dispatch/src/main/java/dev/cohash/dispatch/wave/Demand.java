package dev.cohash.dispatch.wave;

import dev.cohash.common.query.QueryBudget;

/**
 * What a query asks of the nodes.
 *
 * @param maxFraction the requested share of all partitions, up to 1
 */
public record Demand(String user, double maxFraction, boolean requiresExact, QueryBudget budget) {}
