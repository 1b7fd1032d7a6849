package dev.cohash.common.vector;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column. The row count and the SQL type travel beside the vector, and its arrays
 * may be longer than the row count, so that producers can reuse them.
 */
public sealed interface Vector permits LongVector, DoubleVector, TextVector, ObjectVector {
  /** Returns a flag per row that is true for NULL, or null if no row is NULL. */
  boolean @Nullable [] nulls();

  default boolean isNull(int rowIndex) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[rowIndex];
  }

  /** Returns the boxed value of a row. Not for inner loops. */
  default @Nullable Object getValue(DataType type, int rowIndex) {
    Checkpoints.passCheckpoint(); // The caller may keep a large copy for each row.
    if (isNull(rowIndex)) {
      return null;
    }
    return switch (this) {
      case LongVector vector -> LongEncoding.decodeValue(type, vector.values()[rowIndex]);
      case DoubleVector vector -> vector.values()[rowIndex];
      case TextVector vector -> vector.dictionary().getString(vector.codes()[rowIndex]);
      case ObjectVector vector -> vector.values()[rowIndex];
    };
  }
}
