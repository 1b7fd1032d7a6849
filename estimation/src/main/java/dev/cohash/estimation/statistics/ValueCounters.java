package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createBigint;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.aggregate.PackedValues;
import java.util.List;

/**
 * Reads the {@link PackedValues} of a distinct count. Once merged, the two bits of a value count
 * the sampling units that hold it, up to 3.
 */
final class ValueCounters {
  private static final Expression LOW_BITS = createBigint(0x5555_5555_5555_5555L);

  private ValueCounters() {}

  /** Returns how many of {@code counters} are not 0. */
  static Expression countValues(Expression counters) {
    return countLowBits(createCall(ScalarFunction.BIT_OR, counters, selectHighBits(counters)));
  }

  /** Returns how many of {@code counters} equal {@code unitCount}, which is 1 or 2. */
  static Expression countValues(Expression counters, long unitCount) {
    Expression highBits = selectHighBits(counters);
    return Expressions.createArithmetic(
        ScalarFunction.SUBTRACT,
        countLowBits(unitCount == 1 ? counters : highBits),
        countLowBits(createCall(ScalarFunction.BIT_AND, counters, highBits)));
  }

  private static Expression selectHighBits(Expression counters) {
    return createCall(ScalarFunction.SHIFT_RIGHT, counters, createBigint(1));
  }

  private static Expression countLowBits(Expression bits) {
    return createCall(ScalarFunction.COUNT_COMMON_BITS, bits, LOW_BITS);
  }

  private static Expression createCall(ScalarFunction function, Expression left, Expression right) {
    return new Call(
        DataType.BIGINT, function, List.of(Expressions.coerceTo(left, DataType.BIGINT), right));
  }
}
