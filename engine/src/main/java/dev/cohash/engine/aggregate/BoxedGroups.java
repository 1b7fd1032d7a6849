package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ArraySizes;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.ReusableCharge;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reduces boxed values by group: the slow path for values without a primitive encoding. */
final class BoxedGroups {
  /** Combines two values, of which only the first may be NULL. */
  interface Reducer {
    @Nullable Object reduceValues(@Nullable Object state, Object value);
  }

  private final Reducer reducer;
  private final ExecutionLimits limits;
  private final ReusableCharge stateBytes;
  private @Nullable Object[] states = {};
  private int usedGroupCount;

  BoxedGroups(Reducer reducer, ExecutionLimits limits) {
    this.reducer = reducer;
    this.limits = limits;
    stateBytes = new ReusableCharge(limits);
  }

  boolean isEmpty() {
    return usedGroupCount == 0;
  }

  void addRows(GroupedRows rows, Vector values, DataType type) {
    int[] groups = rows.getGroups();
    for (int row = 0; row < rows.rowCount(); row++) {
      Object value = values.getValue(type, row);
      if (value != null) {
        addValue(groups[row], value);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A reducer that keeps the state returns it.
  void addValue(int group, Object value) {
    usedGroupCount = Math.max(usedGroupCount, group + 1);
    states = limits.growArray(states, usedGroupCount);
    Object previous = states[group];
    Object state = reducer.reduceValues(previous, value);
    states[group] = state;
    if (state != previous) {
      stateBytes.addBytes(estimateBytes(state) - estimateBytes(previous));
    }
  }

  /** Returns the heap of a state beyond that of any boxed value. */
  private static long estimateBytes(@Nullable Object state) {
    return switch (state) {
      case String text -> text.length();
      case List<?> elements -> ArraySizes.estimateBytes(elements);
      case null, default -> 0;
    };
  }

  @Nullable Object getState(int group) {
    return group < usedGroupCount ? states[group] : null;
  }

  void clearGroups() {
    Arrays.fill(states, 0, usedGroupCount, null);
    stateBytes.clearBytes();
    usedGroupCount = 0;
  }
}
