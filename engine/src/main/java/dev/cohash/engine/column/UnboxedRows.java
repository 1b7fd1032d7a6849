package dev.cohash.engine.column;

import dev.cohash.common.vector.ObjectVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Unboxed values that can be compared with each other, and boxed one by one. */
public interface UnboxedRows extends ObjectVector.Unboxed {
  int getRowCount();

  /** Returns the sign of the difference between two rows. */
  int compareRows(int row, int otherRow);

  Object boxRow(int row);

  @Override
  default @Nullable Object[] boxValues() {
    @Nullable Object[] values = new Object[getRowCount()];
    Arrays.setAll(values, this::boxRow);
    return values;
  }
}
