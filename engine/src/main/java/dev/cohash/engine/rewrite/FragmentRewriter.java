package dev.cohash.engine.rewrite;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Applies the engine's rewrites to the plan of a fragment. */
public final class FragmentRewriter {
  private FragmentRewriter() {}

  /** Returns an equivalent plan with the same outputs. {@code tables} are indexed by id. */
  public static PlanNode rewritePlan(
      PlanNode original, Map<Integer, Table> tables, List<Batch> inputs) {
    SyntheticVariables variables = new SyntheticVariables();
    PlanNode plan = SingleRowRewriter.rewritePlan(original, inputs);
    plan = ExpandRewriter.rewritePlan(plan, variables);
    plan =
        DependentKeyRewriter.rewritePlan(
            plan,
            tableId -> Objects.requireNonNull(tables.get(tableId), "the fragment lacks a table"));
    plan = OrdinalRewriter.rewritePlan(plan, tables, variables);
    plan = ParentValueRewriter.rewritePlan(plan, variables);
    return ColumnPruner.prunePlan(plan);
  }
}
