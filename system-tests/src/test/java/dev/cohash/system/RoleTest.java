package dev.cohash.system;

import static dev.cohash.system.Sql.assertSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Roles, their access levels and their default settings, through JDBC. */
final class RoleTest {
  private static final String PASSWORD = "correct horse";

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Connection admin;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 4);
    admin = cluster.openConnection();
    Sql.execute(admin, "CREATE TABLE prices (id integer PRIMARY KEY) DISTRIBUTED BY (id)");
    Sql.execute(admin, "GRANT SELECT ON prices TO PUBLIC");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    admin.close();
    cluster.close();
  }

  /** SASLprep drops a variation selector, maps a space, and refuses an unassigned code point. */
  @ParameterizedTest
  @ValueSource(strings = {"I\u2764\uFE0Fyou", "two\u1680words", "\uFB01ne\uD83D\uDE00"})
  void preparesPasswordsAsClientsDo(String password) throws SQLException {
    Sql.execute(
        admin,
        "DROP ROLE IF EXISTS unicode; CREATE ROLE unicode PASSWORD '%s'".formatted(password));
    String url = "jdbc:" + cluster.getSqlUrl().replaceFirst("//.*@", "//");

    try (Connection connection = DriverManager.getConnection(url, "unicode", password)) {
      assertThat(Sql.queryColumn(connection, "SELECT current_user")).containsExactly("unicode");
    }
  }

  /** The limit is a minimum, so a slow machine cannot fail it. */
  @Test
  void delaysLoginsAfterFiveWrongPasswords() {
    String url = "jdbc:" + cluster.getSqlUrl().replaceFirst("//.*@", "//");
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
      Sql.assertSqlState("28P01", () -> DriverManager.getConnection(url, "forgetful", "wrong"));
    }
    assertThat(stopwatch.elapsed().toSeconds()).isGreaterThanOrEqualTo(4);
  }

  @Test
  void readOnlyRoleOnlyReads() throws SQLException {
    try (Connection reader = createRoleAndConnect("reader", "")) {
      assertThat(Sql.queryColumn(reader, "SELECT count(*) FROM prices WHERE id < 0"))
          .containsExactly("0");
      for (String sql :
          List.of(
              "INSERT INTO prices VALUES (1)",
              "DELETE FROM prices",
              "CREATE TABLE other (id integer)",
              "CREATE VIEW other AS SELECT 1",
              "ALTER TABLE prices ADD note text",
              "DROP TABLE IF EXISTS prices",
              "DECOMMISSION NODE 0",
              "DISCARD LOST PARTITIONS 0",
              "ACCEPT PARTITIONS 0",
              "CREATE ROLE other",
              "ALTER ROLE reader ACCESS admin",
              "ALTER ROLE admin PASSWORD 'x'",
              "DROP ROLE reader")) {
        assertSqlState("42501", () -> Sql.execute(reader, sql));
      }
      assertSqlState("42501", () -> Sql.copyIn(reader, "COPY prices FROM STDIN", "1\n"));
      Sql.execute(reader, "DROP TABLE IF EXISTS notes");
      Sql.execute(reader, "CREATE TEMP TABLE notes AS SELECT 1 AS id");
      Sql.execute(reader, "INSERT INTO notes VALUES (2)");
      assertThat(Sql.queryColumn(reader, "SELECT has_table_privilege('prices', 'INSERT')"))
          .containsExactly("f");
    }
  }

  @Test
  void loaderWritesRowsUntilDemoted() throws SQLException {
    try (Connection loader = createRoleAndConnect("nightly", "ACCESS loader")) {
      Sql.execute(loader, "INSERT INTO prices VALUES (10)");
      assertSqlState("42501", () -> Sql.execute(loader, "DROP TABLE prices"));
      loader.setAutoCommit(false);
      Sql.execute(loader, "INSERT INTO prices VALUES (11)");
      Sql.execute(admin, "ALTER ROLE nightly ACCESS read_only");
      assertSqlState("42501", loader::commit);
      assertThat(Sql.queryColumn(loader, "SELECT id FROM prices")).containsExactly("10");
    }
  }

  @Test
  void droppedRoleLosesItsSessionsEvenIfRecreated() throws SQLException {
    try (Connection leaver = createRoleAndConnect("leaver", "ACCESS admin")) {
      Sql.execute(leaver, "CREATE ROLE successor");
      Sql.execute(admin, "DROP ROLE leaver");
      assertSqlState("42501", () -> Sql.execute(leaver, "SELECT * FROM prices"));
      assertSqlState("28P01", () -> openConnection("leaver", PASSWORD));
      Sql.execute(admin, "CREATE ROLE leaver ACCESS admin");
      assertSqlState("42501", () -> Sql.execute(leaver, "SELECT * FROM prices"));
      assertSqlState("28P01", () -> openConnection("leaver", PASSWORD));
    }
  }

  @Test
  void memberWritesWithTheAccessOfItsGroupUntilRevoked() throws SQLException {
    Sql.execute(admin, "CREATE ROLE engineers ACCESS loader; CREATE ROLE team IN ROLE engineers");
    try (Connection member = createRoleAndConnect("member", "IN ROLE team")) {
      member.setAutoCommit(false);
      Sql.execute(member, "INSERT INTO prices VALUES (20)");
      Sql.execute(admin, "REVOKE engineers FROM team");
      assertSqlState("42501", member::commit);
    }
    Sql.execute(admin, "ALTER ROLE member NOLOGIN");
    assertSqlState("28000", () -> openConnection("member", PASSWORD));
  }

  @Test
  void onlyTheAdminOptionAllowsChangingMembers() throws SQLException {
    Sql.execute(admin, "CREATE ROLE buyers; CREATE ROLE newcomer");
    try (Connection manager = createRoleAndConnect("manager", "IN ROLE buyers")) {
      assertSqlState("42501", () -> Sql.execute(manager, "GRANT buyers TO newcomer"));
      assertSqlState("42501", () -> Sql.execute(manager, "GRANT pg_write_all_data TO manager"));
      assertSqlState("42501", () -> Sql.execute(manager, "ALTER ROLE CURRENT_USER SUPERUSER"));

      Sql.execute(admin, "GRANT buyers TO manager WITH ADMIN OPTION");
      Sql.execute(manager, "GRANT buyers TO newcomer");
      manager.setAutoCommit(false);
      Sql.execute(manager, "REVOKE buyers FROM newcomer");
      Sql.execute(admin, "REVOKE ADMIN OPTION FOR buyers FROM manager");
      assertSqlState("42501", manager::commit);
    }
    assertThat(Sql.queryColumn(admin, "SELECT pg_has_role('newcomer', 'buyers', 'MEMBER')"))
        .containsExactly("t");
  }

  @Test
  void roleChangesOwnPasswordAndDefaults() throws SQLException {
    try (Connection analyst = createRoleAndConnect("analyst", "IN ROLE analysts")) {
      // The driver sends a SCRAM verifier, as psql's password command does.
      analyst.unwrap(PGConnection.class).alterUserPassword("analyst", "new".toCharArray(), null);
      Sql.execute(analyst, "ALTER ROLE analyst SET cohash.answer_mode = explicit");
      assertSqlState(
          "22023", () -> Sql.execute(analyst, "ALTER ROLE analyst SET cohash.sample_percent = 0"));
      assertSqlState(
          "25P01", () -> Sql.execute(analyst, "ALTER ROLE analyst SET cohash.batch_id = 'x'"));
    }
    assertSqlState("28P01", () -> openConnection("analyst", PASSWORD));
    try (Connection analyst = openConnection("analyst", "new")) {
      Sql.execute(analyst, "SET cohash.answer_mode = exact; RESET ALL");
      assertThat(Sql.queryColumn(analyst, "SHOW cohash.answer_mode")).containsExactly("explicit");
    }
    assertThat(Sql.queryColumn(admin, "SELECT rolconfig FROM pg_roles WHERE rolname = 'analyst'"))
        .containsExactly("{cohash.answer_mode=explicit,cohash.deadline=2min}");
    Sql.execute(admin, "ALTER ROLE analyst RESET ALL");
    try (Connection analyst = openConnection("analyst", "new")) {
      assertThat(Sql.queryColumn(analyst, "SHOW cohash.answer_mode"))
          .containsExactly("best_effort");
    }
  }

  @Test
  void refusesInvalidDefinitions() throws SQLException {
    assertSqlState("42710", () -> Sql.execute(admin, "CREATE ROLE admin"));
    assertSqlState("42501", () -> Sql.execute(admin, "DROP ROLE admin"));
    assertSqlState("42704", () -> Sql.execute(admin, "DROP ROLE nobody"));
    assertSqlState("22023", () -> Sql.execute(admin, "CREATE ROLE bad ACCESS root"));
    assertSqlState("22023", () -> Sql.execute(admin, "CREATE ROLE bad PASSWORD ''"));
    assertSqlState(
        "22023", () -> Sql.execute(admin, "CREATE ROLE bad PASSWORD 'SCRAM-SHA-256$1:x'"));
    assertSqlState("0A000", () -> Sql.execute(admin, "CREATE ROLE bad CREATEDB PASSWORD 'x'"));
    Sql.execute(admin, "DROP ROLE IF EXISTS nobody");
  }

  @Test
  void storesNoPassword() throws SQLException, IOException {
    createRoleAndConnect("stored", "").close();
    try (Stream<Path> paths = Files.walk(directory.resolve("coordinator"))) {
      List<String> contents = new ArrayList<>();
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
      assertThat(contents.stream().anyMatch(text -> text.contains("SCRAM-SHA-256$"))).isTrue();
      assertThat(contents.stream().anyMatch(text -> text.contains(PASSWORD))).isFalse();
    }
  }

  private static Connection createRoleAndConnect(String name, String options) throws SQLException {
    Sql.execute(admin, "CREATE ROLE %s LOGIN PASSWORD '%s' %s".formatted(name, PASSWORD, options));
    Sql.execute(admin, "ALTER ROLE %s SET cohash.deadline = '2min'".formatted(name));
    return openConnection(name, PASSWORD);
  }

  private static Connection openConnection(String name, String password) throws SQLException {
    int port = URI.create(cluster.getSqlUrl()).getPort();
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/cohash", name, password);
  }
}
