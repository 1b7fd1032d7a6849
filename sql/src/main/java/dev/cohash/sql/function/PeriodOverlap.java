package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Lowers OVERLAPS to comparisons. A period is half-open, unless its endpoints are equal. */
final class PeriodOverlap {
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

  static void addOverloads(Overloads table) {
    for (DataType type : List.of(DataType.TIME, DataType.TIMESTAMP, DataType.TIMESTAMPTZ)) {
      for (DataType leftEnd : List.of(type, DataType.INTERVAL)) {
        for (DataType rightEnd : List.of(type, DataType.INTERVAL)) {
          table.addOverload(
              "overlaps", PeriodOverlap::createCondition, type, leftEnd, type, rightEnd);
        }
      }
    }
  }

  /** {@code arguments} are two pairs of an endpoint and either an endpoint or an interval. */
  static Expression createCondition(List<Expression> arguments, FunctionContext context) {
    List<Expression> endpoints = new ArrayList<>(arguments);
    for (int index = 1; index < endpoints.size(); index += 2) {
      if (endpoints.get(index).type().equals(DataType.INTERVAL)) {
        endpoints.set(
            index,
            new Operators(context).applyOperator("+", arguments.subList(index - 1, index + 1)));
      }
    }
    if (!context.resolvesOverloads()) {
      endpoints = context.coercer().unifyTypes("OVERLAPS", endpoints);
    }
    Endpoints left = Endpoints.fromValues(endpoints.get(0), endpoints.get(1));
    Endpoints right = Endpoints.fromValues(endpoints.get(2), endpoints.get(3));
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
