package dev.cohash.node.query;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowAppender;
import java.util.List;
import java.util.function.Consumer;

/** Collects the result of a range, and passes it on in pages if it is large. */
final class PageWriter implements ResultWriter {
  private static final int PAGE_BYTES = 2 << 20;

  private final List<DataType> types;
  private final RowAppender rows;
  private final Consumer<byte[]> pageConsumer;
  private long byteCount;
  private boolean hasPages;

  /** If {@code holdsResult} is true, even a small result becomes a page. */
  PageWriter(
      List<DataType> types,
      boolean holdsResult,
      ExecutionLimits limits,
      Consumer<byte[]> pageConsumer) {
    this.types = types;
    hasPages = holdsResult;
    this.pageConsumer = pageConsumer;
    rows = new RowAppender(types, limits);
  }

  @Override
  public void consumeChunk(ColumnSource columns, int rowCount) {
    appendRows(columns.toBatch(types, rowCount));
  }

  /** Returns all rows, or none if they were passed on as pages. */
  @Override
  public Batch finishWriter() {
    if (hasPages && rows.getRowCount() > 0) {
      flushPage();
    }
    return rows.getBatch();
  }

  private void appendRows(Batch chunk) {
    long chunkBytes = chunk.countExpandedBytes();
    int rowCount = chunk.rowCount();
    if (chunkBytes > PAGE_BYTES && rowCount > 1) {
      GatheredColumns half = new GatheredColumns(types);
      half.bindRange(chunk.columns()::get, 0, rowCount / 2);
      consumeChunk(half, rowCount / 2);
      half.bindRange(chunk.columns()::get, rowCount / 2, rowCount - rowCount / 2);
      consumeChunk(half, rowCount - rowCount / 2);
      return;
    }
    rows.appendRows(chunk.columns()::get, rowCount);
    byteCount += chunkBytes;
    if (byteCount >= PAGE_BYTES) {
      flushPage();
    }
  }

  private void flushPage() {
    pageConsumer.accept(rows.getBatch().toPackedBytes());
    rows.clearRows();
    byteCount = 0;
    hasPages = true;
  }
}
