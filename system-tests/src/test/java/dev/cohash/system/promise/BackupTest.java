package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.cli.Main;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/backup.md. */
class BackupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PARTITION_COUNT = 8;
  private static final int BATCH_ROW_COUNT = 300;
  private static final String TOTAL_QUERY = "SELECT count(*), sum(amount * factor) FROM totals";
  private static final Pattern SUMMARY =
      Pattern.compile("version (\\d+) as (.+): (\\d+) bytes, of which (\\d+) are new");

  private record Backup(long loadVersion, String indexFile, long byteCount, long newByteCount) {}

  @TempDir Path directory;

  @Test
  void backsUpUnderLoadsAndFailuresAndRestoresOntoAnotherNodeCount() throws Exception {
    Backup backup;
    Map<String, String> expected;
    try (TestCluster cluster = TestCluster.start(directory.resolve("source"), 2, PARTITION_COUNT);
        Connection connection = cluster.openConnection();
        Connection loader = cluster.openConnection();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      createTables(connection);
      loadFirstBatch(connection);
      cluster.awaitReplication();
      Backup full = writeBackup(cluster);
      assertThat(full.newByteCount()).isEqualTo(full.byteCount());
      assertThat(writeBackup(cluster).newByteCount()).isZero();
      execute(connection, "DELETE FROM orders WHERE order_id = 5");
      assertThat(writeBackup(cluster).newByteCount())
          .isPositive()
          .isLessThan(full.byteCount() / 10);

      AtomicBoolean isLoading = new AtomicBoolean(true);
      AtomicInteger batchCount = new AtomicInteger();
      Future<?> loads =
          executor.submit(
              () -> {
                while (isLoading.get() && batchCount.get() < 40) {
                  int firstId = 100_000 + BATCH_ROW_COUNT * batchCount.get();
                  loadOrders(
                      loader, "batch-" + batchCount.getAndIncrement(), firstId, BATCH_ROW_COUNT);
                }
                return null;
              });
      await().atMost(TIMEOUT).until(() -> batchCount.get() > 2);
      backup = writeBackup(cluster);
      isLoading.set(false);
      loads.get();
      execute(connection, "SET cohash.load_version = " + backup.loadVersion());
      expected = queryRows(connection, TOTAL_QUERY).getFirst();

      cluster.awaitReplication();
      execute(loader, "DELETE FROM orders WHERE order_id < 1000");
      cluster.awaitReplication();
      cluster.stopNode(0);
      assertThat(writeBackup(cluster).loadVersion()).isGreaterThan(backup.loadVersion());
      assertSqlState(
          "55000", () -> execute(loader, "RESTORE FROM '%s'".formatted(getBackupDirectory())));
      assertSqlState("22023", () -> execute(loader, "BACKUP TO 'relative'"));
    }

    try (TestCluster cluster = TestCluster.start(directory.resolve("target"), 3, PARTITION_COUNT);
        Connection connection = cluster.openConnection()) {
      Path data = getBackupDirectory().resolve("data");
      Files.move(data, directory.resolve("moved"));
      assertSqlState(
          "58030", () -> execute(connection, "RESTORE FROM '%s'".formatted(backup.indexFile())));
      Files.move(directory.resolve("moved"), data);
      cluster.stopNode(2);

      assertThat(runCommand("restore", "--url", cluster.getSqlUrl(), "--from", backup.indexFile()))
          .contains("restored load version " + backup.loadVersion());

      assertThat(queryRows(connection, TOTAL_QUERY).getFirst())
          .isEqualTo(expected)
          .containsEntry("_answer", "exact");
      assertThat(queryColumn(connection, "SELECT key FROM cohash.split_keys")).containsExactly("7");
      loadFirstBatch(connection);
      assertSqlState("23505", () -> loadOrders(connection, "other", 6, 1));
      loadOrders(connection, "new", 900_000, BATCH_ROW_COUNT);
      cluster.startNode(2);
      cluster.awaitReplication();
      cluster.stopNode(0);
      assertThat(queryRows(connection, TOTAL_QUERY).getFirst())
          .containsEntry("_answer", "exact")
          .containsEntry(
              "count", String.valueOf(Long.parseLong(expected.get("count")) + BATCH_ROW_COUNT));
      execute(connection, "DROP ROLE analyst");
    }
  }

  @Test
  void purgeLeavesADeletedCustomerOnNoDisk() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, PARTITION_COUNT);
        Connection connection = cluster.openConnection()) {
      createTables(connection);
      loadFirstBatch(connection);
      // The row of the split key is also in every partition, and in the coordinator's log.
      execute(connection, "DELETE FROM orders WHERE customer_id IN (7, 8)");
      execute(connection, "DELETE FROM customers WHERE customer_id IN (7, 8)");
      Map<String, String> expected = queryRows(connection, TOTAL_QUERY).getFirst();
      assertThat(findFiles(directory, "person 8;")).isNotEmpty();
      assertThat(findFiles(directory, "person 7;"))
          .anyMatch(file -> file.toString().contains("raft"));

      execute(connection, "PURGE DELETED ROWS");

      assertThat(findFiles(directory, "person 8;")).isEmpty();
      assertThat(findFiles(directory, "person 7;")).isEmpty();
      assertThat(findFiles(directory, "person 9;")).hasSize(2);
      assertThat(queryRows(connection, TOTAL_QUERY).getFirst()).isEqualTo(expected);
      cluster.stopNode(1);
      assertSqlState("55000", () -> execute(connection, "PURGE DELETED ROWS"))
          .hasMessageContaining("[1]");
    }
  }

  @Test
  void decommissionedNodeLeavesTheClusterWithoutRows() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 3, PARTITION_COUNT);
        Connection connection = cluster.openConnection()) {
      createTables(connection);
      loadFirstBatch(connection);
      Path nodeDirectory = directory.resolve("node-2");
      assertThat(findFiles(directory, "person ")).anyMatch(file -> file.startsWith(nodeDirectory));

      execute(connection, "DECOMMISSION NODE 2");
      await()
          .atMost(Duration.ofMinutes(3))
          .until(() -> queryRows(connection, "SELECT * FROM cohash.nodes").size() == 2);
      cluster.stopNode(2);
      cluster.stopNode(1);
      cluster.stopNode(0);

      assertThat(findFiles(directory, "person ")).noneMatch(file -> file.startsWith(nodeDirectory));
    }
  }

  private static void createTables(Connection connection) throws SQLException {
    execute(
        connection,
        """
        CREATE TABLE segments (segment_id integer PRIMARY KEY, factor integer) DISTRIBUTED REPLICATED;
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, name text, segment_id integer)
          DISTRIBUTED BY (customer_id) WITH (split_threshold = 5000);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, amount integer)
          COLOCATE WITH customers (customer_id);
        CREATE VIEW totals AS
          SELECT amount, factor FROM orders JOIN customers USING (customer_id) JOIN segments USING (segment_id);
        CREATE ROLE analyst PASSWORD 'secret';
        INSERT INTO segments SELECT i, i + 1 FROM generate_series(0, 4) i
        """);
  }

  /** One batch makes one run, which no compaction rewrites between two backups. */
  private static void loadFirstBatch(Connection connection) throws SQLException {
    loadBatch(
        connection,
        "first",
        "INSERT INTO customers SELECT i, 'person ' || i || ';', i % 5 FROM generate_series(1, 1000) i; "
            + formatOrderInsert(1, 60_000));
  }

  private static void loadOrders(Connection connection, String batchId, int firstId, int count)
      throws SQLException {
    loadBatch(connection, batchId, formatOrderInsert(firstId, count));
  }

  private static void loadBatch(Connection connection, String batchId, String statements)
      throws SQLException {
    execute(
        connection,
        "BEGIN; SET LOCAL cohash.batch_id = '%s'; %s; COMMIT".formatted(batchId, statements));
  }

  /** A tenth of the orders are customer 7's. */
  private static String formatOrderInsert(int firstId, int count) {
    return "INSERT INTO orders SELECT i, CASE WHEN i %% 10 = 0 THEN 7 ELSE 1 + i %% 1000 END, i FROM generate_series(%d, %d) i"
        .formatted(firstId, firstId + count - 1);
  }

  @Test
  void restoreSucceedsAtOnceAfterADamagedFileIsRepaired() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory.resolve("source"), 2, PARTITION_COUNT);
        Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE TABLE sales AS SELECT generate_series(1, 1000) AS id");
      writeBackup(cluster);
    }
    Path file;
    try (Stream<Path> files = Files.list(getBackupDirectory().resolve("data"))) {
      file = files.max(Comparator.comparingLong(path -> path.toFile().length())).orElseThrow();
    }
    byte[] intactBytes = Files.readAllBytes(file);
    String restoreSql = "RESTORE FROM '%s'".formatted(getBackupDirectory());

    try (TestCluster cluster = TestCluster.start(directory.resolve("target"), 2, PARTITION_COUNT);
        Connection connection = cluster.openConnection()) {
      Files.write(file, new byte[intactBytes.length]);
      assertSqlState("58030", () -> execute(connection, restoreSql));
      Files.write(file, intactBytes);

      execute(connection, restoreSql);

      assertThat(queryColumn(connection, "SELECT count(*) FROM sales")).containsExactly("1000");
    }
  }

  private Backup writeBackup(TestCluster cluster) {
    Matcher summary =
        SUMMARY.matcher(
            runCommand(
                "backup", "--url", cluster.getSqlUrl(), "--to", getBackupDirectory().toString()));
    assertThat(summary.find()).isTrue();
    return new Backup(
        Long.parseLong(summary.group(1)),
        summary.group(2),
        Long.parseLong(summary.group(3)),
        Long.parseLong(summary.group(4)));
  }

  private static String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    assertThat(Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments))
        .as(output::toString)
        .isZero();
    return output.toString();
  }

  private Path getBackupDirectory() {
    return directory.resolve("backups");
  }

  /** Starts over if compaction deletes a file meanwhile. */
  static List<Path> findFiles(Path directory, String text) {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              List<Path> matches = new ArrayList<>();
              try (Stream<Path> paths = Files.walk(directory)) {
                for (Path file : paths.filter(Files::isRegularFile).toList()) {
                  if (Files.readString(file, ISO_8859_1).contains(text)) {
                    matches.add(file);
                  }
                }
              }
              return matches;
            },
            Objects::nonNull);
  }
}
