package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * P4 on real processes, under loads and queries, while zones are declared, stopped and destroyed.
 */
class ZoneTest {
  private static final ClusterSpec SPEC = new ClusterSpec(4, 16, 3);

  @TempDir Path directory;

  @Test
  void runningClusterTakesZonesAndThenSurvivesTheLossOfEach() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(directory, SPEC);
        ContinuousWorkload workload = new ContinuousWorkload(cluster)) {
      assertThat(readClusterRow(cluster)).containsEntry("zone_loss_survivable", "f");

      LocalCluster.startCluster(directory, SPEC.withZoneCount(3));
      workload.pauseLoads();
      cluster.awaitReplication();
      assertThat(readClusterRow(cluster))
          .containsEntry("zone_count", "3")
          .containsEntry("zone_loss_survivable", "t");

      workload.resumeLoads();
      cluster.killProcesses(listProcessIds(cluster, "zone-1"));
      workload.awaitProgress();
      workload.pauseLoads();
      assertThat(readClusterRow(cluster))
          .containsEntry("reachable_coordinator_count", "2")
          .containsEntry("zone_loss_survivable", "f");
      try (Connection connection = cluster.openConnection(2)) {
        assertThat(
                queryColumn(connection, "SELECT zone FROM cohash.coordinators WHERE NOT reachable"))
            .containsExactly("zone-1");
      }

      for (String processId : listProcessIds(cluster, "zone-0")) {
        cluster.wipeProcess(processId);
      }
      // That zone had half of the nodes, and a majority of the coordinators restarts.
      List<String> startedIds = cluster.processes().startProcesses(cluster.getAllIds());
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> assertAllProcessesReachable(cluster));
      try (Connection connection = cluster.openConnection(2)) {
        execute(connection, "SET cohash.check_only = on");
        assertSqlState("0A000", () -> execute(connection, "ACCEPT METADATA"));
        assertThat(readClusterRow(cluster)).containsEntry("quorum_available", "f");
        execute(connection, "RESET cohash.check_only");
        execute(connection, "ACCEPT METADATA");
      }
      cluster.processes().awaitStarted(startedIds);
      cluster.awaitReplication();
      workload.resumeLoads();
      workload.awaitProgress();
    }
  }

  private static void assertAllProcessesReachable(ProcessCluster cluster)
      throws IOException, SQLException {
    assertThat(readClusterRow(cluster)).containsEntry("reachable_coordinator_count", "3");
    try (Connection connection = cluster.openConnection(2)) {
      assertThat(queryColumn(connection, "SELECT reachable FROM cohash.nodes")).containsOnly("t");
    }
  }

  private static Map<String, String> readClusterRow(ProcessCluster cluster)
      throws IOException, SQLException {
    try (Connection connection = cluster.openConnection(2)) {
      return queryRows(connection, "SELECT * FROM cohash.cluster").getFirst();
    }
  }

  private static String[] listProcessIds(ProcessCluster cluster, String zone) throws IOException {
    return cluster.processes().getProcesses().stream()
        .filter(process -> zone.equals(process.zone()))
        .map(ProcessEntry::id)
        .toArray(String[]::new);
  }
}
