package dev.cohash.system.sql;

import static dev.cohash.system.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.system.NodeWrites;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * While slow statements hold large inputs, the live heap grows by hardly more than the memory pool
 * has charged. The coordinator and the node run in this process, and so share both.
 */
final class LiveHeapTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int STATEMENT_COUNT = 6;

  /** One uncharged copy of the 20 MB of each statement is 120 MB. */
  private static final long MAX_UNCHARGED_BYTES = 48 << 20;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 2);
    try (Connection setup = cluster.openConnection()) {
      execute(setup, "CREATE TABLE lines (id int PRIMARY KEY) DISTRIBUTED BY (id)");
      execute(setup, "INSERT INTO lines SELECT i FROM generate_series(1, 50000) i");
      execute(
          setup,
          "CREATE TABLE documents AS SELECT id, repeat(md5(id::text), 64) AS body FROM lines WHERE id <= 10000");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void gatheredRowsStayChargedDuringTheFinalPlan() throws Exception {
    assertChargedWhileRunning(
        "SELECT %d, count(*) FROM (SELECT body FROM documents LIMIT 20000) d"
            + " JOIN generate_series(1, 100000) i ON d.body LIKE '%%x' || i || '%%'",
        "plan-");
  }

  @Test
  void broadcastsOfRunningWritesStayCharged() throws Exception {
    try (NodeWrites writes = new NodeWrites()) {
      writes.setForced(true);
      assertChargedWhileRunning(
          "CREATE TABLE matches_%d AS SELECT l.id, d.id AS document_id FROM lines l"
              + " JOIN documents d ON d.body LIKE '%%x' || l.id || '%%'",
          "query-");
    }
  }

  /**
   * Starts statements, for which {@code template} has a number. They are in their slow join once as
   * many threads with {@code threadPrefix} are.
   */
  private static void assertChargedWhileRunning(String template, String threadPrefix)
      throws Exception {
    await().atMost(TIMEOUT).until(() -> countJoiningThreads("") == 0);
    long initialBytes = measureUnchargedBytes();
    List<Statement> statements = new ArrayList<>();
    List<Future<Boolean>> executions = new ArrayList<>();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < STATEMENT_COUNT; index++) {
          Statement statement = cluster.openConnection().createStatement();
          statements.add(statement);
          statement.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '10min'");
          String sql = template.formatted(index);
          executions.add(clients.submit(() -> statement.execute(sql)));
        }
        await().atMost(TIMEOUT).until(() -> countJoiningThreads(threadPrefix) >= STATEMENT_COUNT);

        // Messages that are in transit are uncharged for a moment.
        await()
            .atMost(Duration.ofSeconds(30))
            .pollInterval(Duration.ofSeconds(1))
            .untilAsserted(
                () ->
                    assertThat(measureUnchargedBytes() - initialBytes)
                        .isLessThan(MAX_UNCHARGED_BYTES));
        assertThat(executions).noneMatch(Future::isDone);
      } finally {
        for (Statement statement : statements) {
          statement.cancel();
          statement.getConnection().abort(Runnable::run);
        }
      }
    }
  }

  private static long measureUnchargedBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    MemoryPool pool = MemoryPool.getProcessPool();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
        - (pool.getCapacityBytes() - pool.getAvailableBytes());
  }

  private static long countJoiningThreads(String threadPrefix) {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getName().startsWith(threadPrefix))
        .filter(
            thread ->
                Arrays.stream(thread.getValue())
                    .anyMatch(frame -> frame.getClassName().startsWith("dev.cohash.engine.join.")))
        .count();
  }
}
