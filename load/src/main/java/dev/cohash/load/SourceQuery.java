package dev.cohash.load;

import dev.cohash.common.plan.QueryPlan;

/**
 * The query that computed a statement's rows or keys from stored rows.
 *
 * @param text the statement as the client sent it, followed by its parameter values
 * @param readVersion the load version that the query read
 */
public record SourceQuery(String text, QueryPlan plan, long readVersion) {}
