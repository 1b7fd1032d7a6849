package dev.cohash.system.promise;

import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repair of real stores. Each test ends by reading everything from the repaired copies. */
class RepairTest {
  private static final int ROW_COUNT = 5_000;

  @TempDir Path directory;

  @Test
  void rebuildsTheReplicasOfDeadNodes() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 32, Duration.ofSeconds(1))) {
      loadRows(cluster);
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        cluster.stopNode(nodeId);
        cluster.awaitReplication();
      }
      cluster.stopNode(2);
      assertExactSum(cluster);
    }
  }

  @Test
  void refillsANodeWhoseFilesAreAllCorrupt() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 32)) {
      loadRows(cluster);
      cluster.stopNode(0);
      try (Stream<Path> paths = Files.walk(directory.resolve("node-0"))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          byte[] bytes = Files.readAllBytes(file);
          for (int index = 13; index < bytes.length; index += 16) {
            bytes[index] ^= 1;
          }
          Files.write(file, bytes);
        }
      }
      cluster.startNode(0);
      assertExactSum(cluster);
      cluster.awaitReplication();
      cluster.stopNode(1);
      assertExactSum(cluster);
    }
  }

  private static void loadRows(TestCluster cluster) throws IOException, SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(
          connection, "CREATE TABLE kinds (kind_id integer PRIMARY KEY) DISTRIBUTED REPLICATED");
      execute(
          connection,
          "CREATE TABLE events (id integer PRIMARY KEY, kind_id integer) DISTRIBUTED BY (id)");
      execute(connection, "INSERT INTO kinds VALUES (1)");
      copyIn(
          connection,
          "COPY events FROM STDIN",
          IntStream.rangeClosed(1, ROW_COUNT).mapToObj(id -> id + "\t1\n").collect(joining()));
    }
    cluster.awaitReplication();
  }

  private static void assertExactSum(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      assertThat(
              queryRows(connection, "SELECT sum(id) FROM events JOIN kinds USING (kind_id)")
                  .getFirst())
          .containsEntry("_answer", "exact")
          .containsEntry("sum", String.valueOf(ROW_COUNT * (ROW_COUNT + 1) / 2));
    }
  }
}
