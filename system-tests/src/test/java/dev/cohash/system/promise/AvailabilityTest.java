package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster.Signal;
import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P1, P2, P3 and P5 on 16 node processes and 4,000 partitions, against DuckDB. */
class AvailabilityTest {
  private static final RetailSpec DATA = new RetailSpec(11, 400_000, 0);
  private static final String SEGMENT_REVENUE =
      """
      SELECT segment, sum(amount) AS revenue
      FROM line_items JOIN orders USING (order_id) JOIN customers USING (customer_id) GROUP BY segment""";

  private static ProcessCluster cluster;
  private static ReferenceDatabase reference;
  private static Connection connection;
  private static List<String> nodeIds;

  private final SplittableRandom random = new SplittableRandom(5);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = ProcessCluster.start(directory.resolve("cluster"), new ClusterSpec(16, 4000, 1));
    nodeIds = cluster.processes().getProcessIds(Role.NODE);
    connection = cluster.openConnection(0);
    execute(connection, "SET cohash.deadline = '30s'"); // Benchmarks, not tests, check speed.
    RetailGenerator generator = new RetailGenerator(DATA);
    RetailLoader.loadHistory(connection, generator, 3);
    reference = new ReferenceDatabase(directory, generator);
    reference.loadBatch(DATA.getHistoryBatch(0, 1));
    cluster.awaitReplication();
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    cluster.close();
    reference.close();
  }

  @AfterEach
  void resumeNodes() throws IOException, SQLException {
    cluster.processes().signalProcesses(Signal.CONT, nodeIds);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(() -> LabeledAnswer.runQuery(connection, SEGMENT_REVENUE).exact());
  }

  @Test
  void answersEveryPricingQueryExactly() throws SQLException {
    for (PricingQuery query : PricingQuery.listQueries()) {
      assertThat(runCheckedQuery(query.createSql(DATA, random)).exact()).as(query.name()).isTrue();
    }
  }

  @Test
  void staysExactWithOneNodePaused() throws IOException, SQLException {
    cluster.processes().signalProcesses(Signal.STOP, nodeIds.subList(3, 4));

    assertThat(runCheckedQuery(SEGMENT_REVENUE).exact()).isTrue();
    assertThat(runCheckedQuery(SEGMENT_REVENUE).exact()).isTrue();
  }

  @Test
  void estimatesFromTheLastNode() throws IOException, SQLException {
    cluster.processes().signalProcesses(Signal.STOP, nodeIds.subList(1, 16));

    LabeledAnswer answer = runCheckedQuery(SEGMENT_REVENUE);

    assertThat(answer.exact()).isFalse();
    assertThat(answer.includedPartitionCount()).isEqualTo(500);
    assertThat(answer.totalPartitionCount()).isEqualTo(4000);
    LabeledAnswer unseen =
        LabeledAnswer.runQuery(
            connection, "SELECT count(*) FROM orders WHERE order_id % 1000 = 1000");
    assertThat(unseen.table().getValue(0, "count")).isNull();
    assertThat(unseen.table().getValue(0, "_status")).isEqualTo("possibly_missing");
    assertSqlState(
        "53000", () -> execute(connection, "SET cohash.answer_mode = exact; " + SEGMENT_REVENUE));
  }

  @Test
  void refusesWhenEveryNodeIsPaused() throws IOException {
    cluster.processes().signalProcesses(Signal.STOP, nodeIds);

    assertSqlState("53000", () -> execute(connection, SEGMENT_REVENUE))
        .hasMessageContaining("0 of 4000");
  }

  /** A node that resumes sends results for partitions that its hedges have also computed. */
  @Test
  void countsLateAndDuplicateResultsOnce() throws IOException, SQLException {

    for (int trial = 0; trial < 12; trial++) {
      List<String> pausedIds = List.of(nodeIds.get(trial));
      cluster.processes().signalProcesses(Signal.STOP, pausedIds);
      CompletableFuture<Void> resumed =
          CompletableFuture.runAsync(
              () -> cluster.resumeProcesses(pausedIds),
              CompletableFuture.delayedExecutor(trial * 40L, TimeUnit.MILLISECONDS));
      LabeledAnswer answer = runCheckedQuery(SEGMENT_REVENUE);
      resumed.join();
      assertThat(answer.exact()).as("trial %d", trial).isTrue();
    }
  }

  @Test
  void coversTheTruthUnderRandomNodeFailures() throws IOException, SQLException {
    int intervalCount = 0;
    int coveringCount = 0;
    for (int trial = 0; trial < 8; trial++) {
      List<String> shuffledIds = new ArrayList<>(nodeIds);
      Collections.shuffle(shuffledIds, random);
      cluster.processes().signalProcesses(Signal.STOP, shuffledIds.subList(0, 10 + trial % 5));
      for (PricingQuery query : PricingQuery.listQueries()) {
        String sql = query.createSql(DATA, random);
        AnswerCheck check =
            new AnswerCheck(LabeledAnswer.runQuery(connection, sql), reference.runQuery(sql));
        assertThat(check.getViolations()).as(sql).isEmpty();
        // Each answer counts once, so that those with thousands of groups do not dominate.
        intervalCount += check.getIntervalCount() == 0 ? 0 : 1000;
        coveringCount +=
            1000 * check.getCoveringIntervalCount() / Math.max(1, check.getIntervalCount());
      }
      resumeNodes();
    }
    assertThat((double) coveringCount / intervalCount).isGreaterThanOrEqualTo(0.93);
  }

  private static LabeledAnswer runCheckedQuery(String sql) throws SQLException {
    LabeledAnswer answer = LabeledAnswer.runQuery(connection, sql);
    assertThat(new AnswerCheck(answer, reference.runQuery(sql)).getViolations()).as(sql).isEmpty();
    return answer;
  }
}
