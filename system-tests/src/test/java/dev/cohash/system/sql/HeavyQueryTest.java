package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ascii;
import dev.cohash.system.ProcessCluster;
import dev.cohash.system.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generated queries that need far more memory than the minimum heaps have get a result or a
 * refusal, and no process exits. The properties {@code cohash.heavy.firstSeed} and {@code
 * cohash.heavy.seedCount} select other queries.
 */
final class HeavyQueryTest {
  private static final int FIRST_SEED = Integer.getInteger("cohash.heavy.firstSeed", 80);
  private static final int SEED_COUNT = Integer.getInteger("cohash.heavy.seedCount", 36);
  private static final int CONCURRENT_QUERY_COUNT = 2;

  @Test
  void endsNoProcess(@TempDir Path directory) throws Exception {
    try (ProcessCluster cluster = startCluster(directory);
        Connection connection = cluster.openConnection(0);
        ExecutorService clients = Executors.newFixedThreadPool(CONCURRENT_QUERY_COUNT)) {
      Sql.execute(connection, "SET cohash.deadline = '2min'");
      for (String sql : HeavyQueryGenerator.SETUP_STATEMENTS) {
        Sql.execute(connection, sql);
      }
      List<Callable<String>> queries = new ArrayList<>();
      for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
        int querySeed = seed;
        queries.add(() -> runQuery(cluster, querySeed));
      }
      List<String> sqlStates = new ArrayList<>();
      for (Future<String> result : clients.invokeAll(queries)) {
        sqlStates.add(result.get());
      }

      assertThat(sqlStates).contains("54000");
      // The nodes may still be working off the requests of the last queries.
      await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptionsInstanceOf(SQLException.class)
          .untilAsserted(
              () ->
                  assertThat(Sql.queryRows(connection, "SELECT count(*) FROM lines").getFirst())
                      .containsEntry("count", String.valueOf(HeavyQueryGenerator.LINE_COUNT))
                      .containsEntry("_answer", "exact"));
      assertThat(cluster.processes().getProcesses())
          .allMatch(process -> process.findProcess().isPresent());
    }
  }

  /** Whether a full heap ends a process depends on timing, so this requires that it never fills. */
  @Test
  void chargesLargePlansBeforeTheHeapFills(@TempDir Path directory) throws Exception {
    try (ProcessCluster cluster = startCluster(directory);
        Connection connection = cluster.openConnection(0)) {
      Sql.execute(connection, "CREATE TABLE numbers AS SELECT generate_series(1, 100) AS id");
      Sql.execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '2min'");

      // The first plan exceeds the memory when it is encoded, and the second when it is folded.
      for (int constantCount : List.of(200, 1200)) {
        String sql =
            IntStream.range(0, constantCount)
                .mapToObj(index -> "id::text || '%d' = repeat('x', 1000000)".formatted(index))
                .collect(Collectors.joining(" OR ", "SELECT count(*) FROM numbers WHERE ", ""));

        Sql.assertSqlState("54000", () -> Sql.execute(connection, sql));
        assertThat(directory.resolve("logs/coordinator-0.log"))
            .content()
            .doesNotContain("Resource Exhausted", "HeapGuard");
      }
      assertThat(Sql.queryColumn(connection, "SELECT max(id) FROM numbers")).containsExactly("100");
    }
  }

  /** Nodes get 256 MiB, and the coordinator 1 GiB. */
  private static ProcessCluster startCluster(Path directory) throws IOException {
    return ProcessCluster.startWithSmallHeaps(directory, 16, 256);
  }

  private static String runQuery(ProcessCluster cluster, int seed)
      throws IOException, SQLException {
    HeavyQueryGenerator generator = new HeavyQueryGenerator(seed);
    String sql = generator.generateQuery();
    String description = "seed %d: %s".formatted(seed, Ascii.truncate(sql, 400, "..."));
    String sqlState = "00000";
    try (Connection connection = cluster.openConnection(0);
        Statement statement = connection.createStatement()) {
      statement.execute("SET cohash.deadline = '5s'");
      statement.execute("SET cohash.sample_percent = " + generator.generateSamplePercent());
      statement.setMaxRows(3);
      statement.execute(sql);
    } catch (SQLException error) {
      sqlState = error.getSQLState();
      description += "\n" + error.getMessage();
    }
    assertThat(cluster.processes().getProcesses())
        .as(description)
        .allMatch(process -> process.findProcess().isPresent());
    assertThat(sqlState).as(description).isIn("00000", "53000", "54000");
    return sqlState;
  }
}
