package dev.cohash.system.promise;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P4 on real stores, for batches that only a substitute's backlog files still list. */
class BacklogReplayTest {
  private static final String QUERY =
      "SELECT count(*), sum(id * amount) FROM sales WHERE id % 2 < 2";

  @TempDir Path directory;

  @Test
  void returningNodeReplaysAnOutageWhoseOtherReplicaWasDestroyed()
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 3, 6);
        Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '30s'");
      execute(
          connection,
          "CREATE TABLE sales (id bigint PRIMARY KEY, amount integer) DISTRIBUTED BY (id)");
      execute(connection, "INSERT INTO sales SELECT generate_series(-99, 0), 1");
      cluster.awaitReplication();
      cluster.stopNode(2);
      for (int firstId = 1; firstId < 4_000; firstId += 100) {
        execute(
            connection,
            "INSERT INTO sales SELECT generate_series(%d, %d), 1".formatted(firstId, firstId + 99));
        execute(connection, "UPDATE sales SET amount = amount + 1 WHERE id > " + (firstId - 50));
      }
      List<Map<String, String>> expected = queryRows(connection, QUERY);

      // The substitute must get its entries from node 1 again, and then read them from its disk.
      cluster.stopNode(0);
      assertThat(getBacklogFile(0)).exists();
      Files.writeString(getBacklogFile(0), "corrupt");
      cluster.startNode(0);
      await().atMost(Duration.ofSeconds(40)).until(() -> Files.exists(getBacklogFile(0)));
      cluster.stopNode(0);
      cluster.stopNode(1);
      MoreFiles.deleteRecursively(directory.resolve("node-1"));
      List.of(0, 1, 2).forEach(cluster::startNode);
      cluster.awaitReplication();

      assertThat(queryRows(connection, QUERY)).isEqualTo(expected);
      execute(connection, "PURGE DELETED ROWS");
      assertThat(List.of(0, 1, 2)).map(this::getBacklogFile).noneMatch(Files::exists);
    }
  }

  private Path getBacklogFile(int nodeId) {
    return directory.resolve("node-" + nodeId).resolve("backlog-0");
  }
}
