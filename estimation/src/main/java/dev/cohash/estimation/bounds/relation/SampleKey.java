package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The key by which one sampling step selected the rows that it gave a {@link RowState#weight}. Rows
 * with equal keys are missing together, so they are one contributor of a weighted total.
 *
 * @param hash a result of {@link #createHash}; NULL in a row that the step did not select
 * @param familyHash likewise the family of the left row of a join, or NULL
 * @param minKeyCount the fewest seen keys with which a weighted total is nearly unbiased
 */
public record SampleKey(Expression hash, Expression familyHash, double minKeyCount) {
  /** A hash of 16 bits adds little to a broadcast, and confuses few keys. */
  private static final long HASH_COUNT = 1 << 16;

  /** The limit of {@link SupportThresholds#getMinContributorCount}. */
  private static final double MAX_LONE_THRESHOLD = -Math.log(SupportThresholds.MAX_RELATIVE_BIAS);

  public static Expression createHash(List<? extends Expression> keys) {
    List<Expression> arguments = new ArrayList<>(List.of(createBigint(HASH_COUNT)));
    arguments.addAll(keys);
    return new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, arguments);
  }

  public SampleKey(Expression hash, double minKeyCount) {
    this(hash, Expressions.createNull(DataType.BIGINT), minKeyCount);
  }

  /**
   * Returns a predicate for whether a total has enough keys. If it has as many as families, it is
   * like any total of that many contributors, so the threshold approaches their count.
   *
   * @param bitUnion returns the bitwise OR of a term over the rows that contribute to the total
   */
  public Expression hasMinKeyCount(UnaryOperator<Expression> bitUnion) {
    Expression inverseCount = createDouble(1 / minKeyCount);
    if (!(familyHash instanceof Literal)) {
      Expression familyCount = estimateDistinctCount(familyHash, bitUnion);
      inverseCount =
          createSum(
              inverseCount,
              selectCase(isLess(ZERO, familyCount), createQuotient(ONE, familyCount), ZERO));
    }
    Expression keyCount = estimateDistinctCount(hash, bitUnion);
    return Expressions.createAnd(
        isLess(ONE, createProduct(keyCount, inverseCount)),
        isLess(createDouble(Math.min(minKeyCount, MAX_LONE_THRESHOLD)), keyCount));
  }

  /**
   * Inverts the occupancy of 64 bits, which nodes can merge. The further argument of the hash makes
   * a key's bit independent of its partition.
   */
  private static Expression estimateDistinctCount(
      Expression hash, UnaryOperator<Expression> bitUnion) {
    Expression bitIndex =
        Call.createCall(
            DataType.BIGINT,
            ScalarFunction.PARTITION_INDEX,
            createBigint(Long.SIZE),
            hash,
            createBigint(1));
    Expression bits =
        bitUnion.apply(
            keepWhere(
                Expressions.createIsNotNull(hash),
                Call.createCall(
                    DataType.BIGINT, ScalarFunction.SHIFT_LEFT, createBigint(1), bitIndex)));
    Expression bitCount =
        ValueEncoding.encodeExpression(
            Call.createCall(DataType.BIGINT, ScalarFunction.COUNT_COMMON_BITS, bits, bits));
    Expression freeCount =
        createGreatest(createDifference(createDouble(Long.SIZE), bitCount), createDouble(0.5));
    return createQuotient(
        applyFunction(ScalarFunction.LN, createQuotient(freeCount, createDouble(Long.SIZE))),
        createDouble(Math.log1p(-1.0 / Long.SIZE)));
  }
}
