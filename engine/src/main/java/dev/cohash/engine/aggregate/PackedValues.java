package dev.cohash.engine.aggregate;

import static dev.cohash.common.plan.Expressions.createBigint;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.util.List;

/**
 * The expressions that pack a set of integers into rows: 32 consecutive values share a key, and
 * each has two bits of a bigint. {@link ValueSetAggregation} recognizes them.
 */
public final class PackedValues {
  static final int INDEX_BIT_COUNT = 5;

  private PackedValues() {}

  /** Returns the key of the row that holds the counter of {@code value}. */
  public static Expression createRowKey(Expression value) {
    return createCall(ScalarFunction.SHIFT_RIGHT, value, createBigint(INDEX_BIT_COUNT));
  }

  /** Returns counters of which only that of {@code value} is 1. */
  public static Expression createCounters(Expression value) {
    // A shift reads only the low six bits of its distance.
    return createCall(
        ScalarFunction.SHIFT_LEFT,
        createBigint(1),
        createCall(ScalarFunction.SHIFT_LEFT, value, createBigint(1)));
  }

  private static Expression createCall(ScalarFunction function, Expression left, Expression right) {
    return new Call(
        DataType.BIGINT, function, List.of(Expressions.coerceTo(left, DataType.BIGINT), right));
  }
}
