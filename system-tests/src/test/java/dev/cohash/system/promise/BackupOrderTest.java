package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which of a directory's backups is the latest, when the coordinators' clocks disagree. */
class BackupOrderTest {
  @TempDir Path directory;

  @Test
  void restoresTheHighestVersionAndItsLastSchema() throws IOException, SQLException {
    Path backups = directory.resolve("backups");
    String backup = "BACKUP TO '%s'".formatted(backups);
    try (TestCluster cluster = TestCluster.start(directory.resolve("source"), 2, 4);
        Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE TABLE sales (id bigint PRIMARY KEY)");
      execute(connection, "INSERT INTO sales VALUES (1)");
      execute(connection, backup);
      Path first = redateBackup(backups, 1, "2999");
      execute(connection, "INSERT INTO sales VALUES (2)");
      execute(connection, backup);
      redateBackup(backups, 2, "2998");
      execute(connection, "CREATE VIEW all_sales AS SELECT id FROM sales");
      execute(connection, backup);

      try (TestCluster earlier = TestCluster.start(directory.resolve("earlier"), 2, 4);
          Connection earlierConnection = earlier.openConnection()) {
        execute(earlierConnection, "RESTORE FROM '%s'".formatted(first));
        assertSqlState("55000", () -> execute(earlierConnection, backup));
      }
    }
    try (TestCluster cluster = TestCluster.start(directory.resolve("target"), 2, 4);
        Connection connection = cluster.openConnection()) {
      execute(connection, "RESTORE FROM '%s'".formatted(backups));
      assertThat(queryColumn(connection, "SELECT id FROM all_sales ORDER BY id"))
          .containsExactly("1", "2");
    }
  }

  /** Renames the only backup of a version as a clock in {@code year} would; returns its index. */
  private static Path redateBackup(Path backups, int loadVersion, String year) throws IOException {
    String name = "%s0101T000000.000Z-version-%d".formatted(year, loadVersion);
    for (String suffix : new String[] {".index", ".metadata"}) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(backups, "*-version-" + loadVersion + suffix)) {
        Files.move(files.iterator().next(), backups.resolve(name + suffix));
      }
    }
    return backups.resolve(name + ".index");
  }
}
