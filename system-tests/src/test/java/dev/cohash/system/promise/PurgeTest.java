package dev.cohash.system.promise;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static dev.cohash.system.promise.BackupTest.findFiles;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a purge removes besides deleted rows: dropped columns, statistics and key ranges. */
class PurgeTest {
  private static final long SECRET_KEY = 731_954_862_017L;
  private static final long SECRET_AMOUNT = 918_273_645_501L;

  @TempDir Path directory;
  private TestCluster cluster;
  private Connection connection;

  @BeforeEach
  void startCluster() throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 8);
    connection = cluster.openConnection();
    execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '1min'");
  }

  @AfterEach
  void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void erasesDroppedColumnsAndKeepsTheOthers() throws Exception {
    execute(
        connection,
        """
        CREATE TABLE customers (note text, id bigint PRIMARY KEY, born date, salary bigint, score integer)
          DISTRIBUTED BY (id) WITH (split_threshold = 100);
        CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint) COLOCATE WITH customers (customer_id);
        CREATE TABLE stores (id integer PRIMARY KEY) DISTRIBUTED REPLICATED;
        INSERT INTO stores VALUES (1);
        INSERT INTO customers SELECT 'secret ' || i, i, date '1990-01-01' - i, %d, i FROM generate_series(1, 100) i;
        INSERT INTO orders SELECT i, CASE WHEN i <= 100 THEN i ELSE 7 END FROM generate_series(1, 3000) i"""
            .formatted(SECRET_AMOUNT));
    execute(
        connection, "ALTER TABLE stores ADD note text; INSERT INTO stores VALUES (2, 'secret 0')");
    assertThat(queryColumn(connection, "SELECT key FROM cohash.split_keys")).containsExactly("7");
    for (String column :
        List.of(
            "customers DROP note",
            "customers DROP born",
            "customers DROP salary",
            "stores DROP note")) {
      execute(connection, "ALTER TABLE " + column);
    }
    assertThat(findFiles(directory, "secret 7")).isNotEmpty();
    assertThat(findNumber(SECRET_AMOUNT)).isNotEmpty();

    execute(connection, "PURGE DELETED ROWS");

    assertThat(findFiles(directory, "secret ")).isEmpty();
    assertThat(findNumber(SECRET_AMOUNT)).isEmpty();
    execute(connection, "UPDATE customers SET score = score + 1 WHERE id IN (7, 8)");
    execute(
        connection,
        "INSERT INTO customers VALUES (9, 1), (101, 1) ON CONFLICT (id) DO UPDATE SET score = customers.score + 1");
    assertThat(
            queryColumn(
                connection, "SELECT sum(score) FROM customers c JOIN orders ON c.id = customer_id"))
        .containsExactly(String.valueOf(5050 + 3 + 2900 * 8));
    assertThat(queryColumn(connection, "SELECT * FROM stores ORDER BY 1"))
        .containsExactly("1", "2");
  }

  @Test
  void erasesRemovedValuesFromStatisticsWhileBatchesCommit() throws Exception {
    List<String> tableNames = List.of("deleted", "updated", "truncated", "dropped", "replicated");
    for (String name : tableNames) {
      String distribution = name.equals("replicated") ? "REPLICATED" : "BY (id)";
      execute(
          connection,
          "CREATE TABLE %s (id bigint PRIMARY KEY, amount bigint) DISTRIBUTED %s"
              .formatted(name, distribution));
      execute(
          connection,
          "INSERT INTO %s VALUES (%d, %d), (0, 5)"
              .formatted(name, name.equals("updated") ? 1 : SECRET_KEY, SECRET_AMOUNT));
    }
    execute(connection, "DELETE FROM deleted WHERE id > 0; DELETE FROM replicated WHERE id > 0");
    execute(connection, "UPDATE updated SET amount = 5; TRUNCATE truncated");
    execute(connection, "DROP TABLE dropped");
    assertThat(findNumber(SECRET_KEY)).isNotEmpty();
    AtomicBoolean isPurged = new AtomicBoolean();
    FutureTask<Integer> load = new FutureTask<>(() -> insertRowsUntil(isPurged));
    Thread.ofPlatform().start(load);

    try {
      execute(connection, "PURGE DELETED ROWS");
    } finally {
      isPurged.set(true);
    }

    long expectedSum = 5 + 7L * load.get();
    assertThat(findNumber(SECRET_KEY)).isEmpty();
    assertThat(findNumber(SECRET_AMOUNT)).isEmpty();
    execute(connection, "SET cohash.answer_mode = best_effort; SET cohash.sample_percent = 25");
    Map<String, String> row =
        queryRows(connection, "SELECT sum(amount), max(amount) FROM deleted").getFirst();
    assertThat(expectedSum)
        .isBetween(Long.parseLong(row.get("sum_low")), Long.parseLong(row.get("sum_high")));
    assertThat(row).containsEntry("max_high", "7");
  }

  private int insertRowsUntil(AtomicBoolean isPurged) throws SQLException {
    int rowCount = 0;
    try (Connection writer = cluster.openConnection()) {
      do {
        execute(
            writer,
            "INSERT INTO deleted SELECT %d + i, 7 FROM generate_series(1, 50) i"
                .formatted(rowCount));
        rowCount += 50;
      } while (!isPurged.get());
    }
    return rowCount;
  }

  /** Searches for an integer and for its double, in both byte orders. */
  private List<Path> findNumber(long number) {
    return Stream.of(number, Double.doubleToLongBits((double) number))
        .flatMap(bits -> Stream.of(bits, Long.reverseBytes(bits)))
        .flatMap(
            bits -> findFiles(directory, new String(Longs.toByteArray(bits), ISO_8859_1)).stream())
        .toList();
  }
}
