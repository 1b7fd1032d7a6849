package dev.cohash.coordinator.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import java.util.Set;

/**
 * Refuses to read a table at a load version at which another table had its name, since the catalog
 * has no versions.
 */
record PinnedTableCheck(Catalog catalog, long loadVersion, Set<String> replacedNames) {
  @CanIgnoreReturnValue
  PlanNode checkPlan(PlanNode plan) {
    return Plans.transformBottomUp(
        plan,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            checkName(catalog.getTable(scan.tableId()).name());
          }
          return Plans.mapExpressions(
              node, expression -> Expressions.mapSubqueryPlans(expression, this::checkPlan));
        });
  }

  private void checkName(String tableName) {
    if (replacedNames.contains(tableName)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table \"%s\" has been replaced since load version %d".formatted(tableName, loadVersion),
          "Use RESET cohash.load_version to read the latest version.");
    }
  }
}
