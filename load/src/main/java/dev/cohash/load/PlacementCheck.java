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

/** Rejects an upsert that changes a row's parent key or distribution key, and so would move it. */
final class PlacementCheck implements KeyLocator.RowInspector {
  private final RowChunk chunk;
  private final List<Integer> columnIndexes;

  PlacementCheck(RowChunk chunk) {
    List<Integer> placementColumns =
        switch (chunk.table().distribution()) {
          case Distribution.Replicated _ -> List.of();
          case Distribution.Hashed(List<Integer> hashColumns) -> hashColumns;
          case Distribution.Colocated(ForeignKey parentKey) -> parentKey.columnIndexes();
        };
    boolean canChange =
        chunk.onConflict() == ConflictAction.REPLACE
            && !chunk.table().primaryKey().containsAll(placementColumns);
    this.chunk = chunk;
    this.columnIndexes = canChange ? placementColumns : List.of();
  }

  /** Returns the columns whose stored values the check needs. */
  List<Integer> getColumnIndexes() {
    return columnIndexes;
  }

  @Override
  public void inspectRow(int keyIndex, Batch storedValues, int rowIndex) {
    for (int position = 0; position < columnIndexes.size(); position++) {
      if (!areEqual(
          chunk.rows().getValue(keyIndex, columnIndexes.get(position)),
          storedValues.getValue(rowIndex, position))) {
        throw chunk.createViolation(
            SqlState.FEATURE_NOT_SUPPORTED,
            keyIndex,
            columnIndexes,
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
