package dev.cohash.sql.function;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.type.Types;
import java.util.List;

/**
 * Receives the engine aggregates that one aggregate or window call is lowered to, and applies that
 * call's DISTINCT, ORDER BY and FILTER to each.
 */
public interface AggregateSink {
  /** Returns the variable that holds the result of the aggregate. */
  Expression addAggregate(AggregateFunction function, DataType type, List<Expression> arguments);

  default Expression addCount(Expression value) {
    return addAggregate(AggregateFunction.COUNT, DataType.BIGINT, List.of(value));
  }

  /** Adds the sum of a number or interval, in PostgreSQL's result type. */
  default Expression addSum(Expression value) {
    DataType type =
        switch (value.type().kind()) {
          case SMALLINT, INTEGER -> DataType.BIGINT;
          case BIGINT, NUMERIC -> Types.createNumeric(value.type().scale());
          default -> value.type();
        };
    return addAggregate(AggregateFunction.SUM, type, List.of(value));
  }
}
