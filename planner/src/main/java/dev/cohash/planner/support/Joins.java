package dev.cohash.planner.support;

import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Builds joins and tests their keys. */
public final class Joins {
  private Joins() {}

  /** Returns a join without keys, as the binder builds them. */
  public static PlanNode.Join createUnkeyedJoin(
      JoinType type, PlanNode left, PlanNode right, Collection<Expression> conjuncts) {
    return new PlanNode.Join(type, left, right, List.of(), Expressions.createAnd(conjuncts));
  }

  /**
   * Returns a join whose keys are the equalities between its inputs among {@code conjuncts}. A key
   * that is not a variable is computed by a Project, which adds an output.
   */
  public static PlanNode.Join createKeyedJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      Collection<Expression> conjuncts,
      PlannerContext context) {
    Set<Variable> leftOutputs = new HashSet<>(left.getOutputs());
    Set<Variable> rightOutputs = new HashSet<>(right.getOutputs());
    List<Assignment> leftAssignments = new ArrayList<>();
    List<Assignment> rightAssignments = new ArrayList<>();
    Set<JoinKey> keys = new LinkedHashSet<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<Expression> operands = getEqualityOperands(conjunct, leftOutputs, rightOutputs);
      if (operands.isEmpty()) {
        residual.add(conjunct);
        continue;
      }
      boolean nullsEqual =
          ((Call) conjunct).function() == ScalarFunction.IS_NOT_DISTINCT
              && context.getProperties(left).isNullable(operands.getFirst())
              && context.getProperties(right).isNullable(operands.getLast());
      DataType keyType = Expressions.getCommonType("JOIN", operands);
      keys.add(
          new JoinKey(
              defineKey(operands.getFirst(), keyType, leftAssignments, context),
              defineKey(operands.getLast(), keyType, rightAssignments, context),
              nullsEqual));
    }
    return new PlanNode.Join(
        type,
        Plans.appendAssignments(left, leftAssignments),
        Plans.appendAssignments(right, rightAssignments),
        List.copyOf(keys),
        Expressions.createAnd(residual));
  }

  /** Returns the left and the right operand of an equality between two inputs, or an empty list. */
  public static List<Expression> getEqualityOperands(
      Expression conjunct, Set<Variable> leftOutputs, Set<Variable> rightOutputs) {
    if (conjunct instanceof Call call
        && (call.function() == ScalarFunction.EQUAL
            || call.function() == ScalarFunction.IS_NOT_DISTINCT)) {
      for (List<Expression> operands : List.of(call.arguments(), call.arguments().reversed())) {
        if (readsOnly(operands.getFirst(), leftOutputs)
            && readsOnly(operands.getLast(), rightOutputs)) {
          return operands;
        }
      }
    }
    return List.of();
  }

  /** Returns whether {@code expression} reads some of {@code variables}, and no other variable. */
  public static boolean readsOnly(Expression expression, Collection<Variable> variables) {
    Set<Variable> read = Expressions.getVariables(expression);
    return !read.isEmpty() && variables.containsAll(read);
  }

  /** Returns the keys and the condition of {@code join} as conjuncts. */
  public static List<Expression> getConjuncts(PlanNode.Join join) {
    List<Expression> conjuncts = new ArrayList<>();
    join.keys().forEach(key -> conjuncts.add(createKeyComparison(key)));
    conjuncts.addAll(Expressions.splitConjuncts(join.condition()));
    return conjuncts;
  }

  public static Expression createKeyComparison(JoinKey key) {
    return Expressions.createComparison(
        key.nullsEqual() ? ScalarFunction.IS_NOT_DISTINCT : ScalarFunction.EQUAL,
        key.left(),
        key.right());
  }

  public static PlanNode.Join swapInputs(PlanNode.Join join, JoinType type) {
    List<JoinKey> keys =
        join.keys().stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.nullsEqual()))
            .toList();
    return new PlanNode.Join(type, join.right(), join.left(), keys, join.condition());
  }

  public static List<Variable> getRightKeys(List<JoinKey> keys) {
    return keys.stream().map(JoinKey::right).toList();
  }

  /** Returns the {@code outputs} of {@code plan}, and a NULL for each of {@code nullVariables}. */
  public static PlanNode appendNulls(
      PlanNode plan, List<Variable> outputs, List<Variable> nullVariables, PlannerContext context) {
    // The right input of an anti join in the plan may define the same variables.
    PlanCopy copy = new PlanCopy(plan, context);
    List<Assignment> assignments = new ArrayList<>(copy.restoreOutputs(outputs));
    nullVariables.forEach(
        variable ->
            assignments.add(new Assignment(variable, Expressions.createNull(variable.type()))));
    return new PlanNode.Project(copy.getPlan(), assignments);
  }

  /** Returns whether rows that match on {@code keys} are always in the same partition. */
  public static boolean isColocated(PlanProperties left, PlanProperties right, List<JoinKey> keys) {
    if (keys.stream()
        .anyMatch(
            key ->
                !key.nullsEqual()
                    && (left.isAlwaysNull(key.left()) || right.isAlwaysNull(key.right())))) {
      return true;
    }
    return isColocated(left, right, keys, _ -> true);
  }

  /** Returns whether the inputs are co-located by a partition key that {@code isEligible}. */
  public static boolean isColocated(
      PlanProperties left,
      PlanProperties right,
      List<JoinKey> keys,
      Predicate<PartitionKey> isEligible) {
    List<JoinKey> nonNullKeys =
        keys.stream()
            .filter(
                key ->
                    !key.nullsEqual()
                        || !left.isNullable(key.left())
                        || !right.isNullable(key.right()))
            .toList();
    return left.getPartitionKeys().stream()
        .filter(isEligible)
        .anyMatch(
            leftKey ->
                right.getPartitionKeys().stream()
                    .anyMatch(rightKey -> coversWholeKey(leftKey, rightKey, nonNullKeys)));
  }

  private static boolean coversWholeKey(PartitionKey left, PartitionKey right, List<JoinKey> keys) {
    return left.isColocatedWith(right)
        && IntStream.range(0, left.columns().size())
            .allMatch(
                index ->
                    keys.stream()
                        .anyMatch(
                            key ->
                                left.columns().get(index).contains(key.left())
                                    && right.columns().get(index).contains(key.right())));
  }

  private static Variable defineKey(
      Expression operand, DataType type, List<Assignment> assignments, PlannerContext context) {
    Expression key = type.kind().isInteger() ? operand : Expressions.coerceTo(operand, type);
    if (key instanceof Variable variable) {
      return variable;
    }
    Variable variable = context.createVariable("join_key", key.type());
    assignments.add(new Assignment(variable, key));
    return variable;
  }
}
