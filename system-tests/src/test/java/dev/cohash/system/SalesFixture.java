package dev.cohash.system;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table of 4,000 sales in 200 partitions, for tests of the user interfaces. */
public final class SalesFixture {
  public static final String REVENUE_QUERY =
      "SELECT region, sum(amount) AS revenue FROM sales GROUP BY region ORDER BY region";

  /** Runs until it is cancelled or reaches its deadline. */
  public static final String ENDLESS_QUERY =
      "SELECT count(*) FROM sales, generate_series(1, 20000) a, generate_series(1, 20000) b WHERE id + a < b * b";

  private SalesFixture() {}

  public static TestCluster startCluster(Path directory) throws IOException, SQLException {
    TestCluster cluster = TestCluster.start(directory, 2, 200);
    try (Connection connection = cluster.openConnection()) {
      Sql.execute(
          connection,
          "CREATE TABLE sales (id bigint PRIMARY KEY, region text, amount numeric(10,2)) DISTRIBUTED BY (id)");
      Sql.execute(connection, "BEGIN; SET LOCAL cohash.batch_id = 'first-sales'");
      Sql.copyIn(
          connection,
          "COPY sales FROM STDIN (FORMAT csv)",
          IntStream.rangeClosed(1, 4000)
              .mapToObj(id -> "%d,%s,%s\n".formatted(id, id % 2 == 0 ? "north" : "south", id / 2.0))
              .collect(Collectors.joining()));
      Sql.execute(connection, "COMMIT");
    }
    return cluster;
  }

  public static boolean hasRunningQuery(Connection connection) throws SQLException {
    return !Sql.queryRows(connection, "SELECT * FROM cohash.queries WHERE state = 'running'")
        .isEmpty();
  }
}
