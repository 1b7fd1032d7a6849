package dev.cohash.bench.peak;

import dev.cohash.demo.client.ResultTable;
import java.io.IOException;
import java.sql.SQLException;

/** Supplies the true result of each query of a finished run. */
interface Reference extends AutoCloseable {
  /** Selects the load version that {@link #runQuery} reads. Versions must not decrease. */
  void advanceToVersion(long loadVersion) throws IOException, SQLException;

  /** Several threads may run queries at once. */
  ResultTable runQuery(String sql) throws SQLException;

  /** Returns how many queries should run at once. */
  int getConcurrency();

  @Override
  void close() throws IOException, SQLException;
}
