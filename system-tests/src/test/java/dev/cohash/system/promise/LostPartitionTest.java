package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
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
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedure of docs/operations.md for partitions of which every copy is destroyed. */
class LostPartitionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TOTAL_QUERY =
      "SELECT count(*), sum(amount * factor) FROM customers JOIN orders USING (customer_id)";

  @TempDir Path directory;

  @Test
  void reloadsThePartitionsOfADestroyedPair() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 8);
        Connection connection = cluster.openConnection()) {
      createTables(connection, "200");
      loadRows(connection, 3_000);
      assertThat(queryColumn(connection, "SELECT key FROM cohash.split_keys")).containsExactly("7");
      Map<String, String> expected = queryRows(connection, TOTAL_QUERY).getFirst();
      assertSqlState("55000", () -> execute(connection, "DISCARD LOST PARTITIONS 0"));
      assertSqlState("42704", () -> execute(connection, "DISCARD LOST PARTITIONS 8"));
      assertSqlState("55000", () -> execute(connection, "ACCEPT PARTITIONS 0"));

      cluster.stopNode(0);
      cluster.stopNode(1);
      String lostList = listPartitions(connection, "unavailable");
      String discard = "DISCARD LOST PARTITIONS " + lostList;
      execute(connection, "DECOMMISSION NODE 0");
      assertSqlState("55000", () -> execute(connection, discard)).hasMessageContaining("node 1");
      execute(connection, "DECOMMISSION NODE 1");
      execute(connection, "BEGIN");
      assertSqlState("25001", () -> execute(connection, discard));
      execute(connection, "ROLLBACK");
      long rowCount = countRows(connection);
      execute(connection, discard);

      assertThat(listPartitions(connection, "incomplete")).isEqualTo(lostList);
      assertThat(
              queryColumn(
                  connection,
                  "SELECT sum(row_count) FROM cohash.lost_partitions WHERE state = 'incomplete'"))
          .containsExactly(String.valueOf(rowCount - countRows(connection)));
      assertNoExactAnswer(connection);
      loadRows(connection, 3_000);
      assertNoExactAnswer(connection);

      execute(connection, "ACCEPT PARTITIONS " + lostList);
      assertThat(listPartitions(connection, "accepted")).isEqualTo(lostList);
      cluster.awaitReplication();
      cluster.stopNode(2);
      assertTotal(connection, expected);
    }
  }

  @Test
  void keepsTheRowsOfAnOutdatedReplicaThatIsNotAssigned() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 8);
        Connection connection = cluster.openConnection()) {
      createTables(connection, "200");
      loadRows(connection, 1_000);
      cluster.awaitReplication();
      cluster.stopNode(0);
      copyDirectory(directory.resolve("node-0/data"), directory.resolve("former"));
      cluster.startNode(0);
      cluster.awaitReplication();
      loadRows(connection, 2_000);
      await().atMost(TIMEOUT).until(() -> countStagedFiles(0) + countStagedFiles(1) == 0);
      List.of(0, 1, 2).forEach(cluster::stopNode);
      for (String name : List.of("node-0", "node-1", "node-2/data")) {
        MoreFiles.deleteRecursively(directory.resolve(name));
      }
      // Node 2 now has the replicas of another pair, as if they had moved away during an outage.
      Files.move(directory.resolve("former"), directory.resolve("node-2/data"));
      List.of(0, 1, 2).forEach(cluster::startNode);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> !queryColumn(connection, "SELECT reachable FROM cohash.nodes").contains("f"));

      execute(connection, "DISCARD LOST PARTITIONS " + listPartitions(connection, "unavailable"));

      cluster.awaitReplication();

      assertThat(queryColumn(connection, "SELECT count(*) FROM orders WHERE order_id <= 1000"))
          .containsExactly("1000");
    }
  }

  @Test
  void keepsTheRowsOfOutdatedBackupsOfBothReplicas() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 2);
        Connection connection = cluster.openConnection()) {
      createTables(connection, "200");
      loadRows(connection, 1_000);
      long backupRowCount = countRows(connection);
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        cluster.stopNode(nodeId);
        copyDirectory(directory.resolve("node-" + nodeId), directory.resolve("backup-" + nodeId));
        cluster.startNode(nodeId);
        cluster.awaitReplication();
      }
      loadRows(connection, 2_000);
      Map<String, String> expected = queryRows(connection, TOTAL_QUERY).getFirst();
      await().atMost(TIMEOUT).until(() -> countStagedFiles(0) + countStagedFiles(1) == 0);
      List.of(0, 1).forEach(cluster::stopNode);
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        MoreFiles.deleteRecursively(directory.resolve("node-" + nodeId));
        Files.move(directory.resolve("backup-" + nodeId), directory.resolve("node-" + nodeId));
        cluster.startNode(nodeId);
      }
      await()
          .atMost(TIMEOUT)
          .until(
              () -> !queryColumn(connection, "SELECT reachable FROM cohash.nodes").contains("f"));

      execute(connection, "DISCARD LOST PARTITIONS 0, 1");
      cluster.awaitReplication();
      assertThat(countRows(connection)).isEqualTo(backupRowCount);
      assertThat(queryRows(connection, TOTAL_QUERY).getFirst()).containsEntry("count", "1000");
      loadRows(connection, 2_000);
      execute(connection, "ACCEPT PARTITIONS 0, 1");
      assertTotal(connection, expected);
    }
  }

  /** The only copies of a batch are on two substitutes, which lose their disks. */
  @Test
  void keepsEarlierBatchesWhenEveryCopyOfALaterOneIsDestroyed() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 8);
        Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE TABLE events (id bigint) DISTRIBUTED BY (id)");
      execute(connection, "INSERT INTO events SELECT generate_series(1, 1000)");
      cluster.awaitReplication();
      List.of(0, 1).forEach(cluster::stopNode);
      String lostList = listPartitions(connection, "unavailable");
      String discard = "DISCARD LOST PARTITIONS " + lostList;
      execute(connection, "INSERT INTO events SELECT generate_series(1001, 2000)");
      cluster.stopNode(2);
      cluster.stopNode(3);
      List.of(0, 1).forEach(cluster::startNode);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  queryColumn(connection, "SELECT reachable FROM cohash.nodes")
                      .equals(List.of("t", "t", "f", "f")));
      assertSqlState("55000", () -> execute(connection, discard));

      for (int nodeId : List.of(2, 3)) {
        MoreFiles.deleteDirectoryContents(directory.resolve("node-" + nodeId).resolve("staged"));
        cluster.startNode(nodeId);
      }
      await()
          .atMost(TIMEOUT)
          .ignoreExceptionsInstanceOf(SQLException.class)
          .untilAsserted(() -> execute(connection, discard));
      execute(connection, "ACCEPT PARTITIONS " + lostList);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          queryRows(connection, "SELECT count(*) FROM events WHERE id <= 1000")
                              .getFirst())
                      .containsEntry("_answer", "exact")
                      .containsEntry("count", "1000"));
    }
  }

  private static void createTables(Connection connection, String splitThreshold)
      throws SQLException {
    execute(
        connection,
        """
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, factor integer)
          DISTRIBUTED BY (customer_id) WITH (split_threshold = %s);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, amount integer)
          COLOCATE WITH customers (customer_id)\
        """
            .formatted(splitThreshold));
  }

  /**
   * Adds those of the first {@code orderCount} orders that are absent. A third are customer 7's.
   */
  private static void loadRows(Connection connection, int orderCount) throws SQLException {
    execute(
        connection,
        """
        BEGIN;
        INSERT INTO customers SELECT i, i %% 5 FROM generate_series(1, 100) i ON CONFLICT DO NOTHING;
        INSERT INTO orders SELECT i, CASE WHEN i %% 3 = 0 THEN 7 ELSE 1 + i %% 100 END, i
          FROM generate_series(1, %d) i ON CONFLICT DO NOTHING;
        COMMIT\
        """
            .formatted(orderCount));
  }

  private static void assertTotal(Connection connection, Map<String, String> expected)
      throws SQLException {
    assertThat(queryRows(connection, TOTAL_QUERY).getFirst())
        .containsEntry("_answer", "exact")
        .containsEntry("count", expected.get("count"))
        .containsEntry("sum", expected.get("sum"));
  }

  private static void assertNoExactAnswer(Connection connection) throws SQLException {
    assertThat(queryRows(connection, TOTAL_QUERY).getFirst())
        .containsEntry("_answer", "approximate")
        .containsEntry("_groups_possibly_missing", "t");
    execute(connection, "SET cohash.answer_mode = exact");
    assertSqlState("53000", () -> execute(connection, TOTAL_QUERY))
        .hasMessageContaining("lost rows");
    execute(connection, "RESET cohash.answer_mode");
  }

  private static String listPartitions(Connection connection, String state) throws SQLException {
    return String.join(
        ", ",
        queryColumn(
            connection,
            "SELECT partition_index FROM cohash.lost_partitions WHERE state = '%s' ORDER BY 1"
                .formatted(state)));
  }

  private static long countRows(Connection connection) throws SQLException {
    return Long.parseLong(
        queryColumn(connection, "SELECT sum(row_count) FROM cohash.partitions").getFirst());
  }

  private long countStagedFiles(int nodeId) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("node-" + nodeId).resolve("staged"))) {
      return files.count();
    }
  }

  private static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }
}
