package dev.cohash.system.promise;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keys of a cluster in which a discard has returned some partitions to earlier content. */
class RevertedPartitionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SCHEMA =
      """
      CREATE TABLE products (product_id integer PRIMARY KEY) DISTRIBUTED REPLICATED;
      CREATE TABLE customers (customer_id bigint PRIMARY KEY)
        DISTRIBUTED BY (customer_id) WITH (split_threshold = 200);
      CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, revision integer)
        COLOCATE WITH customers (customer_id) ON DELETE CASCADE;
      CREATE TABLE lines (line_id text PRIMARY KEY, order_id bigint, product_id integer REFERENCES products)
        COLOCATE WITH orders (order_id) ON DELETE CASCADE;
      CREATE TABLE notes (order_id bigint, note text) COLOCATE WITH orders (order_id) ON DELETE CASCADE\
      """;

  @TempDir Path directory;

  @Test
  void keepsOneCopyOfEachMovedRowAndItsDescendants() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 8);
        Connection connection = cluster.openConnection()) {
      loadRows(connection, 70_000);
      copyNode(cluster);
      execute(connection, "UPDATE lines SET order_id = order_id + 1 WHERE order_id % 10 = 1");
      execute(
          connection,
          "UPDATE orders SET customer_id = nullif((customer_id + 13) % 1000, 0), revision = 2");
      restoreNode(cluster, connection);

      discardAndAccept(connection, listLostPartitions(connection));

      assertUniqueKeys(connection);
      // A row that moved into a reverted partition from another one is lost; all others remain.
      List<String> orderIds = queryColumn(connection, "SELECT order_id FROM orders");
      assertThat(orderIds).hasSizeGreaterThan(45_000);
      assertThat(queryColumn(connection, "SELECT order_id FROM notes").stream().sorted().toList())
          .isEqualTo(orderIds.stream().sorted().toList());
      // Only the rows that stayed within the reverted partitions have their earlier revision.
      assertThat(queryColumn(connection, "SELECT order_id FROM orders WHERE revision = 1"))
          .hasSizeBetween(1, 25_000);
      assertRowsDeletable(connection);
    }
  }

  @Test
  void mergesTheCopiesOfAKeyThatIsNoLongerSplit() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 8);
        Connection connection = cluster.openConnection()) {
      loadRows(connection, 1_000);
      execute(
          connection, "INSERT INTO orders SELECT i, i % 6, 1 FROM generate_series(1001, 13000) i");
      assertThat(queryColumn(connection, "SELECT key FROM cohash.split_keys")).hasSize(6);
      copyNode(cluster);
      execute(connection, "TRUNCATE customers, products CASCADE");
      execute(connection, "ALTER TABLE notes ADD COLUMN author text");
      execute(connection, "INSERT INTO customers SELECT generate_series(3, 999)");
      execute(connection, "INSERT INTO orders SELECT i, 9, 2 FROM generate_series(1, 3000) i");
      restoreNode(cluster, connection);

      // The other lost partitions cannot be searched during the first statements.
      for (String index : listLostPartitions(connection).split(", ", -1)) {
        assertThat(queryColumn(connection, "SELECT state FROM cohash.lost_partitions"))
            .doesNotContain("accepted");
        discardAndAccept(connection, index);
      }

      assertUniqueKeys(connection);
      assertThat(queryColumn(connection, "SELECT customer_id FROM customers"))
          .contains("0", "1", "2", "3", "4", "5");
      assertThat(queryColumn(connection, "SELECT order_id FROM orders WHERE order_id > 3000"))
          .hasSizeGreaterThan(4_000);
      assertThat(queryColumn(connection, "SELECT order_id FROM notes"))
          .isNotEmpty()
          .doesNotHaveDuplicates();
      assertThat(queryColumn(connection, "SELECT line_id FROM lines")).isNotEmpty();
      assertThat(
              queryColumn(
                  connection, "SELECT count(*) FROM lines JOIN products USING (product_id)"))
          .containsExactly("0");
      assertRowsDeletable(connection);
    }
  }

  @Test
  void discardsABatchOfOnlyReplicatedRows() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 2);
        Connection connection = cluster.openConnection()) {
      loadRows(connection, 1_000);
      copyNode(cluster);
      execute(connection, "INSERT INTO products VALUES (10)");
      restoreNode(cluster, connection);

      discardAndAccept(connection, "0, 1");

      cluster.awaitReplication();
      assertThat(queryColumn(connection, "SELECT line_id FROM lines")).hasSize(1_000);
      assertThat(queryColumn(connection, "SELECT product_id FROM products")).hasSize(10);
      execute(connection, "INSERT INTO products VALUES (10)");
      assertThat(queryColumn(connection, "SELECT state FROM cohash.lost_partitions"))
          .containsExactly("accepted", "accepted");
    }
  }

  private static void loadRows(Connection connection, int orderCount) throws SQLException {
    execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '60s'");
    execute(connection, SCHEMA);
    execute(
        connection,
        """
        INSERT INTO products SELECT generate_series(0, 9);
        INSERT INTO customers SELECT generate_series(0, 999);
        INSERT INTO orders SELECT i, i %% 1000, 1 FROM generate_series(1, %1$d) i;
        INSERT INTO lines SELECT 'line ' || i, i, i %% 10 FROM generate_series(1, %1$d) i;
        INSERT INTO notes SELECT i, 'note' FROM generate_series(1, %1$d) i\
        """
            .formatted(orderCount));
  }

  private static void assertUniqueKeys(Connection connection) throws SQLException {
    for (String source :
        List.of("customer_id FROM customers", "order_id FROM orders", "line_id FROM lines")) {
      assertThat(queryColumn(connection, "SELECT " + source)).doesNotHaveDuplicates();
    }
    assertThat(queryColumn(connection, "SELECT customer_id FROM orders GROUP BY customer_id"))
        .doesNotHaveDuplicates();
  }

  private static void assertRowsDeletable(Connection connection) throws SQLException {
    execute(connection, "DELETE FROM orders WHERE customer_id IS NULL");
    execute(connection, "DELETE FROM customers");
    for (String table : List.of("customers", "orders", "lines", "notes")) {
      assertThat(queryColumn(connection, "SELECT * FROM " + table)).isEmpty();
    }
  }

  private static void discardAndAccept(Connection connection, String partitionList)
      throws SQLException {
    // The statement is refused until the restarted nodes have their assignments.
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsMatching(
            failure -> failure instanceof SQLException e && "55000".equals(e.getSQLState()))
        .untilAsserted(() -> execute(connection, "DISCARD LOST PARTITIONS " + partitionList));
    execute(connection, "ACCEPT PARTITIONS " + partitionList);
  }

  private static String listLostPartitions(Connection connection) throws SQLException {
    return String.join(
        ", ",
        queryColumn(
            connection, "SELECT partition_index FROM cohash.partitions WHERE 0 = ANY (node_ids)"));
  }

  private void copyNode(TestCluster cluster) throws IOException {
    cluster.awaitReplication();
    cluster.stopNode(0);
    Path source = directory.resolve("node-0");
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("copy").resolve(source.relativize(path)));
      }
    }
    cluster.startNode(0);
    cluster.awaitReplication();
  }

  /** Destroys the disks of nodes 0 and 1, and gives node 0 the copy. */
  private void restoreNode(TestCluster cluster, Connection connection)
      throws IOException, SQLException {
    cluster.awaitReplication();
    List<Path> stagingDirectories = new ArrayList<>();
    for (String nodeId : queryColumn(connection, "SELECT node_id FROM cohash.nodes")) {
      stagingDirectories.add(directory.resolve("node-" + nodeId).resolve("staged"));
    }
    for (Path stagingDirectory : stagingDirectories) {
      await().atMost(TIMEOUT).until(() -> MoreFiles.listFiles(stagingDirectory).isEmpty());
    }
    List.of(0, 1).forEach(cluster::stopNode);
    MoreFiles.deleteRecursively(directory.resolve("node-0"));
    MoreFiles.deleteRecursively(directory.resolve("node-1"));
    Files.move(directory.resolve("copy"), directory.resolve("node-0"));
    List.of(0, 1).forEach(cluster::startNode);
  }
}
