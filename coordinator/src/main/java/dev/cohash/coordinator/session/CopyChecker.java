package dev.cohash.coordinator.session;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import dev.cohash.load.spool.RowPage;
import dev.cohash.sql.statement.BoundCheck;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Enforces {@code checks} on the rows of a COPY. Thread-safe. */
record CopyChecker(List<BoundCheck> checks) {
  void checkRows(RowPage page) {
    checks.forEach(check -> checkRows(page, check));
  }

  private static void checkRows(RowPage page, BoundCheck check) {
    Projection projection =
        ExpressionCompiler.compileProjection(List.of(check.isViolated()), check.columns());
    Batch rows = page.rows();
    for (int start = 0; start < rows.rowCount(); start += Chunks.CHUNK_SIZE) {
      int[] rowIndexes =
          IntStream.range(start, Math.min(rows.rowCount(), start + Chunks.CHUNK_SIZE)).toArray();
      projection.bindRows(
          index -> rows.selectColumns(List.of(index)).selectRows(rowIndexes).columns().getFirst(),
          rowIndexes.length);
      Batch results =
          new Batch(
              List.of(DataType.BOOLEAN), List.of(projection.evaluateColumn(0)), rowIndexes.length);
      for (int index = 0; index < rowIndexes.length; index++) {
        if (Objects.equals(results.getValue(index, 0), true)) {
          List<Integer> columnIndexes =
              Expressions.getVariables(check.isViolated()).stream()
                  .map(check.columns()::indexOf)
                  .sorted()
                  .toList();
          throw new SqlException(
              SqlState.CHECK_VIOLATION,
              "%s: the row violates check constraint \"%s\""
                  .formatted(page.describeRow(rowIndexes[index], columnIndexes), check.name()));
        }
      }
    }
  }
}
