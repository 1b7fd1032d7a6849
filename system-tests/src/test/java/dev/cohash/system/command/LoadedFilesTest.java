package dev.cohash.system.command;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.coordinator.history.LegacyBatchId;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load history under privileges, and under changes of its table. */
class LoadedFilesTest {
  private static final String CREATE_TABLE =
      "CREATE TABLE staff (id int, salary int) DISTRIBUTED BY (id)";
  private static final String HASH_QUERY =
      "SELECT content_hash IS NOT NULL FROM cohash.loaded_files";

  private static TestCluster cluster;
  private static Connection admin;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException, SQLException {
    cluster = TestCluster.start(clusterDirectory, 2, 4);
    admin = cluster.openConnection();
    execute(admin, "SET cohash.answer_mode = exact; SET cohash.deadline = '2min'");
    for (String name : List.of("clerk", "reader", "writer")) {
      execute(admin, "CREATE ROLE %s PASSWORD '%s'".formatted(name, TestCluster.PASSWORD));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    admin.close();
    cluster.close();
  }

  @BeforeEach
  void createTable() throws IOException, SQLException {
    execute(admin, "DROP TABLE IF EXISTS staff, former; " + CREATE_TABLE);
    execute(
        admin,
        """
        GRANT SELECT (id) ON staff TO clerk;
        GRANT SELECT, INSERT ON staff TO reader;
        GRANT INSERT ON staff TO writer""");
    writeFile("day-1/staff.csv", "1,100\n2,200");
  }

  @Test
  void showsALoadOnlyToRolesThatCanReadItsRows() throws Exception {
    assertLoaded(runLoad("admin", directory));

    assertThat(queryAs("reader", "SELECT file_name FROM cohash.loaded_files"))
        .containsExactly("staff.csv");
    assertThat(queryAs("clerk", HASH_QUERY)).isEmpty();
    assertThat(queryAs("writer", HASH_QUERY)).isEmpty();
    assertThat(queryAs("clerk", "SELECT batch_id FROM cohash.batches"))
        .noneMatch(id -> id != null && id.contains("day-1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM staff WHERE id = 1",
        "UPDATE staff SET salary = 0",
        "ALTER TABLE staff DROP COLUMN salary",
        "ALTER TABLE staff ALTER COLUMN salary TYPE text USING 'hidden'"
      })
  void hidesAndPurgesTheHashesOfRemovedValues(String removal) throws Exception {
    assertLoaded(runLoad("admin", directory));
    assertThat(queryAs("reader", HASH_QUERY)).containsExactly("t");
    execute(admin, removal);

    assertThat(queryAs("reader", HASH_QUERY)).containsExactly("f");
    assertThat(queryColumn(admin, HASH_QUERY)).containsExactly("t");
    execute(admin, "PURGE DELETED ROWS");
    assertThat(queryColumn(admin, "SELECT row_sample FROM cohash.loaded_files"))
        .containsExactly("");
    for (String user : List.of("admin", "reader")) {
      assertThat(runLoad(user, directory, "--ignore-column=salary").output()).contains("skipped");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE staff SET salary = 0 WHERE id = 1",
        "INSERT INTO staff VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET salary = 0",
        "INSERT INTO staff SELECT n, 0 FROM generate_series(3, 100002) n; COMMIT; UPDATE staff SET salary = 1"
      })
  void hidesTheHashesOfValuesThatWereReplacedByKey(String replacement) throws Exception {
    execute(admin, "ALTER TABLE staff ADD PRIMARY KEY (id)");
    assertLoaded(runLoad("admin", directory, "--upsert"));
    execute(admin, "INSERT INTO staff VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET salary = 0");
    assertThat(queryAs("reader", HASH_QUERY)).containsExactly("t");

    execute(admin, replacement);

    assertThat(queryAs("reader", HASH_QUERY)).containsExactly("f");
  }

  @Test
  void hidesTheHashesOfFilesWithAnIgnoredColumn() throws Exception {
    execute(admin, "ALTER TABLE staff DROP COLUMN salary");
    assertLoaded(runLoad("admin", directory, "--ignore-column=salary"));

    assertThat(queryAs("reader", HASH_QUERY)).containsExactly("f");
    assertThat(runLoad("reader", directory, "--ignore-column=salary").output()).contains("skipped");
  }

  @Test
  void hidesAPathWithRemovedValuesFromRolesThatOnlyRead() throws Exception {
    Path partition = Files.createDirectories(directory.resolve("salary=52000"));
    Files.writeString(partition.resolve("staff.csv"), "id\n3\n");
    assertLoaded(runLoad("admin", directory));
    execute(admin, "GRANT SELECT ON staff TO clerk");
    String query = "SELECT location LIKE '%52000%' FROM cohash.loaded_files ORDER BY 1";
    assertThat(queryAs("clerk", query)).containsExactly("f", "t");

    execute(admin, "UPDATE staff SET salary = 0");

    assertThat(queryAs("clerk", query)).containsExactly("f");
    assertThat(runLoad("reader", partition).output()).contains("skipped");
  }

  @Test
  void showsAPathWithRemovedValuesToAnInsertingRoleOnlyIfItNamesThem() throws Exception {
    Path partition = Files.createDirectories(directory.resolve("it's=1/salary=52000"));
    Files.writeString(partition.resolve("staff.csv"), "id\n3\n");
    String option = "--ignore-column=it's";
    assertLoaded(runLoad("admin", partition, option));
    execute(admin, "UPDATE staff SET salary = 0");

    assertThat(
            queryAs(
                "reader",
                "SELECT location IS NULL AND partition_hashes IS NULL FROM cohash.loaded_files"))
        .containsExactly("t");
    assertThat(runLoad("reader", partition, option).output()).contains("skipped");
    Path copy = Files.createDirectories(directory.resolve("copy/it's=1/salary=52000"));
    Files.copy(partition.resolve("staff.csv"), copy.resolve("staff.csv"));
    assertThat(runLoad("reader", copy, option).errorOutput()).contains("loaded from another path");
    Path renamed = Files.move(partition, partition.resolveSibling("salary=1"));
    assertThat(runLoad("reader", renamed, option).errorOutput())
        .contains("a hidden path")
        .doesNotContain("salary=52000");
    assertThat(listIds()).containsExactly("3");
  }

  @Test
  void roleThatCannotReadResumesItsOwnLoadsAndStopsAtOthers() throws Exception {
    assertLoaded(runLoad("admin", directory));
    Path file = writeFile("day-2/staff.csv", "3,300");

    assertLoaded(runLoad("writer", file.getParent()));
    assertThat(runLoad("writer", file.getParent()).output()).contains("skipped");
    assertThat(runLoad("writer", directory).errorOutput()).contains("may not see");
    assertThat(listIds()).containsExactly("1", "2", "3");
  }

  @Test
  void recordsFilesOnlyInATableThatTheRoleCanWrite() throws Exception {
    execute(admin, "CREATE TABLE former (id int); GRANT INSERT ON former TO clerk");

    for (String fileSets : List.of("[]", "null", "[null]", "[{}]")) {
      String sql =
          """
          SET ROLE clerk; BEGIN; SET LOCAL cohash.batch_id = 'forged'; INSERT INTO former VALUES (1);
          SET LOCAL cohash.batch_files = '{"jobId": 1, "label": "", "fileSets": {"%s": %s},
            "knownVersion": 0, "ignoresColumns": false, "ignoresUnreadableLoads": false}'; COMMIT"""
              .formatted(getTableOid(), fileSets);
      try (Connection connection = cluster.openConnection()) {
        assertSqlState(fileSets.equals("[]") ? "42501" : "22023", () -> execute(connection, sql));
      }
    }
  }

  @Test
  void showsALegacyIdOnlyToRolesThatCanReadItsTables() throws Exception {
    Path path = directory.resolve("day-1").toRealPath();
    String batchId =
        "day-1@r0123abcd/@00000000-%1$s_%1$s_%2$s_%3$s"
            .formatted(
                "0".repeat(24),
                LegacyBatchId.hashLocation(path.toUri().toString()),
                Long.toString(getTableOid(), Character.MAX_RADIX));
    execute(
        admin,
        "BEGIN; SET LOCAL cohash.batch_id = '%s'; INSERT INTO staff VALUES (1, 100); COMMIT"
            .formatted(batchId));
    String query =
        """
        SELECT batch_id FROM cohash.batches UNION ALL SELECT legacy_batch_id FROM cohash.loaded_files
        UNION ALL SELECT query FROM cohash.queries""";

    assertThat(queryAs("reader", query)).filteredOn(batchId::equals).hasSize(2);
    assertThat(String.valueOf(queryAs("clerk", query))).doesNotContain("0123abcd");
    assertThat(runLoad("reader", path).errorOutput()).contains("has changed");
    assertThat(runLoad("writer", path).errorOutput()).contains("may not see");
    execute(admin, "TRUNCATE staff");
    assertLoaded(runLoad("writer", path));
    assertThat(listIds()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE staff",
        "BEGIN; TRUNCATE staff; ALTER TABLE staff ALTER salary TYPE float8; COMMIT",
        "BEGIN; ALTER TABLE staff ALTER salary TYPE float8; TRUNCATE staff; ALTER TABLE staff ALTER salary TYPE text; COMMIT",
        "DROP TABLE staff; " + CREATE_TABLE,
        "ALTER TABLE staff RENAME TO former; " + CREATE_TABLE
      })
  void emptiedTableLoadsADirectoryAgainAndRefusesARepeatedId(String sql) throws Exception {
    Path file = writeFile("other/staff.csv", "3,300");
    String idOption = "--batch-id=" + directory.getFileName();
    assertLoaded(runLoad("admin", directory.resolve("day-1")));
    assertLoaded(runLoad("admin", file, idOption));
    assertThat(runLoad("admin", file, idOption).output()).contains("already committed");
    execute(admin, sql);

    assertLoaded(runLoad("admin", directory.resolve("day-1")));
    CommandResult repetition = runLoad("admin", file, idOption);
    assertThat(repetition.exitCode()).isOne();
    assertThat(repetition.errorOutput()).contains("replaced or emptied");
    assertThat(listIds()).containsExactly("1", "2");
  }

  @Test
  void repeatedIdSurvivesAnAlterationButNotTheDeletionOfAllRows() throws Exception {
    Path file = directory.resolve("day-1/staff.csv");
    assertLoaded(runLoad("admin", file, "--batch-id=altered"));
    execute(admin, "ALTER TABLE staff ALTER COLUMN salary TYPE bigint");

    assertThat(runLoad("admin", file, "--batch-id=altered").output()).contains("already committed");
    execute(admin, "DELETE FROM staff");
    assertThat(runLoad("admin", file, "--batch-id=altered").exitCode()).isOne();
  }

  @Test
  void directorySkipsAFileThatACommandHasNamed() throws Exception {
    assertLoaded(runLoad("admin", directory.resolve("day-1/staff.csv"), "--batch-id=named"));
    writeFile("day-1/staff.2.csv", "3,300");

    assertThat(runLoad("admin", directory).errorOutput()).contains("had 1 of its 2 files");
    assertLoaded(runLoad("admin", directory, "--duplicates=skip"));
    assertThat(listIds()).containsExactly("1", "2", "3");
  }

  @Test
  void recordsADirectoryOfManyFiles() throws Exception {
    for (int id = 3; id < 300; id++) {
      writeFile("day-1/staff.%d.csv".formatted(id), id + ",0");
    }

    assertLoaded(runLoad("writer", directory));
    assertThat(runLoad("writer", directory).output()).contains("skipped");
    assertThat(listIds()).hasSize(299);
  }

  @Test
  void listsOnlyTheSelectedTables() throws Exception {
    assertLoaded(runLoad("admin", directory));

    try (Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.history_tables = 1, " + getTableOid());
      assertThat(queryColumn(connection, HASH_QUERY)).hasSize(1);
      execute(connection, "SET cohash.history_tables = 1");
      assertThat(queryColumn(connection, HASH_QUERY)).isEmpty();
      assertSqlState("22023", () -> execute(connection, "SET cohash.history_tables = staff"));
    }
  }

  private Path writeFile(String name, String rows) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), "id,salary\n" + rows);
  }

  private static CommandResult runLoad(String user, Object... arguments) {
    return CommandResult.runCommand(
        "load", cluster.getSqlUrl().replace("//admin:", "//" + user + ":"), arguments);
  }

  private static void assertLoaded(CommandResult result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  private static List<String> queryAs(String user, String sql) throws SQLException {
    execute(admin, "SET ROLE " + user);
    try {
      return queryColumn(admin, sql);
    } finally {
      execute(admin, "RESET ROLE");
    }
  }

  private static List<String> listIds() throws SQLException {
    return queryColumn(admin, "SELECT id FROM staff ORDER BY id");
  }

  private static long getTableOid() throws SQLException {
    return Long.parseLong(
        queryColumn(admin, "SELECT oid FROM pg_class WHERE relname = 'staff'").getFirst());
  }
}
