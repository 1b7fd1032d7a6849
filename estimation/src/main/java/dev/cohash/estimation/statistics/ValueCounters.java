package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createBigint;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.util.List;

/**
 * Packs a set of integers for a distinct count. 32 consecutive values share a row, whose bigint has
 * a two-bit counter for each: the number of sampling units that hold the value, up to 3.
 */
final class ValueCounters {
  private static final int INDEX_BIT_COUNT = 5;
  private static final Expression LOW_BITS = createBigint(0x5555_5555_5555_5555L);

  private ValueCounters() {}

  /** Returns the key of the row that holds the counter of {@code value}. */
  static Expression createRowKey(Expression value) {
    return createCall(ScalarFunction.SHIFT_RIGHT, value, createBigint(INDEX_BIT_COUNT));
  }

  /** Returns counters of which only that of {@code value} is 1. */
  static Expression createCounters(Expression value) {
    // A shift reads only the low six bits of its distance.
    return createCall(
        ScalarFunction.SHIFT_LEFT,
        createBigint(1),
        createCall(ScalarFunction.SHIFT_LEFT, value, createBigint(1)));
  }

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
