package dev.cohash.estimation.bounds.relation;

import com.google.common.graph.Traverser;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.List;

/**
 * The occurrences of one Aggregate in a query that repeats it. Only equal fragments share one
 * result, and so one rounding, so each fragment must serve the readers of all occurrences.
 */
public record AggregateCopies(PlanNode.Aggregate aggregate, PlanNode query) {
  /** Returns the occurrences, in an order that is the same for each of them. */
  public List<PlanNode.Aggregate> listCopies() {
    List<PlanNode.Aggregate> copies = new ArrayList<>();
    for (PlanNode node : Traverser.forTree(PlanNode::getInputs).depthFirstPreOrder(query)) {
      if (node instanceof PlanNode.Aggregate other && isCopy(other)) {
        copies.add(other);
      }
    }
    return copies.isEmpty() ? List.of(aggregate) : copies;
  }

  /**
   * Rewrites {@code expression} from the outputs of {@code copy} to those of {@link #aggregate}.
   */
  public Expression renameOutputs(Expression expression, PlanNode.Aggregate copy) {
    List<Variable> outputs = copy.getOutputs();
    return Expressions.transformBottomUp(
        expression,
        operand ->
            operand instanceof Variable variable && outputs.contains(variable)
                ? aggregate.getOutputs().get(outputs.indexOf(variable))
                : operand);
  }

  private boolean isCopy(PlanNode.Aggregate other) {
    return other.keys().size() == aggregate.keys().size()
        && other.calls().size() == aggregate.calls().size()
        && (other.equals(aggregate)
            || Plans.renumberVariables(other).equals(Plans.renumberVariables(aggregate)));
  }
}
