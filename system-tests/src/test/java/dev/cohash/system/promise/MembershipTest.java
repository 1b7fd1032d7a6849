package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P4 on real processes, under loads and queries, while coordinators and nodes come and go. */
class MembershipTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  /** Each coordinator is wiped in turn, so one of them is the leader at the time. */
  @Test
  void survivesTheLossOfEachCoordinatorAndItsDisk() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(directory, new ClusterSpec(2, 16, 3));
        ContinuousWorkload workload = new ContinuousWorkload(cluster)) {
      for (String processId : List.of("coordinator-0", "coordinator-1", "coordinator-2")) {
        workload.awaitProgress();
        cluster.wipeProcess(processId);
        workload.awaitProgress();
        assertMultiHostUrlConnects(cluster);
        cluster.restartProcesses(processId);
      }
      workload.awaitProgress();
    }
  }

  @Test
  void answersWithoutAQuorumButNeverExactly() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(directory, new ClusterSpec(2, 16, 3));
        Connection connection = cluster.openConnection(0)) {
      execute(connection, "CREATE TABLE t (id integer PRIMARY KEY) DISTRIBUTED BY (id)");
      execute(connection, "INSERT INTO t VALUES (1), (2)");
      execute(connection, "SET cohash.deadline = '9s'");
      List<String> others = List.of("coordinator-1", "coordinator-2");
      cluster.processes().signalProcesses(LocalCluster.Signal.STOP, others);
      assertThat(queryRows(connection, "SELECT count(*) FROM t").getFirst())
          .containsEntry("_answer", "approximate")
          .containsEntry("_load_version", "1");
      execute(connection, "SET cohash.deadline = '1s'; SET cohash.load_version = 2");
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> queryRows(connection, "SELECT count(*) FROM t"))
          .returns("57P03", SQLException::getSQLState);
      execute(connection, "SET cohash.deadline = '9s'; RESET cohash.load_version");

      cluster.resumeProcesses(others);
      execute(connection, "INSERT INTO t VALUES (3)");
      assertThat(queryRows(connection, "SELECT count(*) FROM t").getFirst())
          .containsEntry("_answer", "exact")
          .containsEntry("count", "3");
    }
  }

  @Test
  void replacesEveryNodeOnlineWithoutAnInexactAnswer() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(directory, new ClusterSpec(2, 64, 1))) {
      ContinuousWorkload workload = new ContinuousWorkload(cluster);
      try (workload;
          Connection connection = cluster.openConnection(0)) {
        workload.awaitProgress();
        assertSqlState("55000", () -> execute(connection, "DECOMMISSION NODE 0"));
        assertThat(cluster.processes().addNodes(2)).containsExactly("node-2", "node-3");
        cluster.processes().removeNode("node-0", TIMEOUT);
        cluster.processes().removeNode("node-1", TIMEOUT);
        workload.awaitProgress();
      }
      assertThat(workload.getInexactCount()).isZero();

      cluster.processes().stopCluster();
      ClusterStatus status =
          LocalCluster.startCluster(directory, cluster.processes().getSpec())
              .awaitReplication(TIMEOUT);
      assertThat(status.nodes()).containsOnlyKeys(2, 3);
    }
  }

  @Test
  void threeReplicasSurviveTwoLostDisks() throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(directory, new ClusterSpec(3, 16, 1, 3, false));
        ContinuousWorkload workload = new ContinuousWorkload(cluster)) {
      workload.awaitProgress();
      workload.pauseLoads();
      cluster.awaitReplication();
      cluster.wipeProcess("node-0");
      cluster.wipeProcess("node-1");
      cluster.restartProcesses("node-0", "node-1");
      cluster.awaitReplication();
      cluster.killProcesses("node-2");
      workload.resumeLoads();
      workload.awaitProgress();
    }
  }

  private static void assertMultiHostUrlConnects(ProcessCluster cluster)
      throws IOException, SQLException {
    List<URI> urls = cluster.processes().getSqlUrls().stream().map(URI::create).toList();
    String hosts =
        urls.stream().map(url -> url.getHost() + ":" + url.getPort()).collect(joining(","));
    String password = urls.getFirst().getUserInfo().substring("admin:".length());
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s/cohash".formatted(hosts), "admin", password)) {
      assertThat(queryColumn(connection, "SELECT partition_count FROM cohash.cluster"))
          .containsExactly("16");
    }
  }
}
