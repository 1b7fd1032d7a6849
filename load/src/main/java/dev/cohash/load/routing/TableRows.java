package dev.cohash.load.routing;

import com.google.common.collect.Streams;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.TaskWindow;
import dev.cohash.load.spool.RowChunk;
import dev.cohash.load.spool.SpooledChunk;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The rows that a batch writes to one table, numbered from 0 across their chunks. Thread-safe. */
final class TableRows {
  /** Computes a result from the chunk whose first row has {@code firstRowNumber}. */
  interface ChunkTask<T> {
    T processChunk(SpooledChunk chunk, long firstRowNumber);
  }

  private final LoadContext context;
  private final Table table;
  private final List<SpooledChunk> chunks;
  private final long[] firstRowNumbers;

  /** Selects the chunks of {@code table} among {@code allChunks}. */
  TableRows(LoadContext context, Table table, Iterable<SpooledChunk> allChunks) {
    this.context = context;
    this.table = table;
    chunks =
        Streams.stream(allChunks).filter(chunk -> chunk.getTable().id() == table.id()).toList();
    firstRowNumbers = new long[chunks.size() + 1];
    for (int index = 0; index < chunks.size(); index++) {
      firstRowNumbers[index + 1] = firstRowNumbers[index] + chunks.get(index).getRowCount();
    }
  }

  Table getTable() {
    return table;
  }

  long getRowCount() {
    return firstRowNumbers[chunks.size()];
  }

  long estimateByteCount(List<Integer> columnIndexes) {
    return chunks.stream().mapToLong(chunk -> chunk.estimateByteCount(columnIndexes)).sum();
  }

  /** Returns whether any row may replace a stored one. */
  boolean hasUpserts() {
    return !table.primaryKey().isEmpty()
        && chunks.stream().anyMatch(chunk -> chunk.getOnConflict() == ConflictAction.REPLACE);
  }

  /** Runs {@code task} on all chunks in parallel, and consumes the results here, in order. */
  <T> void processChunks(ChunkTask<T> task, Consumer<T> resultConsumer) {
    try (TaskWindow<T> tasks =
        new TaskWindow<>(context.cpuExecutor(), context.getWindowSize(), resultConsumer)) {
      IntStream.range(0, chunks.size())
          .forEach(
              index -> {
                context.checkCancellation();
                tasks.submitTask(
                    () -> task.processChunk(chunks.get(index), firstRowNumbers[index]));
              });
      tasks.finishTasks();
    }
  }

  ConflictAction getOnConflict(long rowNumber) {
    return chunks.get(findChunkIndex(rowNumber)).getOnConflict();
  }

  SqlException createViolation(
      SqlState sqlState, long rowNumber, List<Integer> columnIndexes, String problem) {
    return readRow(rowNumber).createViolation(sqlState, 0, columnIndexes, problem);
  }

  SqlException createKeyConflict(long rowNumber, String reason) {
    return readRow(rowNumber).createKeyConflict(0, reason);
  }

  private RowChunk readRow(long rowNumber) {
    int chunkIndex = findChunkIndex(rowNumber);
    return chunks
        .get(chunkIndex)
        .readChunk()
        .selectRows(new int[] {(int) (rowNumber - firstRowNumbers[chunkIndex])});
  }

  private int findChunkIndex(long rowNumber) {
    int position = Arrays.binarySearch(firstRowNumbers, rowNumber);
    return position >= 0 ? position : ~position - 1;
  }
}
