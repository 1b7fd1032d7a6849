package dev.cohash.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.load.copy.CopyBlock;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.metadata.BatchIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one transaction, spooled to the coordinator's disk until it commits. Types and NOT
 * NULL are checked as rows arrive; keys are checked at the commit, so tables may come in any order.
 * Not thread-safe.
 */
public final class LoadBatch implements AutoCloseable {
  private static final int INSERT_CHUNK_ROWS = 1 << 15;

  private final LoadContext context;
  private final SpoolFile spool;
  private final ContentDigest digest = new ContentDigest();
  private final List<DeletedKeys.Chunk> deletions = new ArrayList<>();
  private final Map<Integer, Long> readVersions = new HashMap<>();
  private final List<SpooledChunk> chunks = new ArrayList<>();

  /** Rows of consecutive INSERT statements, which would otherwise each be a chunk. */
  private @Nullable PendingInserts pendingInserts;

  private record PendingInserts(
      Table table, ConflictAction onConflict, BatchBuilder rows, LongStream.Builder lineNumbers) {}

  LoadBatch(LoadContext context) {
    this.context = context;
    this.spool = new SpoolFile(context.spoolDirectory());
  }

  /** Adds the data of a COPY statement, and returns its row count. */
  public long copyRows(
      InputStream input,
      Table table,
      List<Integer> columnIndexes,
      CopyOptions options,
      ConflictAction onConflict,
      ZoneId timeZone,
      DateOrder dateOrder)
      throws IOException {
    flushInserts();
    long earlierRowCount = getRowCount();
    try (TaskWindow<Optional<SpooledChunk>> tasks =
        new TaskWindow<>(
            context.cpuExecutor(),
            context.getWindowSize(),
            chunk -> chunk.ifPresent(chunks::add))) {
      CopyParser.cutInput(
          input,
          table,
          columnIndexes,
          options,
          block -> {
            context.checkCancellation();
            tasks.submitTask(
                () -> {
                  CopyBlock.ParsedRows parsed = block.parseRows(timeZone, dateOrder);
                  return spoolChunk(
                      new RowChunk(table, onConflict, parsed.rows(), parsed.lineNumbers()));
                });
          });
      tasks.finishTasks();
    }
    return getRowCount() - earlierRowCount;
  }

  /** Adds {@code rows}, which have all columns of {@code table}. Errors call row n line n. */
  public void insertRows(Table table, Batch rows, ConflictAction onConflict) {
    RowChunk chunk = createChunk(table, rows, onConflict);
    digest.addRows(chunk);
    appendInserts(chunk);
  }

  /**
   * Adds the {@code rows} that {@code query} computed from stored rows. If they are upserts, the
   * commit fails with SQLSTATE 40001 if a later batch may have written the same keys. The batch's
   * digest covers the query, since a resent batch computes other rows.
   */
  public void insertQueryResult(
      Table table, Batch rows, ConflictAction onConflict, SourceQuery query) {
    if (onConflict == ConflictAction.REPLACE) {
      if (!deletions.isEmpty()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "an upsert that reads stored rows is not supported after DELETE in one transaction, since it would still see the deleted rows",
            "Commit the DELETE first.");
      }
      readVersions.merge(table.id(), query.readVersion(), Math::min);
    }
    digest.addStatement(table, query);
    appendInserts(createChunk(table, rows, onConflict));
  }

  private static RowChunk createChunk(Table table, Batch rows, ConflictAction onConflict) {
    RowChunk chunk =
        new RowChunk(table, onConflict, rows, LongStream.rangeClosed(1, rows.rowCount()).toArray());
    chunk.checkNotNullConstraints();
    return chunk;
  }

  private void appendInserts(RowChunk chunk) {
    Table table = chunk.table();
    Batch rows = chunk.rows();
    ConflictAction onConflict = chunk.onConflict();
    for (int start = 0; start < rows.rowCount(); start += INSERT_CHUNK_ROWS) {
      if (pendingInserts == null
          || !pendingInserts.table().equals(table)
          || pendingInserts.onConflict() != onConflict
          || pendingInserts.rows().getRowCount() >= INSERT_CHUNK_ROWS) {
        flushInserts();
        pendingInserts =
            new PendingInserts(
                table, onConflict, new BatchBuilder(table.getColumnTypes()), LongStream.builder());
      }
      int end = Math.min(rows.rowCount(), start + INSERT_CHUNK_ROWS);
      pendingInserts.rows().appendRows(rows, start, end);
      LongStream.rangeClosed(start + 1L, end).forEach(pendingInserts.lineNumbers());
    }
  }

  /**
   * Deletes the stored rows with the primary keys {@code keys}, and their descendants; {@code
   * query} is as in {@link #insertQueryResult}.
   */
  public void deleteRows(Table table, Batch keys, SourceQuery query) {
    if (!chunks.isEmpty() || pendingInserts != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "DELETE after INSERT or COPY in one transaction is not supported, since it would not see their rows",
          "Put the DELETE first, or in a transaction of its own.");
    }
    readVersions.merge(table.id(), query.readVersion(), Math::min);
    digest.addStatement(table, query);
    for (int start = 0; start < keys.rowCount(); start += INSERT_CHUNK_ROWS) {
      Batch chunk =
          keys.selectRows(
              IntStream.range(start, Math.min(keys.rowCount(), start + INSERT_CHUNK_ROWS))
                  .toArray());
      deletions.add(
          new DeletedKeys.Chunk(
              table, chunk.rowCount(), spool, spool.appendBytes(ByteBuffer.wrap(chunk.toBytes()))));
    }
  }

  /** Returns once the batch is committed and on two nodes. {@code batchId} may be null. */
  public LoadResult commitBatch(@Nullable String batchId) {
    flushInserts();
    BatchIdentity identity = batchId == null ? null : createIdentity(batchId);
    return new BatchCommitter(context, getContents(), identity).commitBatch();
  }

  /** Fails as {@link #commitBatch} would on a key violation, and stores nothing. */
  public void checkKeys() {
    flushInserts();
    new BatchCommitter(context, getContents(), null).checkKeys();
  }

  /** Returns the number of rows added so far. */
  public long getRowCount() {
    return getContents().getRowCount()
        + (pendingInserts == null ? 0 : pendingInserts.rows().getRowCount());
  }

  public boolean isEmpty() {
    return deletions.isEmpty() && chunks.isEmpty() && pendingInserts == null;
  }

  @Override
  public void close() {
    spool.close();
  }

  /** Uses the digest of release 0.1.0 if that release committed these rows under the id. */
  private BatchIdentity createIdentity(String batchId) {
    String untrimmedDigest = digest.formatUntrimmedDigest();
    boolean isStoredUntrimmed =
        !untrimmedDigest.equals(digest.formatDigest())
            && context
                .metadata()
                .findBatch(batchId)
                .filter(batch -> batch.contentDigest().equals(untrimmedDigest))
                .isPresent();
    return new BatchIdentity(batchId, isStoredUntrimmed ? untrimmedDigest : digest.formatDigest());
  }

  BatchContents getContents() {
    return new BatchContents(deletions, chunks, readVersions);
  }

  private void flushInserts() {
    if (pendingInserts != null) {
      chunks.add(
          new SpooledChunk(
              new RowChunk(
                  pendingInserts.table(),
                  pendingInserts.onConflict(),
                  pendingInserts.rows().build(),
                  pendingInserts.lineNumbers().build().toArray()),
              spool));
      pendingInserts = null;
    }
  }

  private Optional<SpooledChunk> spoolChunk(RowChunk chunk) {
    chunk.checkNotNullConstraints();
    digest.addRows(chunk);
    return chunk.rows().rowCount() == 0
        ? Optional.empty()
        : Optional.of(new SpooledChunk(chunk, spool));
  }
}
