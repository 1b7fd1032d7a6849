package dev.cohash.bench.peak;

import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;

/** Generates the history and the live batches again, into DuckDB. */
final class DuckDbReference implements Reference {
  /** Bounds the size of the temporary CSV files. */
  private static final long MAX_BATCH_LINE_COUNT = 20_000_000;

  /** Each query uses all cores, so this only fills the gaps; more would multiply the memory. */
  private static final int CONCURRENCY = 4;

  private final ReferenceDatabase database;
  private final RetailSpec spec;
  private final long liveBatchLineCount;
  private final long historyVersion;
  private int historyBatchIndex;
  private int liveBatchCount;

  /**
   * @param historyVersion the load version that has the whole history and no live batch
   */
  DuckDbReference(
      Path scratchDirectory,
      RetailGenerator generator,
      long liveBatchLineCount,
      long historyVersion)
      throws IOException, SQLException {
    this.database = new ReferenceDatabase(scratchDirectory, generator);
    this.spec = generator.getSpec();
    this.liveBatchLineCount = liveBatchLineCount;
    this.historyVersion = historyVersion;
  }

  DuckDbReference(Path scratchDirectory, RecordedRun run) throws IOException, SQLException {
    this(
        scratchDirectory,
        new RetailGenerator(run.spec()),
        run.liveBatchLineCount(),
        run.historyVersion());
  }

  @Override
  public void advanceToVersion(long loadVersion) throws IOException, SQLException {
    int historyBatchCount = Math.toIntExact(Math.ceilDiv(spec.lineCount(), MAX_BATCH_LINE_COUNT));
    while (historyBatchIndex < historyBatchCount) {
      database.loadBatch(spec.getHistoryBatch(historyBatchIndex++, historyBatchCount));
    }
    while (historyVersion + liveBatchCount < loadVersion) {
      database.loadBatch(spec.getLiveBatch(liveBatchCount++, liveBatchLineCount));
    }
  }

  @Override
  public ResultTable runQuery(String sql) throws SQLException {
    return database.runQuery(sql);
  }

  @Override
  public int getConcurrency() {
    return CONCURRENCY;
  }

  @Override
  public void close() throws IOException, SQLException {
    database.close();
  }
}
