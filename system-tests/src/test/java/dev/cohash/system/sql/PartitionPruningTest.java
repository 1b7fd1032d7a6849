package dev.cohash.system.sql;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares pruned queries with the same queries on temporary copies, which have no partitions. */
class PartitionPruningTest {
  private static final Pattern EXECUTION_COUNTS =
      Pattern.compile("executions=(\\d+) hedges=(\\d+)");

  /** Customer 1 is split. Customers 2 to 99 have 3 orders, and customer 100 has none. */
  private static final String SETUP =
      """
      CREATE TABLE c (id integer PRIMARY KEY, tier integer) DISTRIBUTED BY (id) WITH (split_threshold = 50);
      CREATE TABLE o (oid bigint PRIMARY KEY, id integer REFERENCES c) COLOCATE WITH c (id);
      CREATE TABLE l (oid bigint REFERENCES o, amount integer) COLOCATE WITH o (oid);
      CREATE TABLE pair (a varchar(9), b date, PRIMARY KEY (a, b)) DISTRIBUTED BY (a, b);
      CREATE TABLE price (p numeric(9,2), n integer) DISTRIBUTED BY (p);
      CREATE TABLE code (k char(4), n integer) DISTRIBUTED BY (k);
      CREATE TABLE counter (n bigint PRIMARY KEY) DISTRIBUTED BY (n);
      INSERT INTO counter SELECT i FROM generate_series(1, 100) t(i);
      INSERT INTO c SELECT i, i % 3 FROM generate_series(1, 100) t(i);
      INSERT INTO o SELECT i, nullif(i % 100, 0) FROM generate_series(1, 300) t(i);
      INSERT INTO o SELECT i, 1 FROM generate_series(301, 500) t(i);
      INSERT INTO o SELECT i, 1 FROM generate_series(501, 700) t(i);
      INSERT INTO l SELECT 1 + i % 650, i FROM generate_series(1, 1500) t(i);
      INSERT INTO pair SELECT 'k' || i % 10, DATE '2027-01-01' + i / 10 FROM generate_series(0, 99) t(i);
      INSERT INTO price SELECT nullif(i, 0) / 4.0, i FROM generate_series(0, 99) t(i);
      INSERT INTO code SELECT 'k' || i, i FROM generate_series(0, 99) t(i)""";

  private static TestCluster cluster;
  private static Connection connection;
  private static Connection reference;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 4, 64);
    connection = cluster.openConnection();
    for (String statement : SETUP.lines().toList()) {
      execute(connection, statement);
    }
    assertThat(queryRows(connection, "SELECT * FROM cohash.split_keys")).hasSize(1);
    reference = cluster.openConnection();
    for (String table : new String[] {"c", "o", "l", "pair", "price", "code", "counter"}) {
      execute(reference, "CREATE TEMP TABLE %s AS SELECT * FROM public.%1$s".formatted(table));
    }
    execute(connection, "SET cohash.answer_mode = exact");
    execute(reference, "SET cohash.answer_mode = exact");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1  | SELECT * FROM o WHERE id = 7
          1  | SELECT * FROM o WHERE 7 = id AND oid > 100
          1  | SELECT * FROM c WHERE id::bigint = 7
          1  | SELECT count(*) FROM c WHERE id = 5000000000
          1  | SELECT count(*) FROM o WHERE id = 100
          2  | SELECT * FROM o WHERE id IN (7, 8, NULL)
          2  | SELECT * FROM o WHERE id = ANY (ARRAY[7, 8])
          2  | SELECT * FROM o WHERE id = 7 OR (id = 8 AND oid > 100)
          1  | SELECT tier, sum(amount) FROM l JOIN o USING (oid) JOIN c USING (id) WHERE c.id = 7 GROUP BY 1
          1  | SELECT * FROM l WHERE oid IN (SELECT oid FROM o WHERE id = 7)
          1  | SELECT * FROM c LEFT JOIN o USING (id) WHERE c.id = 100
          1  | SELECT oid, rank() OVER (PARTITION BY id ORDER BY oid) FROM o WHERE id = 7
          1  | SELECT oid, count(*) FROM o WHERE id = 100 GROUP BY ROLLUP (oid)
          2  | SELECT oid FROM o WHERE id = 7 UNION ALL SELECT tier FROM c WHERE id = 8
          2  | SELECT * FROM (SELECT * FROM c WHERE id = 7) x FULL JOIN (SELECT * FROM o WHERE id = 8) y USING (id)
          1  | SELECT * FROM pair WHERE a = 'k3' AND b = '2027-01-02'
          4  | SELECT * FROM pair WHERE (a, b) IN (('k3', '2027-01-02'), ('k4', '2027-01-03'))
          3  | SELECT * FROM counter WHERE n BETWEEN 4 AND 6
          2  | SELECT * FROM counter WHERE n > 4 AND n < 7
             | SELECT * FROM counter WHERE n > 4.5 AND n <= 9223372036854775807
             | SELECT * FROM counter WHERE n < 3 AND n <> 1
             | SELECT count(*), sum(n) FROM counter WHERE n > 7 AND n < 4
             | SELECT count(*), sum(n) FROM o JOIN price ON n = oid % 100 WHERE id = 7
             | SELECT count(*), sum(n) FROM (SELECT * FROM o WHERE id = 7) x FULL JOIN price ON n = oid
          1  | SELECT * FROM price WHERE p = 1.5
          2  | SELECT * FROM price WHERE p IN (2, 2.25)
          1  | SELECT * FROM code WHERE k = 'k7 '
             | SELECT * FROM code WHERE k::text = 'k7'
             | SELECT * FROM price WHERE p = 1.500 OR p = 1.501
             | SELECT * FROM price WHERE p::integer = 2
             | SELECT * FROM price WHERE p = 1.5 OR p IS NULL
             | SELECT * FROM price WHERE p IN (1.5, 1e30)
             | SELECT * FROM pair WHERE a = 'k3'
             | SELECT * FROM pair WHERE a::varchar(1) = 'k' AND b = TIMESTAMP '2027-01-02'
             | SELECT * FROM o WHERE id = 7.0 OR id = 8::float8
             | SELECT * FROM o WHERE id IN (1, 7)
             | SELECT * FROM o WHERE id BETWEEN 1 AND 3
             | SELECT * FROM c WHERE id = 1
             | SELECT sum(amount) FROM l JOIN o USING (oid) JOIN c USING (id) WHERE c.id = 1 AND tier = 1
             | SELECT * FROM o WHERE id = 7 OR id IS NULL
             | SELECT * FROM o WHERE coalesce(id, 7) = 7
             | SELECT * FROM o WHERE id = 7 OR oid = 8
             | SELECT * FROM o WHERE id NOT IN (1, 7)
             | SELECT * FROM o LEFT JOIN c ON o.id = c.id AND c.id = 7
             | SELECT * FROM c FULL JOIN (SELECT * FROM o WHERE id = 8) y USING (id)
             | SELECT * FROM c WHERE NOT EXISTS (SELECT 1 FROM o WHERE o.id = c.id AND o.id = 7)
             | SELECT * FROM c WHERE tier = (SELECT tier FROM c WHERE id = 7)
             | SELECT id FROM o WHERE id = 7 UNION ALL SELECT id FROM c
          """)
  void answersFromTheRelevantPartitions(@Nullable Integer maxPartitionCount, String sql)
      throws SQLException {
    assertThat(queryRows(connection, sql))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(queryRows(reference, sql));
    if (maxPartitionCount != null) {
      assertThat(countPartitions(sql)).isBetween(1, maxPartitionCount);
    }
  }

  @Test
  void prunesByParameters() throws SQLException {
    assertThat(countPartitions("SELECT * FROM o WHERE id = ?", 7L)).isEqualTo(1);
    assertThat(countPartitions("SELECT * FROM o WHERE id = ANY (?)", (Object) new int[] {7, 8}))
        .isEqualTo(2);
  }

  @Test
  void readsOwnWrites() throws SQLException {
    execute(connection, "BEGIN");
    try {
      execute(connection, "INSERT INTO o VALUES (1000, 7), (1001, 8)");
      assertThat(queryColumn(connection, "SELECT oid FROM o WHERE id = 7 ORDER BY 1"))
          .containsExactly("7", "107", "207", "1000");
    } finally {
      execute(connection, "ROLLBACK");
    }
  }

  @Test
  void isExactUnlessARelevantPartitionIsDown() throws SQLException {
    cluster.stopNode(1);
    cluster.stopNode(2);
    cluster.stopNode(3);
    try (Connection analyst = cluster.openConnection()) {
      String responseCount =
          queryRows(analyst, "SELECT sum(amount) FROM l").getFirst().get("_partitions_included");
      Set<String> labels = new HashSet<>();
      for (int id = 2; id < 12; id++) {
        String sql = "SELECT count(*) FROM o WHERE id = " + id;
        Map<String, String> row = queryRows(analyst, sql).getFirst();
        labels.add(row.get("_answer"));
        if ("exact".equals(row.get("_answer"))) {
          assertThat(row).containsEntry("count", "3").containsEntry("_partitions_included", "64");
        } else {
          assertThat(row)
              .containsEntry("count", null)
              .containsEntry("_partitions_included", responseCount);
          assertSqlState("53000", () -> execute(connection, sql)).hasMessageContaining("(1 down)");
        }
      }
      assertThat(labels).containsExactlyInAnyOrder("exact", "approximate");
    } finally {
      cluster.startNode(1);
      cluster.startNode(2);
      cluster.startNode(3);
      cluster.awaitReplication();
    }
  }

  @Test
  void keepsARequestedSampleRandom() throws SQLException {
    try (Connection analyst = cluster.openConnection()) {
      execute(analyst, "SET cohash.sample_percent = 25");
      assertThat(queryRows(analyst, "SELECT count(*) FROM o WHERE id = 7").getFirst())
          .containsEntry("_partitions_included", "16");
    }
  }

  /** Returns the most partitions that a round of {@code sql} executes, without hedges. */
  private static int countPartitions(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("EXPLAIN ANALYZE " + sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      int maxCount = 0;
      for (ResultSet lines = statement.executeQuery(); lines.next(); ) {
        Matcher matcher = EXECUTION_COUNTS.matcher(lines.getString(1));
        if (matcher.find()) {
          maxCount =
              Math.max(
                  maxCount,
                  Integer.parseInt(matcher.group(1)) - Integer.parseInt(matcher.group(2)));
        }
      }
      return maxCount;
    }
  }
}
