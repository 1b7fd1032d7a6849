package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.TableReference;
import dev.cohash.sql.type.Constants;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds TABLESAMPLE to a filter on a random number of each row. */
record SampleBinder(StatementContext context, Scope outer) {
  PlanNode sampleRows(TableReference.Sampled sampled, PlanNode table) {
    if (!Set.of("bernoulli", "system").contains(sampled.methodName())) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, "tablesample method %s does not exist", sampled.methodName());
    }
    if (!(bindConstant(sampled.percent()) instanceof Double percent
        && percent >= 0
        && percent <= 100)) {
      throw createError(
          SqlState.INVALID_TABLESAMPLE_ARGUMENT, "sample percentage must be between 0 and 100");
    }
    IdentifiedRows rows = IdentifiedRows.identifyRows(context, table);
    if (sampled.seed() != null) {
      // A role that chooses the seed could infer the identity from the samples that have a row.
      rows.identity().forEach(context.getAccess()::checkValue);
    }
    return new PlanNode.Filter(
        rows.plan(),
        Expressions.createComparison(
            ScalarFunction.LESS,
            rows.createRandomNumber(bindSeed(sampled)),
            Expressions.createDouble(percent / 100)));
  }

  private long bindSeed(TableReference.Sampled sampled) {
    if (sampled.seed() == null) {
      return context.getRandomSeed(sampled);
    }
    Object seed = bindConstant(sampled.seed());
    if (seed == null) {
      throw createError(
          SqlState.INVALID_TABLESAMPLE_REPEAT, "TABLESAMPLE REPEATABLE parameter cannot be null");
    }
    return Double.doubleToLongBits((Double) seed);
  }

  /** Returns a double precision value, or 0 while the statement is only described. */
  private @Nullable Object bindConstant(ParsedExpression argument) {
    Expression value =
        context
            .getCoercer()
            .convertArgument(
                new ExpressionBinder(context, outer.enterQuery(Namespace.EMPTY, Clause.FROM, null))
                    .bindExpression(argument),
                DataType.DOUBLE,
                "TABLESAMPLE");
    if (!context.getParameters().hasValues()) {
      return 0.0;
    }
    return Constants.requireConstant(value, "a TABLESAMPLE argument");
  }
}
