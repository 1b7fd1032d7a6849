package dev.cohash.system;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Privileges beside estimates, other sessions and backups. privileges.test has what PostgreSQL
 * decides.
 */
final class PrivilegeTest {
  /** Buyer 7 is split. The views hide the costs from 900,000 up, and the fees of 777. */
  private static final String SETUP =
      """
      CREATE ROLE team IN ROLE analysts; CREATE ROLE maria PASSWORD 'test' IN ROLE team;
      ALTER ROLE maria SET cohash.deadline = '2min';
      CREATE SCHEMA AUTHORIZATION maria; ALTER SCHEMA maria SET (max_rows = 100);
      CREATE SCHEMA finance; SET search_path = finance; GRANT USAGE ON SCHEMA finance TO team;
      CREATE TABLE deals (deal text PRIMARY KEY, manager text) DISTRIBUTED REPLICATED;
      CREATE TABLE buyers (buyer integer PRIMARY KEY) DISTRIBUTED BY (buyer) WITH (split_threshold = 100);
      CREATE TABLE costs (id integer PRIMARY KEY, buyer integer, deal text REFERENCES deals, cost integer)
        COLOCATE WITH buyers (buyer);
      INSERT INTO deals VALUES ('open', 'maria'), ('closed', 'pablo'), ('unannounced', 'pablo');
      INSERT INTO buyers SELECT * FROM generate_series(1, 1000);
      INSERT INTO costs SELECT i, CASE WHEN i > 500 THEN 7 ELSE i END,
        CASE i % 2 WHEN 0 THEN 'open' ELSE 'closed' END, i + i % 2 * 900000 FROM generate_series(1, 1000) i;
      CREATE VIEW own AS SELECT id, cost FROM costs JOIN deals USING (deal) WHERE manager = current_user;
      CREATE VIEW cheap AS SELECT id, cost FROM costs WHERE md5(deal) = md5('open');
      CREATE VIEW ids AS SELECT id FROM costs;
      CREATE TABLE fees (id integer PRIMARY KEY, deal text REFERENCES deals, fee integer) DISTRIBUTED BY (id);
      INSERT INTO fees SELECT i, CASE i % 2 WHEN 0 THEN 'open' ELSE 'closed' END,
        CASE WHEN i % 2 = 1 THEN 777 WHEN i % 10 > 0 THEN 3 END FROM generate_series(1, 4000) i;
      CREATE VIEW open_fees AS SELECT deal, fee FROM fees WHERE md5(deal) = md5('open');
      CREATE VIEW low_fees AS SELECT fee FROM fees WHERE fee < (SELECT avg(fee) FROM fees);
      CREATE VIEW fee_digits AS SELECT fee % 10 AS digit FROM fees;
      CREATE VIEW open_deals AS SELECT deal FROM deals WHERE manager = 'maria';
      GRANT INSERT ON fees TO team;
      GRANT SELECT ON open_fees, low_fees, fee_digits, open_deals TO team;
      GRANT SELECT ON own, cheap, ids TO team; GRANT SELECT (deal) ON costs TO team""";

  private static TestCluster cluster;
  private static Connection admin;
  private Connection maria;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 8);
    admin = cluster.openConnection();
    execute(admin, SETUP);
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    admin.close();
    cluster.close();
  }

  @BeforeEach
  void openSession() throws SQLException {
    maria = connectAsMaria(cluster);
  }

  @AfterEach
  void closeSession() throws SQLException {
    maria.close();
    execute(admin, "DROP TABLE IF EXISTS maria.drafts");
  }

  @Test
  void givesNoBoundsOfHiddenRows() throws SQLException {
    String query = "SELECT max(cost) FROM finance.own";
    assertThat(queryRows(maria, query).getFirst())
        .containsEntry("max_high", "1000")
        .containsEntry("_answer", "exact");
    assertSqlState("42501", () -> execute(maria, "EXPLAIN " + query));

    execute(maria, "SET cohash.sample_percent = 50");
    assertSqlState("53000", () -> execute(maria, query)).hasMessageContaining("hides rows");
    assertThat(queryRows(maria, "SELECT sum(id % 7) FROM finance.ids").getFirst())
        .containsEntry("_answer", "approximate");
    execute(maria, "SET cohash.answer_mode = explicit");
    assertSqlState(
        "53000",
        () -> execute(maria, "SELECT cohash_answer(), cohash_high(max(cost)) FROM finance.own"));
  }

  @Test
  void estimatesFromVisibleRowsOnly() throws SQLException {
    execute(maria, "SET cohash.sample_percent = 50");
    Map<String, String> row =
        queryRows(maria, "SELECT sum(fee), max(fee), avg(fee) FROM finance.open_fees").getFirst();
    assertThat(row)
        .containsEntry("_answer", "approximate")
        .containsEntry("max", null)
        .containsEntry("max_low", "3")
        .containsEntry("max_high", null)
        .containsEntry("sum_high", null)
        .containsEntry("avg_high", null);
    assertThat(Double.parseDouble(row.get("sum"))).isCloseTo(4800, withinPercentage(20));
    assertThat(queryColumn(maria, "SELECT deal, count(*) FROM finance.open_fees GROUP BY deal"))
        .containsExactly("open");
    assertThat(
            queryColumn(
                maria, "SELECT fee, count(*) FROM finance.open_fees WHERE fee > 770 GROUP BY fee"))
        .containsOnlyNulls();
    assertSqlState("42501", () -> execute(maria, "EXPLAIN TABLE finance.open_fees"));

    execute(maria, "BEGIN; INSERT INTO finance.fees VALUES (0, NULL, 1)");
    assertSqlState("53000", () -> execute(maria, "SELECT sum(fee) FROM finance.open_fees"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "finance.cheap",
        "finance.low_fees",
        "finance.fee_digits",
        "finance.low_fees, finance.open_fees",
        "finance.open_fees JOIN finance.open_deals USING (deal)",
        "finance.open_fees JOIN finance.ids ON id = fee"
      })
  void refusesEstimateThatCouldListHiddenRowsOrSplitKeys(String from) throws SQLException {
    execute(maria, "SET cohash.sample_percent = 50");
    assertSqlState("53000", () -> execute(maria, "SELECT count(*) FROM " + from))
        .hasMessageContaining("hides rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM %s WHERE 1 / (cost - 900001) = 0",
        "SELECT count(*) FROM (SELECT 1 / (cost - 900001) AS ratio FROM %s) r WHERE ratio = 0",
        "SELECT count(*) FROM %s JOIN (VALUES (0)) v (ratio) ON ratio = 1 / (cost - 900001)",
        "SELECT count(*) FROM %s WHERE EXISTS (SELECT 1 WHERE cost::smallint > 0)",
        "SELECT (SELECT count(*) FROM %s WHERE cost::smallint > 0)",
        "SELECT count(cost::smallint) FROM %s WHERE id > 0"
      })
  void evaluatesNoExpressionOnHiddenRows(String query) throws SQLException {
    for (String view : List.of("finance.own", "finance.cheap")) {
      assertThat(queryColumn(maria, query.formatted(view))).containsExactly("500");
    }
  }

  @Test
  void quotesNoHiddenValueInAnErrorOrItsLog() throws SQLException {
    execute(
        admin,
        "CREATE VIEW faulty AS SELECT sum((cost || 'x')::integer) FROM costs WHERE id = 1; GRANT SELECT ON faulty TO team");

    assertSqlState("22P02", () -> execute(maria, "TABLE finance.faulty"))
        .hasMessageNotContaining("900001");
    assertThat(queryColumn(maria, "SELECT detail FROM cohash.queries WHERE sqlstate = '22P02'"))
        .containsExactly("invalid text representation");
  }

  @Test
  void namesNoKeyOfAnUnreadableTable() throws SQLException {
    String query = "SELECT deal, count(*) FROM finance.costs GROUP BY deal";
    try (Connection owner = cluster.openConnection()) {
      execute(owner, "SET cohash.sample_percent = 50");
      assertThat(queryColumn(owner, query)).contains("unannounced");
      assertThat(queryColumn(owner, "SELECT key FROM cohash.split_keys")).containsExactly("7");
    }
    execute(maria, "SET cohash.sample_percent = 50");
    assertThat(queryColumn(maria, query)).containsExactlyInAnyOrder("open", "closed");
    for (String prefix : List.of("unann", "absent")) {
      String probe =
          query.replace("GROUP", "WHERE deal = 'open' OR deal LIKE '%s%%' GROUP".formatted(prefix));
      assertThat(queryRows(maria, probe).getFirst()).containsEntry("_groups_possibly_missing", "t");
    }
    assertThat(queryColumn(maria, "SELECT key FROM cohash.split_keys")).isEmpty();
    assertSqlState("42501", () -> execute(maria, "EXPLAIN " + query));

    execute(admin, "GRANT DELETE ON buyers TO team");
    assertSqlState("42501", () -> execute(maria, "DELETE FROM finance.buyers"));
  }

  /** The replicas' own sums keep the rounding errors of 1e20, which TRUNCATE must not subtract. */
  @Test
  void measuresBoundsAgainAfterAGrant() throws SQLException {
    execute(admin, "CREATE TABLE rates (id integer PRIMARY KEY, rate float8)");
    execute(admin, "INSERT INTO rates SELECT i, 1e20 / i FROM generate_series(1, 800) i");
    execute(admin, "UPDATE rates SET rate = 1.5");
    execute(admin, "GRANT SELECT ON rates TO maria");
    execute(maria, "SET cohash.sample_percent = 50");
    String query = "SELECT max(rate), sum(rate) FROM finance.rates";

    // Each batch changes the partitions while they are measured.
    AtomicInteger rowCount = new AtomicInteger(800);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              execute(
                  admin,
                  "INSERT INTO rates SELECT %d + i, 1.5 FROM generate_series(1, 40) i"
                      .formatted(rowCount.getAndAdd(40)));
              String high = queryRows(maria, query).getFirst().get("max_high");
              assertThat(high).isIn(null, "1.5");
              return high != null;
            });
    assertCoversSum(queryRows(maria, query).getFirst(), 1.5 * rowCount.get());

    execute(
        admin,
        "BEGIN; TRUNCATE rates; INSERT INTO rates SELECT i, 1 FROM generate_series(1, 800) i; COMMIT");
    assertCoversSum(queryRows(maria, query).getFirst(), 800);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER ROLE maria NOLOGIN, ALTER ROLE maria LOGIN",
    "REVOKE CONNECT ON DATABASE cohash FROM PUBLIC, GRANT CONNECT ON DATABASE cohash TO PUBLIC"
  })
  void refusesAVersionFromBeforeTheRoleCouldConnect(String lockSql, String unlockSql)
      throws SQLException {
    execute(admin, lockSql);
    execute(
        admin,
        "CREATE TABLE maria.drafts AS SELECT 4111 AS card; GRANT SELECT ON maria.drafts TO maria");
    String version = queryColumn(admin, "SELECT load_version FROM cohash.cluster").getFirst();
    execute(admin, "UPDATE maria.drafts SET card = 0");
    execute(admin, unlockSql);

    execute(maria, "SET cohash.load_version = " + version);
    assertSqlState("42501", () -> execute(maria, "TABLE drafts"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE maria.drafts SET card = 1 WHERE card > 1",
        "DELETE FROM maria.drafts WHERE card > 1",
        "TRUNCATE maria.drafts; INSERT INTO maria.drafts SELECT i, 1 FROM generate_series(1, 40) i"
      })
  void showsNoValueThatItsOwnTransactionRemoved(String removalSql) throws SQLException {
    execute(
        admin,
        "CREATE TABLE maria.drafts (id integer PRIMARY KEY, card integer); GRANT SELECT ON maria.drafts TO maria");
    execute(admin, "INSERT INTO maria.drafts SELECT i, 1 FROM generate_series(1, 40) i");
    try (NodeWrites nodeWrites = new NodeWrites()) {
      nodeWrites.setForced(true);
      execute(
          admin,
          "BEGIN; INSERT INTO maria.drafts SELECT id + 40, 4111 FROM maria.drafts; %s; COMMIT"
              .formatted(removalSql));
    }
    assertHighestCardIsOne("drafts");
  }

  @Test
  void showsNoValueThatAReplacedFunctionHadMasked() throws SQLException {
    execute(
        admin,
        """
        CREATE TABLE payments (id integer PRIMARY KEY, card integer);
        CREATE FUNCTION mask_card(card integer) RETURNS integer LANGUAGE sql RETURN 0;
        CREATE VIEW paid AS SELECT mask_card(card) AS card FROM payments; GRANT SELECT ON paid TO maria""");
    execute(admin, "INSERT INTO payments SELECT i, 4111 FROM generate_series(1, 80) i");
    execute(admin, "UPDATE payments SET card = 1");
    execute(
        admin,
        "CREATE OR REPLACE FUNCTION mask_card(card integer) RETURNS integer LANGUAGE sql RETURN card");
    assertHighestCardIsOne("finance.paid");
  }

  /** The upper bound is NULL until the nodes have measured the rows. */
  private void assertHighestCardIsOne(String relation) throws SQLException {
    execute(maria, "SET cohash.sample_percent = 50");
    String high =
        await()
            .atMost(Duration.ofMinutes(2))
            .pollDelay(Duration.ZERO)
            .until(
                () ->
                    Optional.ofNullable(
                        queryRows(maria, "SELECT max(card) FROM " + relation)
                            .getFirst()
                            .get("max_high")),
                Optional::isPresent)
            .orElseThrow();
    assertThat(high).isEqualTo("1");
  }

  private static void assertCoversSum(Map<String, String> row, double expected) {
    assertThat(Double.valueOf(row.get("sum_low"))).isBetween(expected / 2, expected);
    assertThat(Double.valueOf(row.get("sum_high"))).isBetween(expected, expected * 2);
  }

  @Test
  void checksAWriteAgainAtItsCommit() throws SQLException {
    execute(admin, "CREATE TABLE notes (id integer); GRANT INSERT ON notes TO maria");
    execute(maria, "BEGIN; INSERT INTO finance.notes VALUES (1)");
    execute(admin, "GRANT SELECT ON notes TO maria");
    execute(
        maria, "COMMIT; BEGIN; CREATE VIEW one AS SELECT 1; INSERT INTO finance.notes VALUES (2)");
    execute(admin, "REVOKE INSERT ON notes FROM maria");

    assertSqlState("42501", () -> execute(maria, "COMMIT"));
    assertThat(queryColumn(maria, "TABLE finance.notes")).containsExactly("1");
  }

  @Test
  void endsTheAccessOfAnUncommittedGrantOrAnAssumedRole() throws SQLException {
    execute(
        admin,
        "CREATE ROLE keeper ROLE maria; CREATE TABLE plans (id integer); ALTER TABLE plans OWNER TO keeper");
    try (Connection other = connectAsMaria(cluster)) {
      execute(maria, "BEGIN; GRANT SELECT ON finance.plans TO maria");
      execute(other, "SET ROLE keeper; RESET ALL");
      assertSqlState("42501", () -> execute(other, "ALTER ROLE keeper PASSWORD 'mine'"));
      execute(admin, "REVOKE keeper FROM maria");

      assertSqlState("42501", () -> execute(maria, "TABLE finance.plans"));
      assertSqlState("42501", () -> execute(other, "SELECT 1"));
      execute(other, "DISCARD ALL");
      assertSqlState("42501", () -> execute(other, "SET ROLE admin"));
      assertSqlState("42501", () -> execute(other, "SELECT set_config('role', 'admin', false)"));
      assertThat(queryColumn(other, "SELECT current_user")).containsExactly("maria");
    }
  }

  @Test
  void letsNoMemberRemoveThePrivilegesOfItsGroup()
      throws SQLException, IOException, InterruptedException {
    execute(maria, "DROP OWNED BY team; REVOKE SELECT ON finance.own FROM team");

    assertThat(
            cluster.runClient(
                "psql",
                "-XAt",
                "-vON_ERROR_STOP=1",
                cluster.getSqlUrl(),
                "-c",
                "\\ddp",
                "-c",
                "\\dp finance.*",
                "-c",
                "\\dn+",
                "-c",
                "\\du+"))
        .contains("finance|own|view|admin=arwdDxt/admin\nteam=r/admin", "team=U/admin");
  }

  @Test
  void appliesNoEarlierVersionOfARowFilter() throws SQLException {
    String query = "SELECT count(*) FROM finance.own";
    execute(
        maria,
        "SET cohash.load_version = " + queryRows(maria, query).getFirst().get("_load_version"));
    assertThat(queryColumn(maria, query)).containsExactly("500");
    execute(admin, "UPDATE deals SET manager = 'ines' WHERE deal = 'closed'");

    assertSqlState("42501", () -> execute(maria, query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          people | SELECT 1 | GRANT SELECT ON people TO maria
          people | GRANT SELECT (id) ON people TO maria | GRANT SELECT (ssn) ON people TO maria
          people | SELECT 1 | GRANT pg_read_all_data TO maria
          people | SELECT 1 | ALTER TABLE people OWNER TO maria
          people | GRANT SELECT ON people TO maria; REVOKE USAGE ON SCHEMA hr FROM maria | GRANT USAGE ON SCHEMA hr TO team
          listed | CREATE VIEW listed AS TABLE people | GRANT SELECT ON listed TO maria
          listed | CREATE VIEW listed AS SELECT id FROM people; GRANT SELECT ON listed TO maria | CREATE OR REPLACE VIEW listed AS TABLE people
          """)
  void pinsOnlyVersionsThatTheRoleCouldRead(String relation, String setupSql, String grantSql)
      throws SQLException {
    String query = "SELECT ssn FROM hr." + relation;
    execute(
        admin,
        """
        CREATE SCHEMA hr; SET search_path = hr; GRANT USAGE ON SCHEMA hr TO maria;
        CREATE TABLE people (id integer PRIMARY KEY, ssn text, note text);
        INSERT INTO people VALUES (1, 'secret')""");
    try {
      execute(admin, setupSql);
      String secretVersion = queryRows(admin, "TABLE people").getFirst().get("_load_version");
      execute(admin, "UPDATE people SET ssn = 'masked'");
      execute(admin, grantSql);
      String maskedVersion = queryRows(maria, query).getFirst().get("_load_version");
      execute(admin, "UPDATE people SET ssn = 'latest'");

      execute(maria, "SET cohash.load_version = " + secretVersion);
      assertSqlState("42501", () -> execute(maria, query));
      assertSqlState("42501", () -> execute(maria, "CREATE TEMP TABLE copied AS " + query));
      execute(maria, "SET cohash.load_version = " + maskedVersion);
      assertThat(queryColumn(maria, query)).containsExactly("masked");
    } finally {
      execute(
          admin,
          "DROP SCHEMA hr CASCADE; REVOKE pg_read_all_data FROM maria; SET search_path = finance");
    }
  }

  @Test
  void appliesADefaultRoleOnlyToAMember() throws SQLException {
    for (Map.Entry<String, String> entry : Map.of("team", "team", "admin", "maria").entrySet()) {
      execute(maria, "ALTER ROLE maria SET role = " + entry.getKey());
      try (Connection other = connectAsMaria(cluster)) {
        assertThat(queryColumn(other, "SELECT current_user")).containsExactly(entry.getValue());
      } finally {
        execute(maria, "ALTER ROLE maria RESET role");
      }
    }
  }

  @Test
  void stopsAWriteOnTheNodesAtTheMaximumDeadline() throws SQLException {
    execute(maria, "CREATE TABLE drafts AS SELECT * FROM generate_series(1, 100) id");
    execute(admin, "ALTER ROLE maria SET cohash.max_deadline = '3s'");
    try (NodeWrites nodeWrites = new NodeWrites()) {
      nodeWrites.setForced(true);
      String sql =
          """
          INSERT INTO drafts SELECT id FROM drafts, generate_series(1, 10000) a, generate_series(1, 10000) b
          WHERE md5((id + a + b)::text) = ''""";
      assertSqlState("53000", () -> execute(maria, sql))
          .hasMessageContaining("cohash.max_deadline");
    } finally {
      execute(admin, "ALTER ROLE maria RESET cohash.max_deadline");
    }
  }

  @Test
  void enforcesTheQuotaOfASchema() throws SQLException {
    execute(
        maria,
        "BEGIN; SET LOCAL cohash.batch_id = 'mine'; CREATE TABLE drafts AS SELECT * FROM generate_series(1, 100); COMMIT");
    assertSqlState(
        "53100",
        () -> execute(maria, "CREATE TABLE extra AS SELECT 1 AS id DISTRIBUTED REPLICATED"));
    assertSqlState("53100", () -> execute(maria, "INSERT INTO drafts VALUES (0)"));
    assertSqlState("53100", () -> execute(admin, "ALTER TABLE deals SET SCHEMA maria"));

    execute(maria, "TRUNCATE drafts; INSERT INTO drafts VALUES (0)");
    assertThat(queryColumn(maria, "TABLE drafts")).containsExactly("0");
  }

  @Test
  void keepsPrivilegesAcrossARestartAndARestore(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster source = TestCluster.start(directory.resolve("source"), 2, 8);
        Connection connection = source.openConnection()) {
      execute(connection, SETUP);
    }
    try (TestCluster source = TestCluster.start(directory.resolve("source"), 2, 8);
        Connection connection = source.openConnection()) {
      assertAccessOfMaria(source);
      execute(connection, "BACKUP TO '%s'".formatted(directory.resolve("backup")));
    }
    try (TestCluster target = TestCluster.start(directory.resolve("target"), 2, 8);
        Connection connection = target.openConnection()) {
      execute(connection, "CREATE ROLE team");
      execute(connection, "RESTORE FROM '%s'".formatted(directory.resolve("backup")));
      assertAccessOfMaria(target);

      execute(connection, "REVOKE CONNECT ON DATABASE cohash FROM PUBLIC");
      assertSqlState("42501", () -> connectAsMaria(target));
    }
  }

  private static void assertAccessOfMaria(TestCluster target) throws SQLException {
    try (Connection connection = connectAsMaria(target)) {
      assertThat(queryColumn(connection, "SELECT count(*) FROM finance.own"))
          .containsExactly("500");
      assertThat(queryColumn(connection, "SELECT count(deal) FROM finance.costs"))
          .containsExactly("1000");
      assertSqlState("42501", () -> execute(connection, "SELECT cost FROM finance.costs"));
      assertSqlState(
          "53100", () -> execute(connection, "CREATE TABLE copied AS TABLE finance.own"));
    }
  }

  private static Connection connectAsMaria(TestCluster target) throws SQLException {
    return SqlUrl.openConnection(target.getSqlUrl().replace("admin:", "maria:"));
  }
}
