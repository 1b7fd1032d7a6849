package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Lowers OVERLAPS to comparisons. A period is half-open, unless its endpoints are equal. */
public final class PeriodOverlap {
  private PeriodOverlap() {}

  /** Ordered endpoints. If only one is NULL, it is {@code end}. */
  private record Endpoints(Expression start, Expression end) {
    static Endpoints fromValues(Expression first, Expression second) {
      return new Endpoints(
          createCall(first.type(), ScalarFunction.LEAST, first, second),
          createCall(
              first.type(),
              ScalarFunction.CASE,
              createLess(first, second),
              second,
              Expressions.createIsNotNull(second),
              first,
              Expressions.createNull(first.type())));
    }

    Expression createOverlapWithLater(Endpoints later) {
      return createCall(
          DataType.BOOLEAN,
          ScalarFunction.OR,
          createLess(later.start, end),
          createLess(later.end, end));
    }
  }

  /** {@code arguments} are two pairs of an endpoint and either an endpoint or an interval. */
  public static Expression createCondition(List<Expression> arguments, FunctionContext context) {
    List<Expression> endpoints = new ArrayList<>(arguments);
    for (int index = 1; index < endpoints.size(); index += 2) {
      if (endpoints.get(index).type().equals(DataType.INTERVAL)) {
        endpoints.set(
            index,
            new Operators(context).applyOperator("+", arguments.subList(index - 1, index + 1)));
      }
    }
    List<Expression> values = context.coercer().unifyTypes("OVERLAPS", endpoints);
    if (!values.getFirst().type().kind().isTemporal()
        && !TimeArithmetic.isTime(values.getFirst())) {
      throw ScalarFunctions.createUndefinedError("overlaps", arguments);
    }
    Endpoints left = Endpoints.fromValues(values.get(0), values.get(1));
    Endpoints right = Endpoints.fromValues(values.get(2), values.get(3));
    // With equal starts, the last result is TRUE if both ends are known, and NULL otherwise.
    return createCall(
        DataType.BOOLEAN,
        ScalarFunction.CASE,
        createLess(left.start, right.start),
        left.createOverlapWithLater(right),
        createLess(right.start, left.start),
        right.createOverlapWithLater(left),
        createCall(
            DataType.BOOLEAN,
            ScalarFunction.NOT,
            createCall(
                DataType.BOOLEAN,
                ScalarFunction.OR,
                createLess(left.end, right.start),
                createLess(right.end, left.start))));
  }

  private static Expression createLess(Expression left, Expression right) {
    return createCall(DataType.BOOLEAN, ScalarFunction.LESS, left, right);
  }
}
