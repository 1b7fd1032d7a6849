package dev.cohash.system;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two databases differ only in what the role maria cannot read, now or at an earlier version, and
 * have equal row counts. All her rows, bounds, notices, plans and errors must be equal. {@code
 * -Dseed=N} selects other data and statements.
 */
final class NonInterferenceTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROW_COUNT = 600;
  private static final String SECRET_PREFIX = "classified";

  /** These describe processes and times, so they are only searched for the secret texts. */
  private static final Set<String> VOLATILE_RELATIONS =
      Set.of("pg_catalog.pg_stat_activity", "pg_catalog.pg_database");

  private static final String SCHEMA =
      """
      CREATE SCHEMA hr; SET search_path = hr;
      CREATE TABLE teams (team text PRIMARY KEY, manager text) DISTRIBUTED REPLICATED;
      CREATE TABLE grades (grade integer PRIMARY KEY, amount integer) DISTRIBUTED REPLICATED;
      CREATE TABLE staff (id integer PRIMARY KEY, team text REFERENCES teams, grade integer,
        amount integer, note text CHECK (note <> 'invalid' OR grade >= 0));
      CREATE TABLE accounts (account text PRIMARY KEY, id integer) COLOCATE WITH staff (id) ON DELETE CASCADE;
      CREATE TABLE payments (payment integer PRIMARY KEY, account text) COLOCATE WITH accounts (account);
      CREATE TABLE pay (id integer PRIMARY KEY, grade integer, amount numeric(12,2), day date);
      CREATE TABLE bonus (id integer PRIMARY KEY, grade integer, amount integer, day date);
      CREATE VIEW own AS SELECT id, grade, amount, note FROM staff JOIN teams USING (team) WHERE manager = current_user;
      CREATE VIEW even AS SELECT id, grade, 1000000 / amount AS amount, note FROM staff WHERE id IN (SELECT id FROM own);
      CREATE VIEW masked AS SELECT id, grade, CASE WHEN id % 2 = 0 THEN amount END AS amount,
        CASE WHEN id % 2 = 0 THEN note END AS note FROM staff;
      CREATE VIEW directory AS SELECT id, grade, id AS amount, grade AS note FROM staff;
      CREATE ROLE payroll IN ROLE analysts; GRANT USAGE ON SCHEMA hr TO payroll""";

  private static final String MASKING =
      """
      BEGIN;
      UPDATE pay SET amount = id * 1.25, day = date '2024-01-01' + id;
      UPDATE grades SET amount = grade;
      DELETE FROM teams WHERE manager = 'former';
      GRANT SELECT ON pay, grades TO payroll;
      COMMIT;
      CREATE ROLE maria PASSWORD 'test' IN ROLE payroll; ALTER ROLE maria SET cohash.deadline = '2min';
      ALTER ROLE maria SET search_path = hr;
      GRANT SELECT ON own, even, masked, directory TO maria;
      GRANT SELECT (id, team, grade), UPDATE (grade, team), DELETE ON staff TO maria""";

  private static final List<String> VIEWS = List.of("own", "even", "masked", "directory");

  private static final List<String> CONDITIONS =
      List.of(
          "1 / amount >= 0",
          "amount::smallint > %d",
          "note::integer > %d",
          "amount > %d",
          "id = %d AND amount > 5",
          "grade = 1 OR id < %d",
          "sqrt(amount) > 3",
          "EXISTS (SELECT 1 WHERE note::date IS NULL)",
          "amount IN (SELECT amount * 1000000 FROM grades)");

  private static final List<String> VIEW_STATEMENTS =
      List.of(
          "SELECT count(*), max(amount) FROM %s WHERE %s",
          "SELECT grade, sum(amount) FROM %s WHERE %s GROUP BY 1",
          "SELECT count(*) FROM (SELECT *, rank() OVER (ORDER BY id) FROM %s) r WHERE %s",
          "SELECT count(*) FROM (SELECT grade AS level FROM grades) g JOIN %s ON level = grade AND %s",
          "EXPLAIN SELECT count(*) FROM %s WHERE %s",
          "CREATE TEMP TABLE copied AS SELECT id FROM %s WHERE %s",
          "DELETE FROM staff WHERE id IN (SELECT id FROM %s WHERE %s)");

  private static final List<String> FAILING_STATEMENTS =
      List.of(
          "SELECT amount FROM staff",
          "TABLE accounts",
          "SELECT count(*) FROM staff a JOIN staff b USING (amount)",
          "DELETE FROM staff WHERE id = 7",
          "UPDATE staff SET team = 'absent' WHERE id = 7",
          "UPDATE staff SET grade = -1 WHERE id = 8",
          "UPDATE staff SET grade = 1 / (id - 9) WHERE id = 9",
          "MERGE INTO staff USING (VALUES (7, 1), (7, 2)) v (id, grade) ON staff.id = v.id WHEN MATCHED THEN UPDATE SET grade = v.grade",
          "UPDATE staff SET grade = amount",
          "UPDATE staff SET grade = 1 RETURNING note",
          "MERGE INTO staff USING (VALUES (0)) v (n) ON amount = n WHEN MATCHED THEN DO NOTHING",
          "CREATE UNIQUE INDEX ON staff (amount)",
          "SET LOCAL cohash.answer_mode = exact; WITH RECURSIVE r AS (SELECT note::integer AS n FROM own UNION SELECT n FROM r) TABLE r");

  private static final List<String> ESTIMATES =
      List.of(
          "SELECT min(amount), max(amount), sum(amount), avg(amount), max(day) FROM pay",
          "SELECT sum(amount), count(*) FROM pay WHERE amount > 400",
          "SELECT grade, sum(amount), min(day) FROM pay GROUP BY 1",
          "SELECT sum(amount) FROM pay WHERE id = 3",
          "SELECT max(g.amount), sum(g.amount) FROM pay JOIN grades g USING (grade)",
          "SELECT count(DISTINCT amount), percentile_cont(0.9) WITHIN GROUP (ORDER BY amount) FROM pay",
          "SELECT team, count(*) FROM staff JOIN pay USING (id) GROUP BY 1");

  private record Observation(String sql, String outcome) {}

  @Test
  void showsARoleNothingOfWhatItCannotRead(@TempDir Path directory) throws Exception {
    List<Observation> first = observeDatabase(directory.resolve("first"), 2 * SEED);
    List<Observation> second = observeDatabase(directory.resolve("second"), 2 * SEED + 1);

    assertThat(second).hasSameSizeAs(first);
    SoftAssertions.assertSoftly(
        softly -> {
          for (int index = 0; index < first.size(); index++) {
            softly.assertThat(second.get(index)).as("seed %d", SEED).isEqualTo(first.get(index));
          }
        });
    for (String expected : List.of("approximate", "exact", "22P02", "23503", "42501", "53000")) {
      assertThat(first).anyMatch(observation -> observation.outcome().contains(expected));
    }
  }

  private static List<Observation> observeDatabase(Path directory, long secretSeed)
      throws IOException, SQLException {
    List<Observation> observations = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(Files.createDirectory(directory), 5, 40);
        Connection admin = cluster.openConnection()) {
      execute(admin, SCHEMA);
      loadRows(admin, new Random(secretSeed));
      execute(admin, MASKING);
      try (Connection maria = connectAsMaria(cluster)) {
        awaitBounds(maria);
        observeFailures(maria, observations);
        for (String sql : listStatements(new Random(SEED))) {
          execute(maria, "BEGIN");
          observations.add(observeStatement(maria, sql));
          execute(maria, "ROLLBACK");
        }
        observeSystemViews(maria, observations);

        // Her bounds of pay are measured, but no replica can measure some partitions of bonus.
        execute(admin, "UPDATE bonus SET amount = id, day = date '2024-01-01'");
        cluster.awaitReplication();
        cluster.stopNode(0);
        cluster.stopNode(1);
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> queryColumn(admin, "SELECT 1 FROM cohash.nodes WHERE reachable").size() == 3);
        for (String sql : ESTIMATES) {
          observations.add(observeStatement(maria, sql));
        }
        for (String view : VIEWS) {
          observations.add(observeStatement(maria, "SELECT max(amount), count(*) FROM " + view));
        }
        execute(admin, "GRANT SELECT ON bonus TO maria");
        observations.add(
            observeStatement(maria, "SELECT min(amount), max(amount), max(day) FROM bonus"));
      }
    }
    return observations;
  }

  /** The staff with even ids are in her team. Employee 7 has an account with a payment. */
  private static void loadRows(Connection admin, Random secrets) throws SQLException {
    String account = createSecretText(secrets);
    String staffRows =
        IntStream.rangeClosed(1, ROW_COUNT)
            .mapToObj(
                id ->
                    id % 2 == 0
                        ? "(%d, 'sales', %d, %1$d, '%s')"
                            .formatted(id, id % 5, id == 8 ? "invalid" : id)
                        : "(%d, 'legal', %d, %d, '%s')"
                            .formatted(
                                id, id % 5, createSecretNumber(secrets), createSecretText(secrets)))
            .collect(joining(", "));
    execute(
        admin,
        """
        INSERT INTO teams VALUES ('sales', 'maria'), ('legal', '%s'), ('%s', 'other'), ('%s', 'former');
        INSERT INTO grades SELECT grade, %d + grade FROM generate_series(0, 4) grade;
        INSERT INTO staff VALUES %s;
        INSERT INTO accounts VALUES ('%s', 7); INSERT INTO payments VALUES (1, '%6$s')"""
            .formatted(
                createSecretText(secrets),
                createSecretText(secrets),
                createSecretText(secrets),
                secrets.nextInt(1_000, 1_000_000),
                staffRows,
                account));
    for (String table : List.of("pay", "bonus")) {
      execute(
          admin,
          IntStream.rangeClosed(1, ROW_COUNT)
              .mapToObj(
                  id ->
                      "(%d, %d, %d / 7.0, date '2024-01-01' + %d)"
                          .formatted(
                              id,
                              id % 5,
                              createSecretNumber(secrets),
                              secrets.nextInt(-9_000, 9_000)))
              .collect(joining(", ", "INSERT INTO " + table + " VALUES ", "")));
    }
  }

  /** The few values that fail a condition are in different rows of the two databases. */
  private static int createSecretNumber(Random secrets) {
    return secrets.nextInt(4) == 0 ? secrets.nextInt(-1, 1) : secrets.nextInt(1_000_000);
  }

  private static String createSecretText(Random secrets) {
    return SECRET_PREFIX + secrets.nextInt(100_000, 1_000_000);
  }

  private static void awaitBounds(Connection maria) throws SQLException {
    execute(maria, "SET cohash.sample_percent = 10");
    String sql = "SELECT max(p.amount + g.amount) AS top FROM pay p JOIN grades g USING (grade)";
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> queryRows(maria, sql).getFirst().get("top_high") != null);
    execute(maria, "RESET cohash.sample_percent");
  }

  /** Keys are checked at the commit, by a coordinator or, in a large write, by the nodes. */
  private static void observeFailures(Connection maria, List<Observation> observations)
      throws SQLException {
    try (NodeWrites nodeWrites = new NodeWrites()) {
      for (boolean isForced : List.of(false, true)) {
        nodeWrites.setForced(isForced);
        for (String sql : FAILING_STATEMENTS) {
          observations.add(observeStatement(maria, sql));
        }
      }
    }
  }

  private static List<String> listStatements(Random random) {
    List<String> statements = new ArrayList<>();
    statements.add(
        "EXPLAIN SELECT count(*) FROM pay a JOIN pay b USING (amount) WHERE a.amount > 5000");
    for (int count = 0; count < 120; count++) {
      String condition = pickItem(CONDITIONS, random).formatted(random.nextInt(ROW_COUNT));
      statements.add(
          pickItem(VIEW_STATEMENTS, random).formatted(pickItem(VIEWS, random), condition));
    }
    for (int version = 1; version <= 6; version++) {
      for (String relation : List.of("pay", "grades", "own", "directory")) {
        statements.add(
            "SET LOCAL cohash.load_version = %d; SELECT max(amount) FROM %s"
                .formatted(version, relation));
      }
    }
    return statements;
  }

  private static String pickItem(List<String> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private static void observeSystemViews(Connection maria, List<Observation> observations)
      throws SQLException {
    List<String> names =
        queryColumn(
            maria,
            """
            SELECT nspname || '.' || relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE nspname IN ('pg_catalog', 'information_schema', 'cohash') ORDER BY 1""");
    assertThat(names).contains("cohash.queries", "pg_catalog.pg_class");
    for (String name : names) {
      Observation observation = observeStatement(maria, "TABLE " + name);
      assertThat(observation.outcome()).as(name).doesNotContain(SECRET_PREFIX);
      if (!name.startsWith("cohash.") && !VOLATILE_RELATIONS.contains(name)) {
        observations.add(observation);
      }
    }
  }

  private static Observation observeStatement(Connection connection, String sql)
      throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      boolean hasRows = statement.execute(sql);
      while (hasRows || statement.getUpdateCount() >= 0) {
        lines.addAll(
            hasRows
                ? formatRows(statement.getResultSet())
                : List.of("count " + statement.getUpdateCount()));
        hasRows = statement.getMoreResults();
      }
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        lines.add(notice.getMessage());
      }
    } catch (SQLException e) {
      lines.add(e.getSQLState() + " " + e.getMessage());
    }
    return new Observation(sql, String.join("\n", lines));
  }

  private static List<String> formatRows(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      List<String> values = new ArrayList<>();
      for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
        values.add(rows.getString(index));
      }
      lines.add(values.toString());
    }
    return lines.stream().sorted().toList();
  }

  private static Connection connectAsMaria(TestCluster cluster) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("preferQueryMode", "simple");
    return SqlUrl.openConnection(cluster.getSqlUrl().replace("admin:", "maria:"), properties);
  }
}
