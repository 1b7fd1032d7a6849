package dev.cohash.estimation;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.PlanPrinter;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.ResultColumn;
import java.util.List;

/** Runs planned queries and labels their answers. */
public final class QueryExecutor {
  private QueryExecutor() {}

  /** Returns the columns of the answer to {@code plan}, which need not have been planned. */
  public static List<ResultColumn> describeColumns(QueryPlan plan, AnswerMode mode) {
    return AnswerShape.deriveShape(plan, mode).getDescriptions();
  }

  /**
   * Runs a planned query, blocking until its answer is ready. A plan without a Gather runs locally.
   *
   * @throws SqlException with SQLSTATE 53000 if fewer than 1% of the partitions answer, or if the
   *     answer mode requires an exact answer and there is none
   */
  public static Answer executeQuery(QueryPlan plan, QueryEnvironment environment) {
    throw new UnsupportedOperationException();
  }

  /** Returns the lines of EXPLAIN for a planned query: its rounds, final plan and bounds. */
  public static List<String> explainQuery(
      QueryPlan plan, Catalog catalog, Manifest manifest, AnswerMode mode) {
    return PlanPrinter.formatPlan(plan.root(), catalog);
  }
}
