package dev.cohash.engine.window;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.slice.EncodedRows;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sorted rows of one window partition, in chunks on disk. */
final class StoredPartition {
  private final List<Expression> expressions;
  private final List<SortKey> orderBy;
  private final NavigableMap<Long, EncodedRows> chunksByFirstRow = new TreeMap<>();
  private final ExecutionLimits limits;
  private final long rowCount;

  StoredPartition(PlanNode.Window window, List<EncodedRows> chunks, ExecutionLimits limits) {
    this.limits = limits;
    expressions = Window.listStoredExpressions(window);
    orderBy = window.orderBy();
    long firstRow = 0;
    for (EncodedRows chunk : chunks) {
      chunksByFirstRow.put(firstRow, chunk);
      firstRow += chunk.rowCount();
    }
    rowCount = firstRow;
  }

  long getRowCount() {
    return rowCount;
  }

  List<SortKey> getOrderBy() {
    return orderBy;
  }

  /** Returns the values of {@code expression}. Reading is fast near the two last chunks read. */
  RowValues openValues(Expression expression) {
    return expression instanceof Literal literal
        ? _ -> literal.value()
        : new ColumnCursor(expressions.indexOf(expression));
  }

  private record DecodedChunk(long start, long end, Vector values, ExecutionLimits memory) {}

  private final class ColumnCursor implements RowValues {
    private final int columnIndex;
    private final DataType type;
    private @Nullable DecodedChunk current;
    private @Nullable DecodedChunk previous;

    ColumnCursor(int columnIndex) {
      this.columnIndex = columnIndex;
      type = expressions.get(columnIndex).type();
    }

    @Override
    public @Nullable Object getValue(long row) {
      DecodedChunk chunk = current;
      if (chunk == null || row < chunk.start() || row >= chunk.end()) {
        chunk = previous;
        if (chunk != null && (row < chunk.start() || row >= chunk.end())) {
          chunk.memory().close();
          chunk = null;
        }
        chunk = chunk == null ? decodeChunk(row) : chunk;
        previous = current;
        current = chunk;
      }
      return chunk.values().getValue(type, (int) (row - chunk.start()));
    }

    private DecodedChunk decodeChunk(long row) {
      Map.Entry<Long, EncodedRows> entry = requireNonNull(chunksByFirstRow.floorEntry(row));
      ExecutionLimits memory = limits.createScope();
      ColumnAppender column = new ColumnAppender(type, memory);
      try (ExecutionLimits readerMemory = limits.createScope()) {
        ChunkReader reader = entry.getValue().openReader(readerMemory);
        for (Batch rows = reader.readChunk(); rows != null; rows = reader.readChunk()) {
          column.appendRows(rows.columns().get(columnIndex), rows.rowCount());
        }
      }
      return new DecodedChunk(
          entry.getKey(), entry.getKey() + column.getRowCount(), column.getVector(), memory);
    }
  }
}
