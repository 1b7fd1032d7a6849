package dev.cohash.load;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.vector.Batch;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rejects an upsert that changes a row's parent key or distribution key, and so would move it.
 *
 * @param newValues the {@link #listColumns} of the rows with {@code rowNumbers}
 */
record PlacementCheck(TableRows rows, Batch newValues, long[] rowNumbers)
    implements KeyLocator.RowInspector {
  /** Returns the columns whose stored values the check needs. */
  static List<Integer> listColumns(TableRows rows) {
    List<Integer> placementColumns =
        switch (rows.getTable().distribution()) {
          case Distribution.Replicated _ -> List.of();
          case Distribution.Hashed(List<Integer> hashColumns) -> hashColumns;
          case Distribution.Colocated(ForeignKey parentKey) -> parentKey.columnIndexes();
        };
    return rows.hasUpserts() && !rows.getTable().primaryKey().containsAll(placementColumns)
        ? placementColumns
        : List.of();
  }

  @Override
  public void inspectRow(int keyIndex, Batch storedValues, int rowIndex) {
    for (int position = 0; position < newValues.columns().size(); position++) {
      if (!areEqual(
              newValues.getValue(keyIndex, position), storedValues.getValue(rowIndex, position))
          && rows.getOnConflict(rowNumbers[keyIndex]) == ConflictAction.REPLACE) {
        throw rows.createViolation(
            SqlState.FEATURE_NOT_SUPPORTED,
            rowNumbers[keyIndex],
            listColumns(rows),
            "a row cannot change its parent or distribution key, which is %s; delete the row and insert it again"
                .formatted(storedValues.getRow(rowIndex)));
      }
    }
  }

  private static boolean areEqual(@Nullable Object first, @Nullable Object second) {
    return (first instanceof BigDecimal left && second instanceof BigDecimal right)
        ? left.compareTo(right) == 0
        : Objects.equals(first, second);
  }
}
