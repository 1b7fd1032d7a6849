package dev.cohash.engine.expression;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedSubtract;

import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.Node;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A lookup by a long-encoded key of a narrow range, such as a date. */
final class RangeLookupNode extends LookupNode {
  private static final int MAX_KEY_SPAN = 1 << 16;

  /** Keys beyond the observed ones, so that a slightly wider batch needs no new table. */
  private static final int MIN_MARGIN = 8;

  /** After this many rows per entry, a table covers loose bounds, which spares tightening them. */
  private static final int MIN_ROWS_PER_SPARE_ENTRY = 512;

  private final DataType keyType;
  private @Nullable LookupTable table;
  private long tableMin;
  private long tableMax;

  /** The range of the keys seen since it last exceeded {@link #MAX_KEY_SPAN}. */
  private long seenMin = Long.MAX_VALUE;

  private long seenMax = Long.MIN_VALUE;

  /** The rows seen, less the entries of the tables built. */
  private long entryBudget;

  RangeLookupNode(Node key, Expression function, Variable parameter) {
    super(List.of(key), function, List.of(parameter));
    keyType = parameter.type();
  }

  @Override
  @Nullable Probe probeTable(int rowCount) {
    int[] indexes = indexBuffers.getInts(rowCount);
    Offsets offsets = table == null ? null : keys.getFirst().findOffsets();
    if (table != null
        && offsets != null
        && offsets.min() >= tableMin
        && offsets.max() <= tableMax) {
      entryBudget += rowCount;
      Chunks.addToInts(offsets.values(), (int) (offsets.min() - tableMin), rowCount, indexes);
      return new Probe(table, indexes, null);
    }
    if (!(keys.getFirst().evaluateRows() instanceof LongVector longs)) {
      return null;
    }
    entryBudget += rowCount;
    LookupTable covering = findTable(longs);
    if (covering == null
        && entryBudget / MIN_ROWS_PER_SPARE_ENTRY > longs.max() - longs.min()
        && Long.compareUnsigned(longs.max() - longs.min(), MAX_KEY_SPAN) <= 0) {
      covering = extendTable(longs);
    }
    if (covering == null) {
      LongVector tightened = LongKernels.tightenBounds(longs, rowCount);
      covering = findTable(tightened);
      if (covering == null) {
        covering = extendTable(tightened);
      }
    }
    if (covering == null) {
      return null;
    }
    LongVector keyValues = new LongVector(longs.values(), null, tableMin, tableMax);
    return new Probe(
        covering, Offsets.narrowValues(keyValues, rowCount, indexes).values(), longs.nulls());
  }

  private @Nullable LookupTable findTable(LongVector bounds) {
    return bounds.min() >= tableMin && bounds.max() <= tableMax ? table : null;
  }

  /**
   * Returns a new table for all keys seen, or null if too few rows have been seen to justify it.
   */
  private @Nullable LookupTable extendTable(LongVector bounds) {
    seenMin = Math.min(seenMin, bounds.min());
    seenMax = Math.max(seenMax, bounds.max());
    if (Long.compareUnsigned(seenMax - seenMin, MAX_KEY_SPAN) > 0) {
      seenMin = bounds.min();
      seenMax = bounds.max();
    }
    long span = seenMax - seenMin;
    long margin = span / 8 + MIN_MARGIN;
    if (Long.compareUnsigned(span, MAX_KEY_SPAN) > 0 || entryBudget <= span + 2 * margin) {
      return null;
    }
    // The margin of positive keys stays positive, where ln and division do not fail.
    long lowest = seenMin > 0 ? 1 : Math.min(seenMin, TypeLimits.getMinEncoded(keyType));
    tableMin = Math.max(saturatedSubtract(seenMin, margin), lowest);
    tableMax =
        Math.min(
            saturatedAdd(seenMax, margin), Math.max(seenMax, TypeLimits.getMaxEncoded(keyType)));
    int keyCount = (int) (tableMax - tableMin + 1);
    entryBudget -= keyCount;
    long[] domain = new long[keyCount + 1];
    Arrays.setAll(domain, index -> tableMin + index);
    boolean[] nulls = new boolean[keyCount + 1];
    nulls[keyCount] = true;
    table = buildTable(new Vector[] {new LongVector(domain, nulls, tableMin, tableMax)}, keyCount);
    return table;
  }
}
