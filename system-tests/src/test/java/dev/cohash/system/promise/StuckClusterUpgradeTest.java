package dev.cohash.system.promise;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens what a release of format version 2 wrote and could not read. The script {@code
 * format-fixture/write-stuck-fixtures} describes and archived these states.
 */
class StuckClusterUpgradeTest {
  private static final String SALES_QUERY = "SELECT count(*) FROM sales WHERE sale_id % 2 >= 0";

  @TempDir Path directory;

  @Test
  void opensAnUnreadableSnapshotLogEntryAndBatches() throws IOException, SQLException {
    try (ProcessCluster cluster = startArchivedCluster("version-2-stuck.zip");
        Connection connection = openExactConnection(cluster)) {
      cluster.awaitReplication();

      assertThat(queryColumn(connection, SALES_QUERY)).containsExactly("4100");
      assertThat(queryColumn(connection, "SELECT count(*) FROM report")).containsExactly("0");
      assertThat(queryColumn(connection, "SELECT sum(octet_length(body)) FROM documents"))
          .containsExactly(Long.toString(1_024L * 700_000 * 3));
      assertRemembersBatchIds(connection);
    }
  }

  @Test
  void restoresAnUnreadableBackup() throws IOException, SQLException {
    FormatCompatibilityTest.extractArchive("version-2-stuck.zip", "backup/", directory);
    try (ProcessCluster cluster =
            ProcessCluster.start(directory.resolve("restored"), new ClusterSpec(2, 4, 1));
        Connection connection = openExactConnection(cluster)) {
      execute(connection, "RESTORE FROM '%s'".formatted(directory.resolve("backup")));

      assertThat(queryColumn(connection, SALES_QUERY)).containsExactly("4000");
      assertRemembersBatchIds(connection);
    }
  }

  @Test
  void replaysARefusedRestoreAsRefused() throws IOException, SQLException {
    try (ProcessCluster cluster = startArchivedCluster("version-2-refused-restore.zip");
        Connection connection = openExactConnection(cluster)) {
      assertThat(
              queryColumn(
                  connection,
                  "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"))
          .containsExactly("visits");
      assertThat(queryColumn(connection, "SELECT sum(visit_id % 1000) FROM visits"))
          .containsExactly("5050");
    }
  }

  private ProcessCluster startArchivedCluster(String archiveName) throws IOException {
    FormatCompatibilityTest.extractArchive(archiveName, "cluster/", directory);
    Path clusterDirectory = directory.resolve("cluster");
    return ProcessCluster.start(
        clusterDirectory, LocalCluster.openCluster(clusterDirectory).getSpec());
  }

  private static Connection openExactConnection(ProcessCluster cluster)
      throws IOException, SQLException {
    Connection connection = cluster.openConnection(0);
    execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '5min'");
    return connection;
  }

  /** The batch would fail with 23505 if its id were unknown. */
  private static void assertRemembersBatchIds(Connection connection) throws SQLException {
    execute(
        connection,
        "BEGIN; SET LOCAL cohash.batch_id = 'sales-2027-01-01-part-007';"
            + " INSERT INTO sales VALUES (7); COMMIT");
  }
}
