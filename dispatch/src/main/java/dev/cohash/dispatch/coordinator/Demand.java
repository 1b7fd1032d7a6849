package dev.cohash.dispatch.coordinator;

import dev.cohash.common.query.QueryBudget;

/**
 * What a query asks of the nodes.
 *
 * @param maxFraction the requested share of all partitions, up to 1
 */
record Demand(String user, double maxFraction, boolean requiresExact, QueryBudget budget) {}
