package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.UnboxedRows;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX. Primitive values are compared as longs, complemented for MIN so that one kernel
 * serves both; text and boxed values take a slower path.
 */
final class ExtremeAccumulator implements Accumulator {
  /** After this many rows a group's extreme changes so rarely that a branch is predictable. */
  private static final int MIN_ROWS_PER_STABLE_GROUP = 16;

  private final DataType type;
  private final boolean isMaximum;
  private final ExecutionLimits limits;
  private final EmptyGroups emptyGroups;
  private final BoxedGroups boxedExtremes;
  private long[] extremes = {};
  private int initializedGroupCount;
  private long seenRowCount;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private long[] encodedDoubles = {};
  private double[] decodedDoubles = {};

  ExtremeAccumulator(DataType type, boolean isMaximum, ExecutionLimits limits) {
    this.type = type;
    this.isMaximum = isMaximum;
    this.limits = limits;
    emptyGroups = new EmptyGroups(limits);
    boxedExtremes = new BoxedGroups(this::selectExtreme, limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    Vector input = arguments.getColumn(0);
    switch (input) {
      case LongVector longs -> addLongs(rows, longs);
      case DoubleVector doubles -> {
        encodedDoubles = limits.growArray(encodedDoubles, rows.rowCount());
        addLongs(rows, LongValues.encodeSignedDoubles(doubles, rows.rowCount(), encodedDoubles));
      }
      case TextVector text when rows.hasFewGroups() ->
          addExtremeRows(
              rows,
              input,
              (row, other) ->
                  text.dictionary()
                      .compareEntries(text.codes()[row], text.dictionary(), text.codes()[other]),
              row -> text.dictionary().getString(text.codes()[row]));
      case ObjectVector objects
          when rows.hasFewGroups() && objects.findUnboxed() instanceof UnboxedRows unboxed ->
          addExtremeRows(rows, input, unboxed::compareRows, unboxed::boxRow);
      case TextVector _, ObjectVector _ -> {
        boxedExtremes.addRows(rows, input, type);
        emptyGroups.skipRows(rows);
      }
    }
  }

  /** Boxes only the extreme row of each group in the chunk. */
  private void addExtremeRows(
      GroupedRows rows, Vector input, IntBinaryOperator comparator, IntFunction<Object> boxer) {
    int[] groups = rows.getGroups();
    int[] extremeRows = new int[rows.groupCount()];
    Arrays.fill(extremeRows, Chunks.NO_ROW);
    boolean[] nulls = input.nulls();
    for (int row = 0; row < rows.rowCount(); row++) {
      int best = extremeRows[groups[row]];
      if ((nulls == null || !nulls[row])
          && (best == Chunks.NO_ROW || (comparator.applyAsInt(row, best) > 0) == isMaximum)) {
        extremeRows[groups[row]] = row;
      }
    }
    for (int group = 0; group < extremeRows.length; group++) {
      if (extremeRows[group] != Chunks.NO_ROW) {
        boxedExtremes.addValue(group, boxer.apply(extremeRows[group]));
      }
    }
    emptyGroups.skipRows(rows);
  }

  @Override
  public Vector computeResults(int groupCount) {
    initializeGroups(groupCount);
    for (int group = 0; !isMaximum && group < groupCount; group++) {
      extremes[group] = ~extremes[group];
    }
    LongVector longs =
        new LongVector(
            extremes, emptyGroups.getNulls(groupCount), Math.min(min, max), Math.max(min, max));
    if (type.kind().isFloatingPoint()) {
      decodedDoubles = limits.growArray(decodedDoubles, groupCount);
      return LongValues.decodeDoubles(longs, groupCount, decodedDoubles);
    }
    if (type.hasLongEncoding() && boxedExtremes.isEmpty()) {
      return longs;
    }
    VectorBuilder results = new VectorBuilder(type);
    for (int group = 0; group < groupCount; group++) {
      Object primitive = longs.getValue(type, group);
      Object boxed = boxedExtremes.getState(group);
      results.appendValue(primitive == null ? boxed : selectExtreme(boxed, primitive));
    }
    return results.build();
  }

  @Override
  public void clearGroups(int groupCount) {
    initializedGroupCount = 0;
    seenRowCount = 0;
    min = Long.MAX_VALUE;
    max = Long.MIN_VALUE;
    emptyGroups.clearGroups();
    boxedExtremes.clearGroups();
  }

  private Object selectExtreme(@Nullable Object state, Object value) {
    return state == null || (ValueOrder.compareValues(value, state) > 0) == isMaximum
        ? value
        : state;
  }

  private void initializeGroups(int groupCount) {
    extremes = limits.growArray(extremes, groupCount);
    Arrays.fill(extremes, initializedGroupCount, groupCount, Long.MIN_VALUE);
    initializedGroupCount = groupCount;
  }

  private void addLongs(GroupedRows rows, LongVector input) {
    initializeGroups(rows.groupCount());
    emptyGroups.markRows(rows, input.nulls());
    min = Math.min(min, input.min());
    max = Math.max(max, input.max());
    long complement = isMaximum ? 0 : -1;
    long[] output = extremes;
    long[] values = input.values();
    boolean[] nulls = input.nulls();
    int rowCount = rows.rowCount();
    if (rows.hasFewGroups() && !mayChangeExtreme(rows, input)) {
      return;
    }
    seenRowCount += rowCount;
    if (seenRowCount > (long) rows.groupCount() * MIN_ROWS_PER_STABLE_GROUP) {
      raiseStableExtremes(values, complement, nulls, rows.getGroups(), rowCount, output);
      return;
    }
    int[] groups = rows.getGroups();
    for (int row = 0; row < rowCount; row++) {
      long value = nulls != null && nulls[row] ? Long.MIN_VALUE : values[row] ^ complement;
      output[groups[row]] = Math.max(output[groups[row]], value);
    }
  }

  private static void raiseStableExtremes(
      long[] values,
      long complement,
      boolean @Nullable [] nulls,
      int[] groups,
      int rowCount,
      long[] output) {
    for (int row = 0; row < rowCount; row++) {
      long value = values[row] ^ complement;
      if (value > output[groups[row]] && (nulls == null || !nulls[row])) {
        output[groups[row]] = value;
      }
    }
  }

  /** Most chunks cannot change any group, as their declared or their tight bounds show. */
  private boolean mayChangeExtreme(GroupedRows rows, LongVector input) {
    long weakestExtreme = Kernels.getCurrent().computeBounds(extremes, rows.groupCount()).min();
    if ((isMaximum ? input.max() : ~input.min()) <= weakestExtreme) {
      return false;
    }
    // The values of NULL rows can only widen these bounds.
    Kernels.Bounds bounds = Kernels.getCurrent().computeBounds(input.values(), rows.rowCount());
    return (isMaximum ? bounds.max() : ~bounds.min()) > weakestExtreme;
  }
}
