package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.system.BucketOrder;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Opens a cluster directory of each released format version, which the script {@code
 * format-fixture/write-fixture} archived. An archive is never rewritten: see
 * docs/internals/storage-format.md.
 */
class FormatCompatibilityTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "version-1.zip",
        "version-2.zip",
        "version-3.zip",
        "version-3-final.zip",
        "version-4.zip",
        "version-5.zip"
      })
  void readsAndExtendsAReleasedCluster(String archiveName) throws IOException, SQLException {
    extractArchive(archiveName, "", directory);
    Path clusterDirectory = directory.resolve("cluster");
    try (ProcessCluster cluster =
        ProcessCluster.start(
            clusterDirectory, LocalCluster.openCluster(clusterDirectory).getSpec())) {
      assertArchivedResults(cluster);
      assertArchivedRoles(cluster, archiveName);

      // Node 0 missed the last batches, so this reads what it fetched from archived deltas.
      cluster.awaitReplication();
      cluster.killProcesses("node-1");
      assertArchivedResults(cluster);

      try (Connection connection = openExactConnection(cluster)) {
        assertArchivedBatchIds(connection);
        assertArchivedKeys(connection);
        loadMoreRows(connection);
        assertLoadedRows(connection);
      }
      cluster.killProcesses(cluster.getAllIds().toArray(String[]::new));
      cluster.restartProcesses(cluster.getAllIds().toArray(String[]::new));
      try (Connection connection = openExactConnection(cluster)) {
        assertLoadedRows(connection);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"version-2-backup.zip", "version-3-final.zip", "version-4.zip", "version-5.zip"})
  void restoresAndExtendsAReleasedBackup(String archiveName) throws IOException, SQLException {
    extractArchive(archiveName, "backup/", directory);
    extractArchive(archiveName, "expected/", directory);
    try (ProcessCluster cluster =
            new ProcessCluster(
                LocalCluster.startCluster(
                    directory.resolve("restored"), new ClusterSpec(2, 8, 1)));
        Connection connection = openExactConnection(cluster)) {
      execute(connection, "RESTORE FROM '%s'".formatted(directory.resolve("backup")));

      assertArchivedResults(cluster);
      assertArchivedRoles(cluster, archiveName);
      assertArchivedBatchIds(connection);
      assertArchivedKeys(connection);
      loadMoreRows(connection);
      assertLoadedRows(connection);
    }
  }

  /** All nodes are killed after each round of queries, until they have converted every replica. */
  @Test
  void convertsVersion1ToBucketOrderAcrossCrashes()
      throws IOException, SQLException, InterruptedException {
    extractArchive("version-1.zip", "", directory);
    Path clusterDirectory = directory.resolve("cluster");
    String[] nodeIds = {"node-0", "node-1", "node-2"};
    try (BucketOrder _ = BucketOrder.forceIf(true);
        ProcessCluster cluster =
            ProcessCluster.start(
                clusterDirectory, LocalCluster.openCluster(clusterDirectory).getSpec())) {
      for (int crashCount = 0; ; crashCount++) {
        assertArchivedResults(cluster);
        cluster.killProcesses(nodeIds);
        boolean isConverted =
            Stream.of(nodeIds)
                .map(clusterDirectory::resolve)
                .allMatch(FormatCompatibilityTest::isBucketed);
        cluster.restartProcesses(nodeIds);
        if (isConverted) {
          break;
        }
        assertThat(crashCount).as("crashes before the conversion finished").isLessThan(10);
        Thread.sleep(Duration.ofSeconds(crashCount));
      }
      assertArchivedResults(cluster);
      try (Connection connection = openExactConnection(cluster)) {
        assertArchivedKeys(connection);
        loadMoreRows(connection);
        assertLoadedRows(connection);
      }
    }
  }

  /** Returns whether all partitions of a stopped node are in bucket order. */
  private static boolean isBucketed(Path nodeDirectory) {
    try (ReplicaStore store = ReplicaStore.open(nodeDirectory, Long.MAX_VALUE)) {
      return store.getReplicaStates().entrySet().stream()
          .filter(entry -> entry.getKey() >= 0)
          .allMatch(
              entry ->
                  store
                      .findSnapshot(entry.getKey(), entry.getValue().contentId())
                      .orElseThrow()
                      .isBucketed());
    }
  }

  /** Extracts the entries whose names start with {@code prefix} into {@code directory}. */
  static void extractArchive(String archiveName, String prefix, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(Resources.getResource("format-fixture/" + archiveName).openStream())) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (!entry.getName().startsWith(prefix)) {
          continue;
        }
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  private static Connection openExactConnection(ProcessCluster cluster)
      throws IOException, SQLException {
    Connection connection = cluster.openConnection(0);
    execute(
        connection,
        "SET cohash.answer_mode = exact; SET cohash.deadline = '1min'; SET TIME ZONE 'UTC'");
    return connection;
  }

  private void assertArchivedResults(ProcessCluster cluster) throws IOException, SQLException {
    List<String> queries =
        Resources.readLines(Resources.getResource("format-fixture/queries.sql"), UTF_8);
    try (Connection connection = openExactConnection(cluster)) {
      for (int index = 0; index < queries.size(); index++) {
        StringWriter output = new StringWriter();
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (%s) TO STDOUT (FORMAT csv)".formatted(queries.get(index)), output);
        assertThat(output.toString())
            .as(queries.get(index))
            .isNotEmpty()
            .isEqualTo(Files.readString(directory.resolve("expected/%d.csv".formatted(index + 1))));
      }
    }
  }

  /** Only the migration of formats 1 to 3 makes a role a member of analysts without IN ROLE. */
  private static void assertArchivedRoles(ProcessCluster cluster, String archiveName)
      throws IOException, SQLException {
    boolean isMigrated = archiveName.matches("version-[123]\\b.*");
    String url =
        cluster.processes().getSqlUrls().getFirst().replaceFirst("admin:\\w+@", "maria:fixture@");
    try (Connection connection = SqlUrl.openConnection(url)) {
      assertThat(queryColumn(connection, "SHOW cohash.deadline")).containsExactly("7s");
      assertSqlState("42501", () -> execute(connection, "INSERT INTO tags VALUES ('new', 1)"));
      // The snapshot has maria, and the log has nightly.
      List<String> memberships =
          new ArrayList<>(
              List.of("admin analysts", "nightly pg_read_all_data", "nightly pg_write_all_data"));
      if (isMigrated) {
        memberships.addAll(List.of("maria analysts", "maria pg_read_all_data", "nightly analysts"));
      }
      assertThat(queryColumn(connection, "SHOW cohash.answer_mode"))
          .containsExactly(isMigrated ? "best_effort" : "explicit");
      assertThat(
              queryColumn(
                  connection,
                  "SELECT pg_get_userbyid(member) || ' ' || pg_get_userbyid(roleid) FROM pg_auth_members"))
          .containsExactlyInAnyOrderElementsOf(memberships);
      assertThat(
              queryColumn(
                  connection,
                  "SELECT DISTINCT relacl::text FROM pg_class WHERE relnamespace = 2200 AND relkind <> 'i'"))
          .containsExactly("{admin=arwdDxt/admin,=r/admin}");
      assertNoAutomaticGrants(cluster, connection);
    }
  }

  /** A view loses the grant of its release only if its replacement reads a private table. */
  private static void assertNoAutomaticGrants(ProcessCluster cluster, Connection reader)
      throws IOException, SQLException {
    String grantQuery =
        "SELECT relname FROM pg_class WHERE relname IN ('notes', 'heavy_tags', 'tag_count') AND has_table_privilege('public', oid, 'SELECT')";
    assertThat(queryColumn(reader, "TABLE pg_default_acl")).isEmpty();
    try (Connection admin = cluster.openConnection(0)) {
      execute(
          admin,
          "BEGIN; CREATE TABLE notes (tag text); CREATE VIEW tag_count AS SELECT count(*) FROM tags");
      execute(admin, "CREATE OR REPLACE VIEW heavy_tags AS SELECT tag FROM tags");
      assertThat(queryColumn(admin, grantQuery)).containsExactly("heavy_tags");
      execute(admin, "CREATE OR REPLACE VIEW heavy_tags AS SELECT tag FROM notes");
      assertThat(queryColumn(admin, grantQuery)).isEmpty();
      execute(admin, "ROLLBACK");
    }
  }

  /** A repeated batch would fail with 23505 if its id, or the hash of its rows, were unknown. */
  private static void assertArchivedBatchIds(Connection connection) throws SQLException {
    execute(
        connection,
        """
        BEGIN;
        SET LOCAL cohash.batch_id = 'before-snapshot';
        INSERT INTO products VALUES (1000, 'category 0', 1000);
        COMMIT;
        BEGIN;
        SET LOCAL cohash.batch_id = 'after-snapshot';
        INSERT INTO customers VALUES (1001, 'retail', '2021-02-28', 500);
        COMMIT\
        """);
  }

  /** A duplicate is found only if its key hashes to the partition that the release chose. */
  private static void assertArchivedKeys(Connection connection) {
    for (int key = 1; key <= 4; key++) {
      for (String insert :
          List.of(
              "INSERT INTO customers VALUES (%d, 'retail')",
              "INSERT INTO orders VALUES (%d, 20)",
              "INSERT INTO tags VALUES ('tag %d', 0)",
              "INSERT INTO samples (site, sample_id) VALUES ('site %1$d', %1$d)")) {
        String sql = insert.formatted(key);
        assertSqlState("23505", () -> execute(connection, sql));
      }
    }
  }

  /** Adds children to split and ordinary keys, and replaces and deletes archived rows. */
  private static void loadMoreRows(Connection connection) throws SQLException {
    execute(
        connection,
        """
        BEGIN;
        INSERT INTO orders SELECT 3000 + i, 5 + i % 4 FROM generate_series(1, 40) i;
        INSERT INTO line_items SELECT 3000 + i, 9, 21, 2 FROM generate_series(1, 40) i;
        INSERT INTO line_items SELECT i, 9, 21, 1 FROM generate_series(1, 9) i;
        COMMIT;
        """);
    execute(
        connection,
        "INSERT INTO customers VALUES (7, 'updated')"
            + " ON CONFLICT (customer_id) DO UPDATE SET segment = excluded.segment");
    execute(connection, "DELETE FROM customers WHERE customer_id = 8");
  }

  private static void assertLoadedRows(Connection connection) throws SQLException {
    assertThat(
            queryColumn(
                connection,
                """
                SELECT segment || ': ' || sum(amount)
                FROM customers JOIN orders USING (customer_id) JOIN line_items USING (order_id)
                WHERE line_number = 9 GROUP BY segment ORDER BY segment\
                """))
        .containsExactly("segment 0: 23.00", "segment 2: 22.00", "updated: 23.00");
    assertThat(queryColumn(connection, "SELECT count(*) FROM orders WHERE customer_id = 8"))
        .containsExactly("0");
  }
}
