package dev.cohash.system.promise;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P4 on real processes. Every batch adds the same number of rows, spread over all partitions. */
class DurabilityTest {
  private static final int PARTITION_COUNT = 64;
  private static final int BATCH_ROW_COUNT = 2000;
  private static final String COUNT_QUERY =
      "SELECT count(*) FROM events JOIN kinds USING (kind_id)";

  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private ProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = ProcessCluster.start(directory, new ClusterSpec(4, PARTITION_COUNT, 3));
    try (Connection connection = openConnection(0)) {
      execute(
          connection,
          """
          CREATE TABLE kinds (kind_id integer PRIMARY KEY) DISTRIBUTED REPLICATED;
          CREATE TABLE events (event_id bigint PRIMARY KEY, kind_id integer REFERENCES kinds (kind_id)) DISTRIBUTED BY (event_id)""");
    }
    loadBatch(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void losesNothingWhenEverythingIsKilledAfterAnAcknowledgement() throws IOException, SQLException {
    for (int trial = 0; trial < 2; trial++) {
      List<String> allIds = cluster.getAllIds();
      loadBatch(trial);
      cluster.processes().killProcesses(allIds);
      LocalCluster.startCluster(cluster.processes().getDirectory(), cluster.processes().getSpec());

      assertExactCount();
    }
  }

  /** The batch's second copy must be on a substitute, since its only replica is then wiped. */
  @Test
  void keepsTwoCopiesOfABatchLoadedWithANodeDown() throws IOException, SQLException {
    List<String> replicaIds = findReplicaIds();
    cluster.killProcesses(replicaIds.getFirst());
    loadBatch(1);
    assertExactCount();

    cluster.wipeProcess(replicaIds.getLast());
    cluster.restartProcesses(replicaIds.getFirst(), replicaIds.getLast());
    cluster.awaitReplication();

    assertExactCount();
  }

  @Test
  void showsEachQueryOneLoadVersion() throws Exception {
    FutureTask<Void> loads =
        new FutureTask<>(
            () -> {
              for (int batchIndex = 0; batchIndex < 25; batchIndex++) {
                loadBatch(batchIndex % 3);
              }
              return null;
            });
    Thread.ofPlatform().start(loads);
    try (Connection first = openConnection(1);
        Connection second = openConnection(2)) {
      for (int queryIndex = 0; !loads.isDone(); queryIndex++) {
        int acknowledgedBefore = acknowledgedCount.get();
        Map<String, String> row =
            queryRows(queryIndex % 2 == 0 ? first : second, COUNT_QUERY).getFirst();
        int loadVersion = Integer.parseInt(row.get("_load_version"));
        assertThat(loadVersion).isGreaterThanOrEqualTo(acknowledgedBefore);
        assertThat(row)
            .containsEntry("_answer", "exact")
            .containsEntry("count", String.valueOf(loadVersion * BATCH_ROW_COUNT));
      }
    }
    loads.get();
  }

  @Test
  void neverCountsAWipedNodeAsEmpty() throws IOException, SQLException {
    List<String> replicaIds = findReplicaIds();
    cluster.killProcesses(replicaIds.getFirst());
    cluster.wipeProcess(replicaIds.getLast());
    cluster.restartProcesses(replicaIds.getLast());

    try (Connection connection = openConnection(0)) {
      Map<String, String> row = queryRows(connection, COUNT_QUERY).getFirst();
      assertThat(row).containsEntry("_answer", "approximate");
      assertThat(Integer.parseInt(row.get("_partitions_included"))).isLessThan(PARTITION_COUNT);
      assertThat(BATCH_ROW_COUNT)
          .isBetween(
              Integer.parseInt(row.get("count_low")), Integer.parseInt(row.get("count_high")));
    }

    cluster.restartProcesses(replicaIds.getFirst());
    cluster.awaitReplication();
    cluster.killProcesses(replicaIds.getFirst());
    assertExactCount();
  }

  private Connection openConnection(int coordinatorIndex) throws IOException, SQLException {
    Connection connection = cluster.openConnection(coordinatorIndex);
    execute(connection, "SET cohash.deadline = '30s'");
    return connection;
  }

  /** Returns the two nodes that hold partition 0. */
  private List<String> findReplicaIds() throws IOException, SQLException {
    try (Connection connection = openConnection(0)) {
      return queryRows(
              connection,
              "SELECT node_ids[1] AS a, node_ids[2] AS b FROM cohash.partitions WHERE partition_index = 0")
          .getFirst()
          .values()
          .stream()
          .map(nodeId -> Role.NODE.formatId(Integer.parseInt(nodeId)))
          .toList();
    }
  }

  private void loadBatch(int coordinatorIndex) throws IOException, SQLException {
    int batchIndex = acknowledgedCount.get();
    try (Connection connection = openConnection(coordinatorIndex)) {
      execute(connection, "BEGIN; INSERT INTO kinds VALUES (%d)".formatted(batchIndex));
      ContinuousWorkload.copyEvents(connection, batchIndex, BATCH_ROW_COUNT);
      execute(connection, "COMMIT");
      acknowledgedCount.incrementAndGet();
    }
  }

  private void assertExactCount() throws IOException, SQLException {
    try (Connection connection = openConnection(2)) {
      assertThat(queryRows(connection, COUNT_QUERY).getFirst())
          .containsEntry("_answer", "exact")
          .containsEntry("count", String.valueOf(acknowledgedCount.get() * BATCH_ROW_COUNT));
    }
  }
}
