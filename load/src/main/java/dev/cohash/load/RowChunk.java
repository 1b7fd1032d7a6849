package dev.cohash.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.copy.RowLocation;
import java.util.List;

/** Rows with all columns of {@code table}, and the input line of each. */
record RowChunk(Table table, ConflictAction onConflict, Batch rows, long[] lineNumbers) {
  void checkNotNullConstraints() {
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      boolean[] nulls = rows.columns().get(columnIndex).nulls();
      for (int rowIndex = 0;
          nulls != null
              && !table.columns().get(columnIndex).nullable()
              && rowIndex < rows.rowCount();
          rowIndex++) {
        if (nulls[rowIndex]) {
          throw createViolation(
              SqlState.NOT_NULL_VIOLATION,
              rowIndex,
              List.of(columnIndex),
              "null value violates not-null constraint");
        }
      }
    }
  }

  SqlException createViolation(
      SqlState sqlState, int rowIndex, List<Integer> columnIndexes, String problem) {
    return new SqlException(
        sqlState,
        RowLocation.describeRow(table, lineNumbers[rowIndex], columnIndexes, rows, rowIndex)
            + ": "
            + problem);
  }
}
