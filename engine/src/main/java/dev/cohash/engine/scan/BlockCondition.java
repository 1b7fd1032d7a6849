package dev.cohash.engine.scan;

import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.storage.table.ValueBounds;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** A condition on the bounds of some rows that holds if a predicate is true for one of them. */
interface BlockCondition {
  /** A longer IN list is tested only by its least and greatest value. */
  int MAX_TESTED_VALUE_COUNT = 8;

  boolean mayAcceptRows(Function<Variable, ValueBounds> bounds);

  /** Returns empty if the bounds of {@code columns} imply nothing about {@code predicate}. */
  static Optional<BlockCondition> deriveCondition(Expression predicate, Set<Variable> columns) {
    Optional<BlockCondition> byRanges = deriveRanges(predicate, columns);
    Variable column = findOnlyColumn(predicate, columns).orElse(null);
    if (column == null) {
      return byRanges;
    }
    BoundsEvaluator evaluator = new BoundsEvaluator(predicate, column);
    return Optional.of(
        bounds ->
            BoundsEvaluator.canEnumerate(bounds.apply(column))
                ? evaluator.acceptsAnyValue(bounds.apply(column))
                : byRanges.isEmpty() || byRanges.get().mayAcceptRows(bounds));
  }

  private static Optional<BlockCondition> deriveRanges(
      Expression predicate, Set<Variable> columns) {
    if (!(predicate instanceof Call call)) {
      return Optional.empty();
    }
    return switch (call.function()) {
      case AND -> requireAll(deriveOperands(call, columns));
      case OR -> requireAny(deriveOperands(call, columns));
      case IS_NULL ->
          call.arguments().getFirst() instanceof Variable column && columns.contains(column)
              ? Optional.of(bounds -> bounds.apply(column).mayHaveNulls())
              : Optional.empty();
      case IN ->
          deriveList(
              call.arguments().getFirst(),
              call.arguments().subList(1, call.arguments().size()),
              columns);
      case EQUAL_ANY ->
          CallRewriter.rewriteExpression(call) instanceof Call list
                  && list.function() == ScalarFunction.IN
              ? deriveRanges(list, columns)
              : Optional.empty();
      default ->
          ConstantComparison.matchPredicate(call)
              .flatMap(comparison -> deriveComparison(comparison, columns));
    };
  }

  private static List<Optional<BlockCondition>> deriveOperands(Call call, Set<Variable> columns) {
    boolean isEnumerated = findOnlyColumn(call, columns).isPresent();
    return call.arguments().stream()
        .map(
            operand ->
                isEnumerated ? deriveRanges(operand, columns) : deriveCondition(operand, columns))
        .toList();
  }

  private static Optional<BlockCondition> deriveComparison(
      ConstantComparison comparison, Set<Variable> columns) {
    return switch (comparison.function()) {
      case NOT_EQUAL -> Optional.empty();
      case EQUAL ->
          deriveInterval(
              comparison.operand(), comparison.constant(), comparison.constant(), columns);
      default ->
          deriveInequality(
              comparison.operand(), comparison.function(), comparison.constant(), columns);
    };
  }

  private static Optional<BlockCondition> deriveList(
      Expression operand, List<Expression> candidates, Set<Variable> columns) {
    if (!Monotonicity.isMonotonic(operand)
        || !candidates.stream().allMatch(Literal.class::isInstance)) {
      return Optional.empty();
    }
    List<Literal> values =
        candidates.stream()
            .map(Literal.class::cast)
            .filter(literal -> literal.value() != null)
            .sorted(
                Comparator.comparing(
                    literal -> Objects.requireNonNull(literal.value()), ValueOrder::compareValues))
            .toList();
    return values.size() > MAX_TESTED_VALUE_COUNT
        ? deriveInterval(operand, values.getFirst(), values.getLast(), columns)
        : requireAny(
            values.stream().map(value -> deriveInterval(operand, value, value, columns)).toList());
  }

  private static Optional<BlockCondition> deriveInterval(
      Expression operand, Literal low, Literal high, Set<Variable> columns) {
    return requireAll(
        List.of(
            deriveInequality(operand, ScalarFunction.GREATER_OR_EQUAL, low, columns),
            deriveInequality(operand, ScalarFunction.LESS_OR_EQUAL, high, columns)));
  }

  /** An inequality of a monotonic function holds within a range only if it holds at an end. */
  private static Optional<BlockCondition> deriveInequality(
      Expression operand, ScalarFunction comparison, Literal limit, Set<Variable> columns) {
    Variable column = findOnlyColumn(operand, columns).orElse(null);
    if (column == null || !Monotonicity.isMonotonic(operand)) {
      return Optional.empty();
    }
    BoundsEvaluator evaluator =
        new BoundsEvaluator(Call.createCall(DataType.BOOLEAN, comparison, operand, limit), column);
    return Optional.of(bounds -> evaluator.acceptsAnyEnd(bounds.apply(column)));
  }

  private static Optional<BlockCondition> requireAll(List<Optional<BlockCondition>> operands) {
    List<BlockCondition> conditions = operands.stream().flatMap(Optional::stream).toList();
    return conditions.isEmpty()
        ? Optional.empty()
        : Optional.of(bounds -> !hasResult(conditions, bounds, false));
  }

  private static Optional<BlockCondition> requireAny(List<Optional<BlockCondition>> operands) {
    List<BlockCondition> conditions = operands.stream().flatMap(Optional::stream).toList();
    return conditions.size() < operands.size()
        ? Optional.empty()
        : Optional.of(bounds -> hasResult(conditions, bounds, true));
  }

  private static boolean hasResult(
      List<BlockCondition> conditions, Function<Variable, ValueBounds> bounds, boolean expected) {
    for (BlockCondition condition : conditions) {
      if (condition.mayAcceptRows(bounds) == expected) {
        return true;
      }
    }
    return false;
  }

  private static Optional<Variable> findOnlyColumn(Expression expression, Set<Variable> columns) {
    Set<Variable> variables = Expressions.getVariables(expression);
    return variables.size() == 1
        ? variables.stream().findFirst().filter(columns::contains)
        : Optional.empty();
  }
}
