package dev.cohash.system.promise;

import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
      cluster.restartProcesses(cluster.getAllIds().toArray(String[]::new));
      cluster.awaitReplication();
      workload.resumeLoads();
      workload.awaitProgress();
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
