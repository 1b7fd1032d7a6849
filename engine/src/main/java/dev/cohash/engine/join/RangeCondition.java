package dev.cohash.engine.join;

import dev.cohash.common.analysis.Inequality;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.Projection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct {@code left >= right} or {@code left <= right} of a join condition, each operand over
 * one input. Numbers are converted to double precision, so it holds for all pairs that the original
 * conjunct, strict or not, accepts.
 *
 * @param excludesEqual whether equal codes are known not to satisfy the conjunct
 * @param acceptsNull whether the conjunct is also true where {@code right} is NULL
 */
record RangeCondition(
    Expression conjunct,
    Expression left,
    Expression right,
    boolean excludesEqual,
    boolean acceptsNull) {
  /** Returns the first conjunct in which the right input gives a lower bound, or else an upper. */
  static @Nullable RangeCondition findCondition(PlanNode.Join join, boolean isLowerBound) {
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      Optional<Inequality> openBound =
          join.right().getOutputs().stream()
              .flatMap(bound -> Inequality.matchOpenBound(conjunct, bound).stream())
              .findFirst();
      Inequality comparison = openBound.or(() -> Inequality.matchPredicate(conjunct)).orElse(null);
      if (comparison == null) {
        continue;
      }
      Expression left = comparison.getOperand(!isLowerBound);
      Expression right = comparison.getOperand(isLowerBound);
      if (isOrderedOperand(left, join.left()) && isOrderedOperand(right, join.right())) {
        return left.type().kind().isTemporal()
            ? new RangeCondition(
                conjunct, left, right, comparison.isStrict(), openBound.isPresent())
            : new RangeCondition(
                conjunct,
                Expressions.createCast(left, DataType.DOUBLE),
                Expressions.createCast(right, DataType.DOUBLE),
                false,
                openBound.isPresent());
      }
    }
    return null;
  }

  /** Evaluates {@code operand} as longs in its order; returns null if a row fails. */
  static @Nullable LongVector evaluateCodes(
      Projection operand, ColumnSource rows, int rowCount, long[] buffer) {
    operand.bindRows(rows, rowCount);
    try {
      Vector values = operand.evaluateColumn(0);
      return values instanceof DoubleVector doubles
          ? LongValues.encodeDoubles(doubles, rowCount, buffer)
          : (LongVector) values;
    } catch (SqlException _) {
      // The join condition raises the error if a pair of rows needs the operand.
      return null;
    }
  }

  private static boolean isOrderedOperand(Expression operand, PlanNode input) {
    TypeKind kind = operand.type().kind();
    return (kind.isNumber() || kind.isTemporal())
        && input.getOutputs().containsAll(Expressions.getVariables(operand));
  }
}
