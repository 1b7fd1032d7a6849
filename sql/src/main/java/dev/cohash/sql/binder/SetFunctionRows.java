package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.type.Constants.createInteger;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.math.IntMath;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.sql.function.SetFunction;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.type.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Produces the rows of set-returning functions that run in step, by a join with the positions 1, 2,
 * and so on, up to the largest of their row counts.
 */
final class SetFunctionRows {
  /** Shared by all statements, since no account is charged for the constants of a plan. */
  private static final LoadingCache<Integer, long[]> POSITIONS_BY_LENGTH =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(length -> LongStream.rangeClosed(1, length).toArray()));

  private final StatementContext context;
  private final List<Expression> rowCounts = new ArrayList<>();
  private final List<Assignment> subqueryArguments = new ArrayList<>();
  private final Supplier<Variable> position;

  SetFunctionRows(StatementContext context) {
    this.context = context;
    this.position =
        Suppliers.memoize(
            () -> context.createVariable(Variable.SERIES_POSITION_NAME, DataType.INTEGER));
  }

  Variable getPosition() {
    return position.get();
  }

  /** Returns the expressions that read the input. */
  List<Expression> listInputs() {
    return Stream.concat(rowCounts.stream(), subqueryArguments.stream().map(Assignment::expression))
        .toList();
  }

  /** Replaces an argument that has a subquery by a variable, which expressions may repeat. */
  Expression extractSubquery(Expression argument) {
    if (!Expressions.containsMatch(argument, Subquery.class::isInstance)) {
      return argument;
    }
    Variable variable = context.deriveVariable("argument", argument.type(), List.of(argument));
    subqueryArguments.add(new Assignment(variable, argument));
    return variable;
  }

  boolean isEmpty() {
    return rowCounts.isEmpty();
  }

  boolean isReadBy(Set<Variable> variables) {
    return !rowCounts.isEmpty() && variables.contains(getPosition());
  }

  /** Returns the value of {@code function} in the current row: NULL past its last row. */
  Expression addFunction(SetFunction function, boolean onlyFunction) {
    rowCounts.add(function.rowCount());
    Expression value = function.valueAtPosition().apply(getPosition());
    return onlyFunction
        ? value
        : createCall(
            value.type(),
            ScalarFunction.CASE,
            createRangeCheck(function.rowCount()),
            value,
            Expressions.createNull(value.type()));
  }

  /** Repeats each row of {@code source} once per position; {@code rewrite} adapts the arguments. */
  PlanNode repeatRows(PlanNode source, UnaryOperator<Expression> rewrite) {
    if (rowCounts.isEmpty()) {
      return source;
    }
    PlanNode input =
        Plans.appendAssignments(
            source,
            subqueryArguments.stream()
                .map(item -> new Assignment(item.output(), rewrite.apply(item.expression())))
                .toList());
    Expression rowCount =
        rewrite.apply(Expressions.createSelection(ScalarFunction.GREATEST, rowCounts));
    Optional<Literal> constant = Constants.findConstant(rowCount);
    if (constant.isPresent()) {
      double count = constant.get().value() instanceof Number number ? number.doubleValue() : 0;
      Limits.CONSTANT_SERIES_LENGTH.checkCount((long) count);
      return FromBinder.createCrossJoin(input, createPositions((long) count));
    }
    Limits limit = Limits.VARIABLE_SERIES_LENGTH;
    Expression checkedCount =
        Expressions.createCase(
            Expressions.createComparison(
                ScalarFunction.GREATER, rowCount, createInteger(limit.getMaximum())),
            Errors.createRaisingCall(
                rowCount.type(), SqlState.PROGRAM_LIMIT_EXCEEDED, limit.getMessage()),
            rowCount);
    return new PlanNode.Filter(
        FromBinder.createCrossJoin(input, createPositions(limit.getMaximum())),
        createRangeCheck(checkedCount));
  }

  private Expression createRangeCheck(Expression rowCount) {
    return Expressions.createComparison(ScalarFunction.LESS_OR_EQUAL, getPosition(), rowCount);
  }

  private PlanNode createPositions(long count) {
    context.countRelation();
    int rowCount = (int) Math.max(0, count);
    long[] positions =
        POSITIONS_BY_LENGTH.getUnchecked(IntMath.ceilingPowerOfTwo(Math.max(1, rowCount)));
    LongVector column = new LongVector(positions, null, 1, Math.max(1, count));
    return new PlanNode.Values(
        List.of(getPosition()), new Batch(List.of(DataType.INTEGER), List.of(column), rowCount));
  }
}
