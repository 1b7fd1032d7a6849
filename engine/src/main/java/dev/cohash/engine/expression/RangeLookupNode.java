package dev.cohash.engine.expression;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A lookup by a long-encoded key of a narrow range, such as a date. */
final class RangeLookupNode extends LookupNode {
  private static final int MAX_KEY_SPAN = 1 << 16;

  /** Keys beyond the observed ones, so that a slightly wider batch needs no new table. */
  private static final int MIN_MARGIN = 8;

  private final DataType keyType;
  private @Nullable Table table;
  private long tableMin;
  private long tableMax;

  /** The row count and the key range of the batches that the table did not cover. */
  private long missedRowCount;

  private long missedMin;
  private long missedMax;

  RangeLookupNode(Node key, Expression function, Variable parameter) {
    super(key, function, parameter);
    keyType = parameter.type();
  }

  @Override
  @Nullable Vector lookUpKeys(Vector keys, int rowCount) {
    if (!(keys instanceof LongVector longs)) {
      return null;
    }
    Table covering = findTable(longs);
    if (covering == null) {
      LongVector tightened = LongKernels.tightenBounds(longs, rowCount);
      covering = findTable(tightened);
      if (covering == null) {
        covering = recordMiss(tightened, rowCount);
      }
    }
    if (covering == null) {
      return null;
    }
    long[] values = longs.values();
    int[] indexes = indexBuffers.getInts(rowCount);
    long base = tableMin;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      indexes[rowIndex] = (int) (values[rowIndex] - base);
    }
    return readTable(covering, indexes, longs.nulls(), rowCount);
  }

  private @Nullable Table findTable(LongVector keys) {
    return keys.min() >= tableMin && keys.max() <= tableMax ? table : null;
  }

  /** Returns a new table if the rows that were missed so far outnumber its keys. */
  private @Nullable Table recordMiss(LongVector keys, int rowCount) {
    missedMin = Math.min(missedMin, keys.min());
    missedMax = Math.max(missedMax, keys.max());
    if (missedRowCount == 0 || Long.compareUnsigned(missedMax - missedMin, MAX_KEY_SPAN) > 0) {
      missedRowCount = 0;
      missedMin = keys.min();
      missedMax = keys.max();
    }
    missedRowCount += rowCount;
    long span = missedMax - missedMin;
    long margin = span / 16 + MIN_MARGIN;
    if (Long.compareUnsigned(span, MAX_KEY_SPAN) > 0 || missedRowCount <= span + 2 * margin) {
      return null;
    }
    tableMin = Math.max(missedMin, TypeLimits.getMinEncoded(keyType) + margin) - margin;
    tableMax = Math.min(missedMax, TypeLimits.getMaxEncoded(keyType) - margin) + margin;
    tableMin = Math.min(tableMin, missedMin);
    tableMax = Math.max(tableMax, missedMax);
    missedRowCount = 0;
    int keyCount = (int) (tableMax - tableMin + 1);
    long[] domain = new long[keyCount + 1];
    Arrays.setAll(domain, index -> tableMin + index);
    table =
        buildTable(
            new LongVector(domain, createDomainNulls(keyCount), tableMin, tableMax), keyCount);
    return table;
  }
}
