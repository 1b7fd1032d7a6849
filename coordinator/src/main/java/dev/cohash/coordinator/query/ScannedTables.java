package dev.cohash.coordinator.query;

import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import java.util.Set;
import java.util.TreeSet;

/** Finds the tables that a bound plan reads, also in its subqueries. */
public final class ScannedTables {
  private ScannedTables() {}

  public static Set<Integer> listTableIds(PlanNode plan) {
    Set<Integer> tableIds = new TreeSet<>();
    PlanNode _ = collectTableIds(plan, tableIds);
    return tableIds;
  }

  private static PlanNode collectTableIds(PlanNode plan, Set<Integer> tableIds) {
    return Plans.transformBottomUp(
        plan,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            tableIds.add(scan.tableId());
          }
          return Plans.mapExpressions(
              node,
              expression ->
                  Expressions.mapSubqueryPlans(
                      expression, subplan -> collectTableIds(subplan, tableIds)));
        });
  }
}
