package dev.cohash.planner;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.QueryPlan;

/** Optimizes a logical plan and decides what runs in the partitions. */
public final class Planner {
  private Planner() {}

  /**
   * Returns a plan without subqueries in which every scan is below a Gather. The plan relies on the
   * NULL counts of {@code manifest}, so it is valid only at that load version.
   *
   * @throws dev.cohash.common.error.SqlException 0A000 if the query cannot run on this layout
   */
  public static QueryPlan planQuery(QueryPlan query, Catalog catalog, Manifest manifest) {
    throw new UnsupportedOperationException("planning is not implemented");
  }
}
