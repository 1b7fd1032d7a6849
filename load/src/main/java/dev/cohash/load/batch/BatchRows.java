package dev.cohash.load.batch;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableLongArray;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.load.spool.RowChunk;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows and deleted keys that the statements of a batch have added so far. Not thread-safe. */
public final class BatchRows {
  public static final int CHUNK_ROW_COUNT = 1 << 15;

  /** Rows of consecutive statements, which would otherwise each be a chunk. */
  private record Buffer(
      Table table,
      ConflictAction onConflict,
      BatchBuilder rows,
      ImmutableLongArray.Builder lineNumbers) {
    RowChunk buildChunk() {
      return new RowChunk(table, onConflict, rows.build(), lineNumbers.build().toArray());
    }
  }

  private final SpoolFile spool;
  private final List<DeletedKeys.Chunk> deletions = new ArrayList<>();
  private final List<DeletedKeys.Chunk> skippedKeys = new ArrayList<>();
  private final ListMultimap<Integer, SpooledChunk> chunksByTableId =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Set<Integer> truncatedTableIds = new HashSet<>();
  private final Map<Integer, Buffer> buffersByTableId = new HashMap<>();

  public BatchRows(SpoolFile spool) {
    this.spool = spool;
  }

  public void addChunk(SpooledChunk chunk) {
    flushBuffer(chunk.getTable().id());
    chunksByTableId.put(chunk.getTable().id(), chunk);
  }

  public void appendRows(RowChunk chunk) {
    Table table = chunk.table();
    int rowCount = chunk.rows().rowCount();
    for (int start = 0; start < rowCount; start += CHUNK_ROW_COUNT) {
      Buffer buffer = buffersByTableId.get(table.id());
      if (buffer == null
          || !buffer.table().equals(table)
          || buffer.onConflict() != chunk.onConflict()
          || buffer.rows().getRowCount() >= CHUNK_ROW_COUNT) {
        flushBuffer(table.id());
        buffer =
            new Buffer(
                table,
                chunk.onConflict(),
                new BatchBuilder(table.getColumnTypes()),
                ImmutableLongArray.builder());
        buffersByTableId.put(table.id(), buffer);
      }
      int end = Math.min(rowCount, start + CHUNK_ROW_COUNT);
      buffer.rows().appendRows(chunk.rows(), start, end);
      buffer.lineNumbers().addAll(Arrays.copyOfRange(chunk.lineNumbers(), start, end));
    }
  }

  public void addDeletedKeys(Table table, Batch keys) {
    for (int start = 0; start < keys.rowCount(); start += CHUNK_ROW_COUNT) {
      int[] rowIndexes =
          IntStream.range(start, Math.min(keys.rowCount(), start + CHUNK_ROW_COUNT)).toArray();
      deletions.add(DeletedKeys.Chunk.spoolKeys(table, keys.selectRows(rowIndexes), spool));
    }
  }

  /**
   * Records at most one chunk of the stored keys for which ON CONFLICT DO NOTHING skipped a row.
   */
  public void addSkippedKeys(Table table, Batch keys) {
    if (keys.rowCount() > 0) {
      skippedKeys.add(DeletedKeys.Chunk.spoolKeys(table, keys, spool));
    }
  }

  public List<DeletedKeys.Chunk> getSkippedKeys() {
    return skippedKeys;
  }

  /** Removes the rows of {@code table}, and keeps its deleted keys. */
  public void clearRows(Table table) {
    chunksByTableId.removeAll(table.id());
    buffersByTableId.remove(table.id());
  }

  public void truncateTable(Table table) {
    clearRows(table);
    deletions.removeIf(chunk -> chunk.table().id() == table.id());
    skippedKeys.removeIf(chunk -> chunk.table().id() == table.id());
    truncatedTableIds.add(table.id());
  }

  public Set<Integer> getTruncatedTableIds() {
    return truncatedTableIds;
  }

  public List<DeletedKeys.Chunk> getDeletions() {
    return deletions;
  }

  List<DeletedKeys.Chunk> listDeletions(Table table) {
    return deletions.stream().filter(chunk -> chunk.table().id() == table.id()).toList();
  }

  /** Returns the rows of {@code table} in their order, reading one chunk at a time. */
  public Stream<RowChunk> readRows(Table table) {
    return Stream.concat(
        chunksByTableId.get(table.id()).stream().map(SpooledChunk::readChunk),
        Stream.ofNullable(buffersByTableId.get(table.id())).map(Buffer::buildChunk));
  }

  public long countRows(int tableId) {
    Buffer buffer = buffersByTableId.get(tableId);
    return chunksByTableId.get(tableId).stream().mapToLong(SpooledChunk::getRowCount).sum()
        + (buffer == null ? 0 : buffer.rows().getRowCount());
  }

  public long countRows() {
    return Sets.union(chunksByTableId.keySet(), buffersByTableId.keySet()).stream()
        .mapToLong(this::countRows)
        .sum();
  }

  /**
   * Returns about the heap that reading the spooled rows and deleted keys of {@code table} takes.
   */
  long estimateByteCount(Table table) {
    return chunksByTableId.get(table.id()).stream().mapToLong(SpooledChunk::estimateByteCount).sum()
        + listDeletions(table).stream().mapToLong(chunk -> chunk.keys().length()).sum();
  }

  public List<SpooledChunk> flushChunks() {
    List.copyOf(buffersByTableId.keySet()).forEach(this::flushBuffer);
    return List.copyOf(chunksByTableId.values());
  }

  private void flushBuffer(int tableId) {
    Buffer buffer = buffersByTableId.remove(tableId);
    if (buffer != null) {
      chunksByTableId.put(tableId, new SpooledChunk(buffer.buildChunk(), spool));
    }
  }
}
