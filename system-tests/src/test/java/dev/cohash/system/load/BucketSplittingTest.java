package dev.cohash.system.load;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Heavy keys in partitions that are large enough for bucket order, with the default options. */
class BucketSplittingTest {
  private static final String COUNT_BUYERS =
      """
      SELECT count(*) || ' ' || max(order_count) || ' ' || sum(order_count)
      FROM (SELECT count(*) AS order_count FROM customers JOIN orders USING (customer_id) GROUP BY customer_id) t\
      """;

  @Test
  void splitsAKeyThatOutgrowsABucket(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 2);
        Connection connection = cluster.openConnection()) {
      execute(
          connection,
          """
          SET cohash.answer_mode = exact; SET cohash.deadline = '5min';
          CREATE TABLE customers (customer_id int PRIMARY KEY) DISTRIBUTED BY (customer_id);
          CREATE TABLE orders (order_id int PRIMARY KEY, customer_id int) COLOCATE WITH customers (customer_id);
          """);
      execute(connection, "INSERT INTO customers SELECT i FROM generate_series(0, 999) i");
      String orders =
          IntStream.rangeClosed(1, 2_400_000)
              .mapToObj(id -> id + "\t" + id % 1000 + "\n")
              .collect(Collectors.joining());
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY orders FROM STDIN", new StringReader(orders));
      execute(connection, "INSERT INTO orders SELECT -i, 7 FROM generate_series(1, 30000) i");
      assertThat(queryColumn(connection, "SELECT count(*) FROM cohash.split_keys"))
          .containsExactly("0");

      execute(connection, "INSERT INTO orders SELECT -i, 7 FROM generate_series(30001, 35000) i");
      assertThat(queryColumn(connection, "SELECT count(*) FROM cohash.split_keys"))
          .containsExactly("1");
      assertThat(queryColumn(connection, COUNT_BUYERS)).containsExactly("1000 37400 2435000");

      // The same key is regular again, so its orders must be in one bucket to form one group.
      execute(connection, "DELETE FROM orders WHERE customer_id = 7");
      execute(connection, "DELETE FROM customers WHERE customer_id = 7");
      execute(connection, "INSERT INTO customers VALUES (7)");
      execute(connection, "INSERT INTO orders SELECT -i, 7 FROM generate_series(1, 3000) i");
      assertThat(queryColumn(connection, COUNT_BUYERS)).containsExactly("1000 3000 2400600");
    }
  }
}
