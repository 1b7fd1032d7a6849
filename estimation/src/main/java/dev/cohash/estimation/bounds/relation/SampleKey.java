package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createBigint;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * The key by which one sampling step selected the rows that it gave a {@link RowState#weight}. Rows
 * with equal keys are missing together, so they are one contributor of a weighted total.
 *
 * @param hash a result of {@link #createHash}; NULL in a row that the step did not select
 * @param minKeyCount the fewest seen keys with which a weighted total is nearly unbiased
 */
public record SampleKey(Expression hash, double minKeyCount) {
  /** A hash of 16 bits adds little to a broadcast, and confuses few keys. */
  private static final long HASH_COUNT = 1 << 16;

  public static Expression createHash(List<? extends Expression> keys) {
    List<Expression> arguments = new ArrayList<>(List.of(createBigint(HASH_COUNT)));
    arguments.addAll(keys);
    return new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, arguments);
  }

  /**
   * Returns a bigint in which {@link #hash} selects one bit. The further argument makes that bit
   * independent of the key's partition.
   */
  public Expression createBit() {
    return Call.createCall(
        DataType.BIGINT,
        ScalarFunction.SHIFT_LEFT,
        createBigint(1),
        Call.createCall(
            DataType.BIGINT,
            ScalarFunction.PARTITION_INDEX,
            createBigint(Long.SIZE),
            hash,
            createBigint(1)));
  }

  /** Returns how many distinct results of {@link #createBit} the fewest keys have on average. */
  public double getMinBitCount() {
    return Long.SIZE * (1 - Math.pow(1 - 1.0 / Long.SIZE, minKeyCount));
  }
}
