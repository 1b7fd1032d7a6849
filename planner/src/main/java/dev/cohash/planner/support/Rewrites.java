package dev.cohash.planner.support;

import com.google.common.collect.Streams;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Traversal helpers for rules, which may reorder the outputs of a node or add further ones. */
public final class Rewrites {
  /** Inlining definitions into each other can grow an expression exponentially. */
  private static final int MAX_INLINED_CALL_COUNT = 500;

  private Rewrites() {}

  /**
   * Rewrites the inputs of {@code node}, and restores the columns that a union reads by position.
   */
  public static PlanNode mapInputs(PlanNode node, UnaryOperator<PlanNode> rewrite) {
    return Plans.mapInputs(
        node,
        node instanceof PlanNode.UnionAll
            ? input -> Plans.selectOutputs(rewrite.apply(input), input.getOutputs())
            : rewrite);
  }

  /** Returns the expression that defines each output of {@code project}. */
  public static Map<Variable, Expression> getDefinitions(PlanNode.Project project) {
    Map<Variable, Expression> definitions = new HashMap<>();
    project.assignments().forEach(item -> definitions.put(item.output(), item.expression()));
    return definitions;
  }

  /** Returns the assignments of each of {@code expressions} to the output at the same index. */
  public static List<Assignment> createAssignments(
      List<Variable> outputs, List<? extends Expression> expressions) {
    return Streams.zip(outputs.stream(), expressions.stream(), Assignment::new).toList();
  }

  /** Returns whether {@code expression} is small enough to be inlined into further expressions. */
  public static boolean canInline(Expression expression) {
    return countCalls(expression) <= MAX_INLINED_CALL_COUNT;
  }

  private static int countCalls(Expression expression) {
    int callCount = 0;
    if (expression instanceof Call call) {
      callCount++;
      for (Expression argument : call.arguments()) {
        callCount += countCalls(argument);
      }
    }
    return callCount;
  }
}
