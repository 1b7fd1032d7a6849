package dev.cohash.engine.rewrite;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.scan.ScanFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a join with a single broadcast row, the result of a scalar subquery, into constants. A
 * comparison with one then moves down to its scan, where it prunes blocks and precedes the joins.
 */
final class SingleRowRewriter {
  private SingleRowRewriter() {}

  /** Returns an equivalent plan with the same outputs. */
  static PlanNode rewritePlan(PlanNode plan, List<Batch> inputs) {
    return Plans.transformBottomUp(
        plan,
        node ->
            node instanceof PlanNode.Join join
                    && join.type() == JoinType.INNER
                    && join.keys().isEmpty()
                    && join.right() instanceof PlanNode.Input input
                    && input.inputIndex() < inputs.size()
                    && inputs.get(input.inputIndex()).rowCount() == 1
                ? inlineRow(join, inputs.get(input.inputIndex()))
                : node);
  }

  private static PlanNode inlineRow(PlanNode.Join join, Batch row) {
    Map<Variable, Expression> constants = new LinkedHashMap<>();
    for (Variable output : join.right().getOutputs()) {
      constants.put(output, new Literal(output.type(), row.getValue(0, constants.size())));
    }
    PlanNode plan = join.left();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      plan = addFilter(plan, Expressions.substituteVariables(conjunct, constants));
    }
    List<Assignment> assignments = new ArrayList<>();
    constants.forEach((output, constant) -> assignments.add(new Assignment(output, constant)));
    return Plans.appendAssignments(plan, assignments);
  }

  /** Only a range of a scanned column moves, since it cannot fail for a row that a join removes. */
  private static PlanNode addFilter(PlanNode input, Expression predicate) {
    PlanNode pushed = pushToScan(input, predicate);
    return pushed == null ? Plans.createFilter(input, predicate) : pushed;
  }

  private static @Nullable PlanNode pushToScan(PlanNode node, Expression predicate) {
    if (!node.getOutputs().containsAll(Expressions.getVariables(predicate))) {
      return null;
    }
    if (node instanceof PlanNode.Scan) {
      PlanNode filter = new PlanNode.Filter(node, predicate);
      return ScanFilter.matchScan(filter).orElseThrow().residuals().isEmpty() ? filter : null;
    }
    boolean isTransparent =
        node instanceof PlanNode.Filter
            || node instanceof PlanNode.Project
            || (node instanceof PlanNode.Join join && join.type() != JoinType.FULL);
    PlanNode pushed = isTransparent ? pushToScan(node.getInputs().getFirst(), predicate) : null;
    if (pushed == null) {
      return null;
    }
    List<PlanNode> inputs = new ArrayList<>(node.getInputs());
    inputs.set(0, pushed);
    return node.replaceInputs(inputs);
  }
}
