package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import dev.cohash.engine.fused.RowOperations;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.sort.RowSorter;
import dev.cohash.engine.sort.SortColumn;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders the right rows of each key by the lower bound that they give a left value, so that a
 * binary search finds the few rows whose range may hold it, such as its price band or promotion.
 * The join condition still tests those pairs. Once built, any thread may read it.
 */
final class RangeIndex {
  /** Testing fewer pairs for each left row is faster than a search. */
  private static final int MIN_ROWS_PER_GROUP = 8;

  private final PlanNode.Join join;
  private final @Nullable RangeCondition lowerBound;
  private final @Nullable RangeCondition upperBound;
  private final ExecutionLimits limits;
  private final RowSorter sorter;
  private long[] groups = {};

  /** Whether only the last row whose lower bound a value reaches can match it. */
  private boolean isDisjoint;

  /** By position: the lower bound, and the greatest upper bound of the group so far. */
  private long[] lows = {};

  private long[] maxHighs = {};

  RangeIndex(PlanNode.Join join, ExecutionLimits limits) {
    this.join = join;
    lowerBound = RangeCondition.findCondition(join, /* isLowerBound= */ true);
    upperBound = RangeCondition.findCondition(join, /* isLowerBound= */ false);
    this.limits = limits;
    sorter = new RowSorter(limits);
  }

  /**
   * Orders {@code rowsByPosition} by group and then by lower bound. Returns false, and does not, if
   * the join has no range condition or few rows share a key.
   */
  boolean buildIndex(Batch rows, int[] groupsByRow, int groupCount, int[] rowsByPosition) {
    int rowCount = rows.rowCount();
    if (rowCount / MIN_ROWS_PER_GROUP < groupCount) {
      return false;
    }
    LongVector rowLows = evaluateBounds(lowerBound, rows);
    LongVector rowHighs = evaluateBounds(upperBound, rows);
    if (rowLows == null && rowHighs == null) {
      return false;
    }
    groups = limits.growArray(groups, rowCount);
    lows = limits.growArray(lows, rowCount);
    maxHighs = limits.growArray(maxHighs, rowCount);
    Kernels.getCurrent().widenInts(groupsByRow, 0, rowCount, groups);
    makeInclusive(rowLows, lowerBound, Long.MIN_VALUE);
    makeInclusive(rowHighs, upperBound, Long.MAX_VALUE);
    long[] sortValues = Objects.requireNonNullElse(rowLows, rowHighs).values();
    int[] order =
        sorter.sortRows(
            List.of(
                SortColumn.createAscending(new LongVector(groups, null)),
                SortColumn.createAscending(new LongVector(sortValues, null))),
            rowCount);
    isDisjoint =
        rowLows != null
            && rowHighs != null
            && Objects.requireNonNull(lowerBound)
                .left()
                .equals(Objects.requireNonNull(upperBound).left());
    for (int position = 0; position < rowCount; position++) {
      int row = order[position];
      rowsByPosition[position] = row;
      lows[position] = rowLows == null ? Long.MIN_VALUE : rowLows.values()[row];
      long high = rowHighs == null ? Long.MAX_VALUE : rowHighs.values()[row];
      boolean startsGroup = position == 0 || groups[order[position - 1]] != groups[row];
      maxHighs[position] = startsGroup ? high : Math.max(high, maxHighs[position - 1]);
      isDisjoint &= startsGroup || maxHighs[position - 1] < lows[position];
    }
    return true;
  }

  boolean isDisjoint() {
    return isDisjoint;
  }

  /**
   * Writes the position in {@code [starts[row], ends[row])} whose range holds each row's value, or
   * -1. The index must be disjoint. Overwrites {@code ends}.
   */
  void findPeriods(LongVector column, int rowCount, int[] starts, int[] ends, int[] positions) {
    long[] values = column.values();
    Probe.findFirstAbove(lows, values, rowCount, starts, ends);
    for (int row = 0; row < rowCount; row++) {
      int position = ends[row] - 1;
      boolean isMatch =
          position >= starts[row] && values[row] <= maxHighs[position] && !column.isNull(row);
      positions[row] = isMatch ? position : -1;
    }
  }

  /**
   * Replaces each code by the last that its condition accepts, on the side of {@code unbounded}.
   */
  private static void makeInclusive(
      @Nullable LongVector bounds, @Nullable RangeCondition condition, long unbounded) {
    if (bounds == null || condition == null) {
      return;
    }
    long[] codes = bounds.values();
    for (int row = 0; row < codes.length; row++) {
      if (bounds.isNull(row)) {
        codes[row] = condition.acceptsNull() ? unbounded : ~unbounded;
      } else if (condition.excludesEqual() && codes[row] != ~unbounded) {
        codes[row] -= Long.signum(unbounded);
      }
    }
  }

  /** Returns the codes in an array of their own, or null if they are not available. */
  private @Nullable LongVector evaluateBounds(@Nullable RangeCondition condition, Batch rows) {
    LongVector codes =
        condition == null
            ? null
            : BufferMemory.runWithTemporaryBuffers(
                () ->
                    RangeCondition.evaluateCodes(
                        ExpressionCompiler.compileProjection(
                            List.of(condition.right()), join.right().getOutputs()),
                        rows.columns()::get,
                        rows.rowCount(),
                        new long[rows.rowCount()]));
    return codes == null
        ? null
        : new LongVector(Arrays.copyOf(codes.values(), rows.rowCount()), codes.nulls());
  }

  /** Narrows the candidates of left rows on one thread. */
  static final class Probe {
    private final @Nullable Projection aboveLow;
    private final @Nullable Projection belowHigh;
    private final long[] codes = new long[CHUNK_SIZE];

    Probe(PlanNode.Join join) {
      aboveLow = compileOperand(join, /* isLowerBound= */ true);
      belowHigh = compileOperand(join, /* isLowerBound= */ false);
    }

    private static @Nullable Projection compileOperand(PlanNode.Join join, boolean isLowerBound) {
      RangeCondition condition = RangeCondition.findCondition(join, isLowerBound);
      return condition == null
          ? null
          : ExpressionCompiler.compileProjection(
              List.of(condition.left()), join.left().getOutputs());
    }

    /**
     * Shrinks each row's positions {@code [starts[row], ends[row])}, which are those of a group.
     */
    void narrowRanges(RangeIndex index, ColumnSource left, int rowCount, int[] starts, int[] ends) {
      LongVector values =
          aboveLow == null ? null : RangeCondition.evaluateCodes(aboveLow, left, rowCount, codes);
      if (values != null) {
        findFirstAbove(index.lows, values.values(), rowCount, starts, ends);
      }
      if (values != null && index.isDisjoint) {
        for (int row = 0; row < rowCount; row++) {
          starts[row] = Math.max(starts[row], ends[row] - 1);
        }
        return;
      }
      values =
          belowHigh == null ? null : RangeCondition.evaluateCodes(belowHigh, left, rowCount, codes);
      for (int row = 0; values != null && row < rowCount; row++) {
        // Each step adds a candidate, which costs more to test than to find.
        int start = ends[row];
        while (start > starts[row] && index.maxHighs[start - 1] >= values.values()[row]) {
          start--;
        }
        starts[row] = start;
      }
    }

    /**
     * Moves each end to the first position above the row's value. All rows take one step of the
     * binary search at a time, without branches, so that their cache misses overlap.
     */
    private static void findFirstAbove(
        long[] sorted, long[] values, int rowCount, int[] starts, int[] ends) {
      int sizeBits = 0;
      for (int row = 0; row < rowCount; row++) {
        sizeBits |= ends[row] - starts[row];
      }
      for (int step = Integer.highestOneBit(sizeBits); step > 0; step >>= 1) {
        for (int row = 0; row < rowCount; row++) {
          int position = ends[row] - step;
          int isInside = ~(position - starts[row]) >> 31;
          int isAbove = (int) RowOperations.isLess(values[row], sorted[position & isInside]);
          ends[row] -= step & isInside & -isAbove;
        }
      }
    }
  }
}
