package dev.cohash.planner.subquery;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.common.plan.Expressions.createNull;
import static dev.cohash.common.plan.Expressions.createOr;

import com.google.common.collect.Streams;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Expresses {@code operands comparison ANY (subquery)} by EXISTS and aggregates. It is true if some
 * row compares as true, otherwise NULL if some row compares as NULL, otherwise false.
 *
 * @param outer the properties of the rows that supply the operands
 */
record QuantifiedComparison(Subquery.Any any, PlanProperties outer, PlannerContext context) {
  /** Returns the comparison's value; with {@code nullMeansFalse}, NULL may be returned as false. */
  Expression toExpression(boolean nullMeansFalse) {
    if (any.comparison() != ScalarFunction.EQUAL) {
      return compareWithExtremes();
    }
    return nullMeansFalse
        ? createMatchTest()
        : createOr(createMatchTest(), createUnknownIf(createUnknownTest()));
  }

  /** Returns a predicate that is true if and only if the comparison is false. */
  Expression toFalseTest() {
    if (any.comparison() != ScalarFunction.EQUAL) {
      return createNot(compareWithExtremes());
    }
    Expression unknown = createUnknownTest();
    return createAnd(
        createNot(createMatchTest()),
        unknown.equals(Literal.FALSE) ? Literal.TRUE : createNot(unknown));
  }

  private Expression createMatchTest() {
    return new Subquery.Exists(new PlanNode.Filter(any.plan(), compareRow(any.plan())));
  }

  /** Returns whether some row compares as NULL. */
  private Expression createUnknownTest() {
    PlanProperties inner = context.getProperties(any.plan());
    if (any.operands().stream().noneMatch(outer::isNullable)
        && any.plan().getOutputs().stream().noneMatch(inner::isNullable)) {
      return Literal.FALSE;
    }
    PlanNode copy = new PlanCopy(any.plan(), context).getPlan();
    if (any.operands().size() > 1) {
      return new Subquery.Exists(new PlanNode.Filter(copy, createIsNull(compareRow(copy))));
    }
    List<AggregateCall> calls = new ArrayList<>();
    return createScalar(copy, calls, createUnknownTest(copy, calls));
  }

  private Expression createUnknownTest(PlanNode inner, List<AggregateCall> calls) {
    Expression operand = any.operands().getFirst();
    Variable value = inner.getOutputs().getFirst();
    List<Expression> cases = new ArrayList<>();
    if (outer.isNullable(operand)) {
      cases.add(createAnd(createIsNull(operand), hasRow(Literal.TRUE, calls)));
    }
    if (context.getProperties(inner).isNullable(value)) {
      cases.add(hasRow(createIsNull(value), calls));
    }
    return createOr(cases);
  }

  /** Some value is below, above or unequal to the operand if the minimum or the maximum is. */
  private Expression compareWithExtremes() {
    Variable value = any.plan().getOutputs().getFirst();
    List<AggregateFunction> extremes =
        switch (any.comparison()) {
          case GREATER, GREATER_OR_EQUAL -> List.of(AggregateFunction.MIN);
          case LESS, LESS_OR_EQUAL -> List.of(AggregateFunction.MAX);
          default -> List.of(AggregateFunction.MIN, AggregateFunction.MAX);
        };
    List<AggregateCall> calls = new ArrayList<>();
    List<Expression> cases = new ArrayList<>();
    for (AggregateFunction function : extremes) {
      Variable extreme = context.copyVariable(value);
      calls.add(AggregateCall.createCall(extreme, function, value));
      cases.add(
          createAnd(
              createNot(createIsNull(extreme)),
              createComparison(any.comparison(), any.operands().getFirst(), extreme)));
    }
    if (context.getProperties(any.plan()).isNullable(value)) {
      cases.add(createUnknownIf(hasRow(createIsNull(value), calls)));
    }
    return createScalar(any.plan(), calls, createOr(cases));
  }

  private Expression hasRow(Expression filter, List<AggregateCall> calls) {
    Variable rowCount = context.createVariable("row_count", DataType.BIGINT);
    calls.add(
        new AggregateCall(
            rowCount,
            AggregateFunction.COUNT,
            List.of(),
            false,
            filter.equals(Literal.TRUE) ? null : filter,
            List.of()));
    return createComparison(ScalarFunction.GREATER, rowCount, createBigint(0));
  }

  private Expression createScalar(PlanNode inner, List<AggregateCall> calls, Expression result) {
    return new Subquery.Scalar(
        new PlanNode.Project(
            new PlanNode.Aggregate(inner, List.of(), List.copyOf(calls)),
            List.of(new Assignment(context.createVariable("any", DataType.BOOLEAN), result))));
  }

  private Expression compareRow(PlanNode inner) {
    return createAnd(
        Streams.zip(
                any.operands().stream(),
                inner.getOutputs().stream(),
                (operand, value) -> createComparison(any.comparison(), operand, value))
            .toList());
  }

  private static Expression createUnknownIf(Expression condition) {
    return createAnd(condition, createNull(DataType.BOOLEAN));
  }
}
