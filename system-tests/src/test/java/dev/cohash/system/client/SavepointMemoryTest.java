package dev.cohash.system.client;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointMemoryTest {
  @Test
  void chargesSavepointsUntilTheirTransactionEnds(@TempDir Path directory)
      throws IOException, SQLException {
    // About 55 such names fill the pool of 512 MiB.
    String savepoint = "SAVEPOINT " + "s".repeat(4_000_000);
    try (ProcessCluster cluster = startCluster(directory);
        Connection connection = cluster.openConnection(0)) {
      assertSqlState(
          "54000",
          () -> execute(connection, "SET search_path = '%s'".formatted("x".repeat(10_001))));

      execute(connection, "BEGIN");
      assertSqlState("54000", () -> repeatStatement(connection, savepoint, 100));
      execute(connection, "ROLLBACK");

      execute(connection, "BEGIN");
      repeatStatement(connection, savepoint, 20);
      execute(connection, "COMMIT");
      assertThat(cluster.processes().getProcesses())
          .allMatch(process -> process.findProcess().isPresent());
    }
  }

  private static void repeatStatement(Connection connection, String sql, int count)
      throws SQLException {
    for (int index = 0; index < count; index++) {
      execute(connection, sql);
    }
  }

  private static ProcessCluster startCluster(Path directory) throws IOException {
    return ProcessCluster.startWithSmallHeaps(directory, 4, 1024);
  }
}
