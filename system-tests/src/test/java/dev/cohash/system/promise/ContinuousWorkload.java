package dev.cohash.system.promise;

import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * One client that loads numbered batches and one that counts them, both moving to the next
 * coordinator after an error. Checks P4 on every exact answer.
 */
final class ContinuousWorkload implements AutoCloseable {
  private static final int BATCH_ROW_COUNT = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Connection failure, transaction rollback, insufficient resources, operator intervention. */
  private static final Set<String> RETRYABLE_CLASSES = Set.of("08", "40", "53", "57");

  private interface Step {
    void run(Connection connection) throws SQLException, IOException;
  }

  private final List<String> sqlUrls;
  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private final AtomicInteger exactCount = new AtomicInteger();
  private final AtomicInteger inexactCount = new AtomicInteger();
  private final List<FutureTask<Void>> clients;
  private final Semaphore loadPermit = new Semaphore(1);
  private volatile boolean isClosed;

  ContinuousWorkload(ProcessCluster cluster) throws IOException, SQLException {
    sqlUrls = cluster.processes().getSqlUrls();
    try (Connection connection = cluster.openConnection(0)) {
      execute(
          connection,
          """
          CREATE TABLE kinds (kind_id integer PRIMARY KEY) DISTRIBUTED REPLICATED;
          CREATE TABLE events (event_id bigint PRIMARY KEY, kind_id integer REFERENCES kinds (kind_id)) DISTRIBUTED BY (event_id)""");
    }
    clients = List.of(startClient(this::loadUnlessPaused), startClient(this::checkCounts));
  }

  /** Returns once further batches have been acknowledged and further exact answers checked. */
  void awaitProgress() throws ExecutionException {
    awaitCount(acknowledgedCount, acknowledgedCount.get() + 3);
    awaitCount(exactCount, exactCount.get() + 6);
  }

  /** Returns once no batch is in progress. */
  void pauseLoads() {
    loadPermit.acquireUninterruptibly();
  }

  void resumeLoads() {
    loadPermit.release();
  }

  /** Returns how many queries were approximate or refused. */
  int getInexactCount() {
    return inexactCount.get();
  }

  @Override
  public void close() throws ExecutionException {
    isClosed = true;
    for (FutureTask<Void> client : clients) {
      Uninterruptibles.getUninterruptibly(client);
    }
  }

  private void awaitCount(AtomicInteger counter, int expected) throws ExecutionException {
    for (long startNanos = System.nanoTime(); counter.get() < expected; ) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      if (clients.stream().anyMatch(FutureTask::isDone)) {
        close();
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  private FutureTask<Void> startClient(Step step) {
    FutureTask<Void> task = new FutureTask<>(() -> runClient(step));
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private Void runClient(Step step) throws SQLException, IOException {
    Properties properties = new Properties();
    properties.setProperty("socketTimeout", "45");
    properties.setProperty("options", "-c cohash.deadline=30s");
    for (int stepIndex = 0; !isClosed; stepIndex++) {
      try (Connection connection =
          SqlUrl.openConnection(sqlUrls.get(stepIndex % sqlUrls.size()), properties)) {
        step.run(connection);
      } catch (SQLException e) {
        if (!RETRYABLE_CLASSES.contains(e.getSQLState().substring(0, 2))) {
          throw e;
        }
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    return null;
  }

  private void loadUnlessPaused(Connection connection) throws SQLException, IOException {
    if (loadPermit.tryAcquire()) {
      try {
        loadBatch(connection);
      } finally {
        loadPermit.release();
      }
    }
  }

  /** Resends a batch under its id until it is acknowledged. */
  private void loadBatch(Connection connection) throws SQLException, IOException {
    int batchIndex = acknowledgedCount.get();
    execute(
        connection,
        "BEGIN; SET LOCAL cohash.batch_id = 'batch-%d'; INSERT INTO kinds VALUES (%1$d)"
            .formatted(batchIndex));
    copyEvents(connection, batchIndex, BATCH_ROW_COUNT);
    execute(connection, "COMMIT");
    acknowledgedCount.incrementAndGet();
  }

  static void copyEvents(Connection connection, int batchIndex, int rowCount)
      throws SQLException, IOException {
    copyIn(
        connection,
        "COPY events FROM STDIN",
        IntStream.range(0, rowCount)
            .mapToObj(row -> "%d\t%d\n".formatted(batchIndex * rowCount + row, batchIndex))
            .collect(joining()));
  }

  /** The outer join has a second fragment, which reads only the replicated table. */
  private void checkCounts(Connection connection) throws SQLException {
    checkCount(connection, "SELECT count(*) FROM events JOIN kinds USING (kind_id)");
    checkCount(connection, "SELECT count(event_id) FROM kinds LEFT JOIN events USING (kind_id)");
  }

  private void checkCount(Connection connection, String sql) throws SQLException {
    int acknowledgedBefore = acknowledgedCount.get();
    inexactCount.incrementAndGet();
    Map<String, String> row = queryRows(connection, sql).getFirst();
    if (row.get("_answer").equals("exact")) {
      int loadVersion = Integer.parseInt(row.get("_load_version"));
      assertThat(loadVersion).isBetween(acknowledgedBefore, acknowledgedCount.get() + 1);
      assertThat(row).containsEntry("count", String.valueOf(loadVersion * BATCH_ROW_COUNT));
      inexactCount.decrementAndGet();
      exactCount.incrementAndGet();
    }
  }
}
