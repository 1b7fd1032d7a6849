package dev.cohash.engine.operator;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.RowSelection;

/**
 * A reusable iterator over chunks of at most {@link Chunks#CHUNK_SIZE} rows. A chunk is only a set
 * of row positions; a column is decoded or computed when a consumer requests it, and only for the
 * rows that no consumer has discarded. Confined to one thread at a time.
 *
 * <pre>
 * (openCursor (nextChunk (getColumn | retainRows)*)*)*
 * </pre>
 */
public interface Operator extends ColumnSource {
  /** Starts from the first row, of the current partition. Buffers are kept from earlier runs. */
  void openCursor();

  /** Advances to the next chunk and returns its row count, which is 0 only at the end. */
  int nextChunk();

  /** Returns a column of the chunk, valid until the next call to another method. */
  @Override
  Vector getColumn(int columnIndex);

  /** Shrinks the chunk to the rows at the first {@code rowCount > 0} ascending indexes. */
  void retainRows(int[] selection, int rowCount);

  /** Passes all rows to {@code consumer}, from the first, and returns their count. */
  default long streamChunks(ChunkConsumer consumer) {
    long totalRowCount = 0;
    openCursor();
    for (int rowCount = nextChunk(); rowCount > 0; rowCount = nextChunk()) {
      totalRowCount += rowCount;
      consumer.consumeChunk(this, rowCount);
    }
    return totalRowCount;
  }

  /** Shrinks the chunk to {@code rows}, of which there is at least one. */
  default void retainRows(RowSelection rows) {
    retainRows(rows.getPositions(), rows.getRowCount());
  }
}
