package dev.cohash.sql.context;

import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import java.util.List;

/** Runs the steps of a recursive query while the statement that contains it is bound. */
public interface QueryEvaluator {
  /** For a statement that is bound only for its types, and is never executed. */
  QueryEvaluator NO_ROWS =
      plan ->
          Batch.fromRows(plan.root().getOutputs().stream().map(Variable::type).toList(), List.of());

  /** Returns the exact result of {@code plan}, at the load version that the statement reads. */
  Batch evaluateQuery(QueryPlan plan);
}
