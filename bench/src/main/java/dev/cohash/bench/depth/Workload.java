package dev.cohash.bench.depth;

import dev.cohash.bench.check.DuckDatabase;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongFunction;

/** A data set and its queries, for Cohash and for DuckDB. */
interface Workload {
  /** One execution of a query: statements with the same result on each system. */
  record Statements(String sql, String referenceSql) {}

  /** {@code statements} draws the literals from a seed. */
  record Query(String name, LongFunction<Statements> statements) {}

  void loadCluster(Connection connection) throws SQLException, IOException;

  void loadReference(DuckDatabase reference) throws SQLException, IOException;

  List<Query> listQueries();
}
