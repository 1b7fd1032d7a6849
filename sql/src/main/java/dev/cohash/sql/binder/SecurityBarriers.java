package dev.cohash.sql.binder;

import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.CommonTypes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps a statement's conditions from being evaluated on the rows that a view hides, where an error
 * would reveal them. A barrier is {@code OFFSET 0}, through which the planner moves nothing.
 */
final class SecurityBarriers {
  private final Set<PlanNode> barriers = Sets.newIdentityHashSet();

  PlanNode addBarrier(PlanNode view) {
    PlanNode barrier = new PlanNode.Limit(view, 0, null);
    barriers.add(barrier);
    return barrier;
  }

  /** Returns whether {@code plan} has every row of one table, and computes no value. */
  static boolean selectsOnlyColumns(PlanNode plan) {
    return plan instanceof PlanNode.Scan
        || (plan instanceof PlanNode.Project project
            && Plans.getExpressions(plan).stream().allMatch(Variable.class::isInstance)
            && selectsOnlyColumns(project.input()));
  }

  /**
   * Returns whether {@code plan} only selects columns and rows of one partitioned table, each row
   * by its own values. No missing partition can then make a hidden row a possible one.
   */
  boolean filtersOnePartitionedTable(PlanNode plan, Catalog catalog) {
    return !Plans.containsMatch(
        plan,
        node ->
            switch (node) {
              case PlanNode.Scan scan -> catalog.getTable(scan.tableId()).isReplicated();
              case PlanNode.Project _ ->
                  !Plans.getExpressions(node).stream().allMatch(Variable.class::isInstance);
              case PlanNode.Filter _ -> !Plans.getSubqueries(node).isEmpty();
              default -> !barriers.contains(node);
            });
  }

  /**
   * Removes the outermost barriers if no condition above them can fail, so that the usual query
   * keeps predicate pushdown and column pruning.
   */
  PlanNode removeIfLeakproof(PlanNode plan) {
    return barriers.isEmpty() || !isLeakproof(plan, false, new HashSet<>())
        ? plan
        : removeOutermost(plan);
  }

  private PlanNode removeOutermost(PlanNode node) {
    return barriers.contains(node)
        ? node.getInputs().getFirst()
        : Plans.mapInputs(node, input -> removeOutermost(input));
  }

  /**
   * The planner inlines into a condition the projections below it, also those inside a view.
   *
   * @param compared receives the variables that the conditions above {@code node} read
   */
  private boolean isLeakproof(PlanNode node, boolean isBelowCondition, Set<Variable> compared) {
    if (barriers.contains(node)) {
      return hasLeakproofValues(node, compared);
    }
    if (node instanceof PlanNode.Filter || node instanceof PlanNode.Join) {
      compared.addAll(Plans.getReferencedVariables(node));
    }
    listValues(node, compared).forEach(value -> Expressions.collectVariables(value, compared));
    boolean isMovable =
        isBelowCondition || node instanceof PlanNode.Filter || node instanceof PlanNode.Join;
    return Plans.getSubqueries(node).isEmpty()
        && (!isMovable
            || Plans.getExpressions(node).stream().allMatch(SecurityBarriers::isLeakproof))
        && node.getInputs().stream().allMatch(input -> isLeakproof(input, isMovable, compared));
  }

  /** Returns whether {@code node} computes the {@code compared} variables without a failure. */
  private static boolean hasLeakproofValues(PlanNode node, Set<Variable> compared) {
    for (Expression value : listValues(node, compared)) {
      if (!isLeakproof(value) || Expressions.containsMatch(value, Subquery.class::isInstance)) {
        return false;
      }
      Expressions.collectVariables(value, compared);
    }
    return node.getInputs().stream().allMatch(input -> hasLeakproofValues(input, compared));
  }

  /**
   * Returns the expressions by which {@code node} defines those of {@code variables} that it does.
   */
  private static List<Expression> listValues(PlanNode node, Set<Variable> variables) {
    List<Expression> values = new ArrayList<>();
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(item -> variables.contains(item.output()))
          .forEach(item -> values.add(item.expression()));
    } else if (node instanceof PlanNode.UnionAll || node instanceof PlanNode.Expand) {
      List<Variable> outputs = node.getOutputs();
      IntStream.range(0, outputs.size())
          .filter(index -> variables.contains(outputs.get(index)))
          .forEach(index -> values.addAll(Plans.getBranchValues(node, index)));
    }
    return values;
  }

  private static boolean isLeakproof(Expression expression) {
    if (!(expression instanceof Call call)) {
      return true;
    }
    boolean isTotal =
        switch (call.function()) {
          case AND, OR, NOT, IS_NULL, IS_NOT_DISTINCT, IN, RANDOM -> true;
          case CAST -> CommonTypes.isLosslessCast(call.arguments().getFirst().type(), call.type());
          default -> call.function().isComparison();
        };
    return isTotal && call.arguments().stream().allMatch(SecurityBarriers::isLeakproof);
  }
}
