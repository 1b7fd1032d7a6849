package dev.cohash.sql.binder;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.collect.Lists;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.TableReference;
import dev.cohash.sql.type.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds TABLESAMPLE to a condition on a seeded hash of each row's primary key, or else of all its
 * columns. Every replica therefore selects the same rows, in whatever order it stores them.
 */
record SampleBinder(StatementContext context, Scope outer) {
  private static final double HASH_VALUES_PER_PERCENT = 0x1p32 / 100;

  Expression bindCondition(TableReference.Sampled sampled, Namespace.Relation relation) {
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
    List<Expression> parts =
        new ArrayList<>(
            List.of(Constants.createText(","), Constants.createText(bindSeed(sampled))));
    for (Expression value :
        relation.primaryKey().isEmpty()
            ? Lists.transform(relation.fields(), Field::value)
            : relation.primaryKey()) {
      // The cast has no zone argument, so that the sample does not depend on the session.
      parts.add(Expressions.createCast(context.getAccess().checkValue(value), DataType.TEXT));
    }
    Expression hash =
        createCall(
            DataType.INTEGER,
            ScalarFunction.HASHTEXT,
            new Call(DataType.TEXT, ScalarFunction.CONCAT_WS, List.copyOf(parts)));
    return createCall(
        DataType.BOOLEAN,
        ScalarFunction.LESS,
        Expressions.createCast(hash, DataType.BIGINT),
        Expressions.createBigint(
            Integer.MIN_VALUE + Math.round(percent * HASH_VALUES_PER_PERCENT)));
  }

  private String bindSeed(TableReference.Sampled sampled) {
    if (sampled.seed() == null) {
      return context.getRandomSeed() + ":" + sampled.tokenIndex();
    }
    Object seed = bindConstant(sampled.seed());
    if (seed == null) {
      throw createError(
          SqlState.INVALID_TABLESAMPLE_REPEAT, "TABLESAMPLE REPEATABLE parameter cannot be null");
    }
    return seed.toString();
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
