package dev.cohash.system.promise;

import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repair of real stores. Each test ends by reading everything from the repaired copies. */
class RepairTest {
  private static final int ROW_COUNT = 5_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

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

  @Test
  void commitsAnUpsertThatWasStagedOnlyOnSubstitutes() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 4, 32);
        Connection connection = cluster.openConnection();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      loadRows(cluster);
      for (int nodeId = 0; nodeId < 4; nodeId++) {
        await().atMost(TIMEOUT).until(createStagingCheck(nodeId), hasFiles -> !hasFiles);
      }
      // With files in place of these directories, the pair answers key lookups, but cannot stage.
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        Files.delete(getStagingDirectory(nodeId));
        Files.createFile(getStagingDirectory(nodeId));
      }
      Future<Long> upsert =
          executor.submit(
              () ->
                  copyIn(connection, "COPY events FROM STDIN (ON_CONFLICT update)", formatRows()));
      await().atMost(TIMEOUT).until(createStagingCheck(2));
      await().during(Duration.ofSeconds(1)).until(() -> !upsert.isDone());
      // A node creates a missing directory again.
      Files.delete(getStagingDirectory(0));
      Files.delete(getStagingDirectory(1));

      assertThat(upsert.get()).isEqualTo(ROW_COUNT);
      assertExactSum(cluster);
    }
  }

  private Callable<Boolean> createStagingCheck(int nodeId) {
    return () -> {
      try (Stream<Path> files = Files.list(getStagingDirectory(nodeId))) {
        return files.findAny().isPresent();
      }
    };
  }

  private Path getStagingDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId).resolve("staged");
  }

  private static String formatRows() {
    return IntStream.rangeClosed(1, ROW_COUNT).mapToObj(id -> id + "\t1\n").collect(joining());
  }

  private static void loadRows(TestCluster cluster) throws IOException, SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(
          connection, "CREATE TABLE kinds (kind_id integer PRIMARY KEY) DISTRIBUTED REPLICATED");
      execute(
          connection,
          "CREATE TABLE events (id integer PRIMARY KEY, kind_id integer) DISTRIBUTED BY (id)");
      execute(connection, "INSERT INTO kinds VALUES (1)");
      copyIn(connection, "COPY events FROM STDIN", formatRows());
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
