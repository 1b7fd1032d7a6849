package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.expression.ValueOrder;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX. Primitive values are compared as longs, complemented for MIN so that one kernel
 * serves both; text and boxed values take a slower path.
 */
final class ExtremeAccumulator implements Accumulator {
  private final DataType type;
  private final boolean isMaximum;
  private final ExecutionLimits limits;
  private final EmptyGroups emptyGroups;
  private final BoxedGroups boxedExtremes;
  private long[] extremes = {};
  private int initializedGroupCount;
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
      case TextVector _, ObjectVector _ -> {
        boxedExtremes.addRows(rows, input, type);
        emptyGroups.skipRows(rows);
      }
    }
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
    if (rows.hasFewGroups()) {
      // Most chunks cannot change any group, as their bounds show.
      long chunkExtreme = (isMaximum ? input.max() : input.min()) ^ complement;
      if (chunkExtreme <= Kernels.getCurrent().computeBounds(output, rows.groupCount()).min()) {
        return;
      }
      int[] groups = rows.getGroups();
      for (int row = 0; row < rowCount; row++) {
        long value = values[row] ^ complement;
        if (value > output[groups[row]] && (nulls == null || !nulls[row])) {
          output[groups[row]] = value;
        }
      }
      return;
    }
    int[] groups = rows.getGroups();
    for (int row = 0; row < rowCount; row++) {
      long value = nulls != null && nulls[row] ? Long.MIN_VALUE : values[row] ^ complement;
      output[groups[row]] = Math.max(output[groups[row]], value);
    }
  }
}
