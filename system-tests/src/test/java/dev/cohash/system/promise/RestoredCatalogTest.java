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

/** A RESTORE succeeds only if the cluster then has the whole backup, and has lost nothing. */
class RestoredCatalogTest {
  @TempDir Path directory;

  @Test
  void refusesToReplacePrivilegesOrToRepeatAnotherBackup() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory.resolve("source"), 2, 4);
        Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE TABLE sales (id bigint); CREATE ROLE leaver PASSWORD 'secret'");
      runWithBackup(connection, "BACKUP TO", "earlier");
      execute(connection, "DROP ROLE leaver");
      runWithBackup(connection, "BACKUP TO", "later");
    }
    try (TestCluster cluster = TestCluster.start(directory.resolve("target"), 2, 4);
        Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE ROLE maria; GRANT CREATE ON DATABASE cohash TO maria");
      assertSqlState("55000", () -> runWithBackup(connection, "RESTORE FROM", "earlier"));
      execute(connection, "REVOKE CREATE ON DATABASE cohash FROM maria");

      runWithBackup(connection, "RESTORE FROM", "earlier");
      runWithBackup(connection, "RESTORE FROM", "earlier");
      assertSqlState("55000", () -> runWithBackup(connection, "RESTORE FROM", "later"));
      execute(connection, "GRANT SELECT ON sales TO PUBLIC");
      assertSqlState("55000", () -> runWithBackup(connection, "RESTORE FROM", "earlier"));
    }
  }

  /**
   * The data of one backup and the catalog of an earlier one are what release 0.4.0 could write.
   */
  @Test
  void reportsAColumnThatIsErasedInTheBackup() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory.resolve("source"), 2, 4);
        Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE TABLE customers (id bigint PRIMARY KEY, email text)");
      execute(connection, "INSERT INTO customers VALUES (1, 'address')");
      runWithBackup(connection, "BACKUP TO", "whole");
      execute(connection, "ALTER TABLE customers DROP COLUMN email");
      execute(connection, "PURGE DELETED ROWS");
      runWithBackup(connection, "BACKUP TO", "erased");
    }
    Files.write(findMetadataFile("erased"), Files.readAllBytes(findMetadataFile("whole")));
    try (TestCluster cluster = TestCluster.start(directory.resolve("target"), 2, 4);
        Connection connection = cluster.openConnection()) {
      assertSqlState("XX001", () -> runWithBackup(connection, "RESTORE FROM", "erased"));
      assertThat(queryColumn(connection, "SELECT id FROM customers")).containsExactly("1");
    }
  }

  private void runWithBackup(Connection connection, String command, String name)
      throws SQLException {
    execute(connection, "%s '%s'".formatted(command, directory.resolve(name)));
  }

  private Path findMetadataFile(String name) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve(name), "*.metadata")) {
      return files.iterator().next();
    }
  }
}
