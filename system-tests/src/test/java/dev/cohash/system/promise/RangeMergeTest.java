package dev.cohash.system.promise;

import static dev.cohash.system.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster.Signal;
import dev.cohash.system.ProcessCluster;
import dev.cohash.system.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P1 for a grouping that is merged by hash ranges, on 4 node processes. */
class RangeMergeTest {
  private static final int GROUP_COUNT = 500_000;

  /** Every group has two events, so a range that counts a result twice, or not at all, shows. */
  private static final String QUERY =
      """
      SELECT count(*), min(n), max(n), sum(length(name))
      FROM (SELECT group_id, count(*) AS n FROM events GROUP BY 1) g JOIN names USING (group_id)""";

  private static final List<String> OWNER_IDS = List.of("node-0");
  private static final List<String> OTHER_IDS = List.of("node-1", "node-2", "node-3");

  private static ProcessCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = ProcessCluster.start(directory, new ClusterSpec(4, 8, 1));
    connection = cluster.openConnection(0);
    execute(
        connection,
        "CREATE TABLE events (event_id bigint, group_id integer) DISTRIBUTED BY (event_id)");
    execute(
        connection,
        "CREATE TABLE names (group_id integer PRIMARY KEY, name text) DISTRIBUTED REPLICATED");
    Sql.copyIn(
        connection, "COPY events FROM STDIN", formatRows(2 * GROUP_COUNT, id -> id % GROUP_COUNT));
    // Large enough to reach three of the nodes through a relay.
    Sql.copyIn(
        connection,
        "COPY names FROM STDIN",
        formatRows(GROUP_COUNT, id -> "%010d".formatted(id).repeat(10)));
    cluster.awaitReplication();
    execute(connection, "SET cohash.deadline = '60s'");
  }

  private static String formatRows(int rowCount, IntFunction<Object> values) {
    return IntStream.range(0, rowCount)
        .mapToObj(id -> id + "\t" + values.apply(id) + "\n")
        .collect(Collectors.joining());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void survivesAPausedOwner() throws Exception {
    Future<LabeledAnswer> answer = startQueryOnOwner();
    cluster.processes().signalProcesses(Signal.STOP, OWNER_IDS);
    cluster.resumeProcesses(OTHER_IDS);
    assertEveryEventOnce(answer.get());
    cluster.resumeProcesses(OWNER_IDS);
  }

  @Test
  void survivesAKilledOwner() throws Exception {
    Future<LabeledAnswer> answer = startQueryOnOwner();
    cluster.processes().killProcesses(OWNER_IDS);
    cluster.resumeProcesses(OTHER_IDS);
    assertEveryEventOnce(answer.get());
    cluster.restartProcesses(OWNER_IDS.getFirst());
  }

  @Test
  void loadsReplicatedTablesWhileTheirRelayIsPaused() throws IOException, SQLException {
    execute(
        connection,
        "CREATE TABLE notes (note_id integer PRIMARY KEY, note text) DISTRIBUTED REPLICATED");
    execute(connection, "BEGIN");
    Sql.copyIn(
        connection,
        "COPY notes FROM STDIN",
        formatRows(GROUP_COUNT, id -> "%010d".formatted(id).repeat(10)));
    cluster.processes().signalProcesses(Signal.STOP, OWNER_IDS);
    execute(connection, "COMMIT");
    assertThat(
            Sql.queryRows(
                    connection, "SELECT count(*) FROM events JOIN notes ON note_id = group_id")
                .getFirst())
        .containsEntry("count", String.valueOf(2 * GROUP_COUNT))
        .containsEntry("_answer", "exact");
    cluster.resumeProcesses(OWNER_IDS);
    cluster.awaitReplication();
  }

  /** Leaves the query waiting for the other nodes, after the owner has reported its results. */
  private static Future<LabeledAnswer> startQueryOnOwner() throws Exception {
    cluster.awaitReplication();
    assertThat(ResultTable.runQuery(connection, "EXPLAIN ANALYZE " + QUERY).rows().toString())
        .containsPattern("ranges=[2-9]");
    cluster.processes().signalProcesses(Signal.STOP, OTHER_IDS);
    FutureTask<LabeledAnswer> answer =
        new FutureTask<>(() -> LabeledAnswer.runQuery(connection, QUERY));
    Thread.startVirtualThread(answer);
    Thread.sleep(Duration.ofSeconds(2));
    return answer;
  }

  private static void assertEveryEventOnce(LabeledAnswer answer) {
    assertThat(answer.exact()).isTrue();
    assertThat(answer.table().rows().getFirst())
        .startsWith(String.valueOf(GROUP_COUNT), "2", "2", String.valueOf(100 * GROUP_COUNT));
  }
}
