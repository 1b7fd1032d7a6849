package dev.cohash.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.cohash.system.NodeWrites;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commits one transaction while another is open, on the coordinator's write path and on the nodes'.
 * The outcome must be 40001 or that of a serial order. {@code -Drandom.pairCount=2000} runs all
 * pairs.
 */
final class TransactionPairTest {
  private static final long SEED = Long.getLong("random.seed", 1);
  private static final int RANDOM_PAIR_COUNT = Integer.getInteger("random.pairCount", 20);
  private static final int THREAD_COUNT = 4;

  private static final String SCHEMA =
      """
      CREATE SCHEMA {schema}; SET search_path={schema};
      CREATE TABLE products (id int PRIMARY KEY, name text) DISTRIBUTED REPLICATED;
      CREATE TABLE customers (id int PRIMARY KEY, seg text) DISTRIBUTED BY (id) WITH (split_threshold={split_threshold});
      CREATE TABLE orders (id int PRIMARY KEY, cid int, amt numeric) COLOCATE WITH customers (cid) ON DELETE CASCADE;
      CREATE TABLE lines (oid int, n int, pid int REFERENCES products, qty int, PRIMARY KEY (oid,n)) COLOCATE WITH orders (oid) ON DELETE CASCADE;
      CREATE TABLE notes (oid int, n int, txt text, w int, x numeric) COLOCATE WITH lines (oid,n) ON DELETE CASCADE;
      CREATE TABLE tags (cid int, tag text) COLOCATE WITH customers (cid) ON DELETE CASCADE;
      CREATE TABLE returns (id int PRIMARY KEY, oid int REFERENCES orders) DISTRIBUTED BY (id);
      INSERT INTO products SELECT g, 'p' FROM generate_series(1,9) g;
      INSERT INTO customers SELECT g, 's' FROM generate_series(1,6) g;
      INSERT INTO orders SELECT g, CASE WHEN g>20 THEN 6 ELSE g%5+1 END, 1.5 FROM generate_series(1,32) g;
      INSERT INTO lines SELECT g, h, h, 1 FROM generate_series(1,32) g, generate_series(1,2) h;
      INSERT INTO notes SELECT g, 1, 't', g, 1.5 FROM generate_series(1,32) g;
      INSERT INTO tags VALUES (NULL,'dummy')
      """;

  private static final List<String> TRANSACTIONS =
      """
      CREATE TABLE archived_lines AS SELECT o.cid, l.qty, x.txt, x.w FROM orders o JOIN lines l ON l.oid=o.id LEFT JOIN notes x ON x.oid=l.oid AND x.n=l.n WHERE o.cid IN (1,3) DISTRIBUTED BY (cid); DELETE FROM customers WHERE id IN (1,3)
      CREATE TABLE archived_notes AS SELECT * FROM notes WHERE oid IN (5,10,21) DISTRIBUTED BY (oid); DELETE FROM orders WHERE id IN (5,10,21)
      UPDATE orders SET cid=2 WHERE id IN (5,10,15,20,21,22)
      UPDATE orders SET cid=NULL WHERE id IN (5,10,15,20,21,22)
      DELETE FROM customers WHERE id IN (1,6)
      DELETE FROM orders WHERE id IN (5,10,15,20,21,22)
      DELETE FROM lines WHERE oid IN (5,10,15,20,21,22) AND n=1
      UPDATE orders SET amt=amt+1 WHERE id IN (5,10,15,20,21,22)
      UPDATE lines SET qty=qty+5 WHERE oid IN (5,10,15,20,21,22)
      UPDATE notes SET txt=txt||'x' WHERE oid IN (5,10,15,20,21,22)
      UPDATE notes SET w=15-w WHERE oid IN (5,10)
      UPDATE notes SET oid=1 WHERE oid IN (5,10,15,20,21,22)
      DELETE FROM notes WHERE oid IN (5,10,15,20,21,22)
      INSERT INTO lines (oid,n,pid,qty) SELECT id, 7, 9, 9 FROM orders WHERE id IN (5,10,15,20,21,22)
      INSERT INTO notes (oid,n,txt) SELECT oid, n, 'new' FROM lines WHERE oid IN (5,10,15,20,21,22) AND n=1
      UPDATE customers SET seg='z' WHERE id IN (1,6)
      INSERT INTO orders (id,cid,amt) SELECT 100+g, 1, 2 FROM generate_series(1,12) g
      INSERT INTO orders (id,cid,amt) VALUES (5,3,7),(21,3,7),(101,3,7) ON CONFLICT (id) DO UPDATE SET cid=excluded.cid, amt=excluded.amt
      TRUNCATE notes
      TRUNCATE customers CASCADE; INSERT INTO customers (id,seg) VALUES (1,'r'),(2,'r'),(6,'r'); INSERT INTO orders (id,cid,amt) VALUES (5,2,0),(21,6,0)
      DELETE FROM customers WHERE id IN (1,6); INSERT INTO customers (id,seg) VALUES (1,'r'),(6,'r'); INSERT INTO orders (id,cid,amt) VALUES (5,6,0),(21,6,0)
      ALTER TABLE notes ADD z int DEFAULT 7
      ALTER TABLE lines ADD z int; UPDATE lines SET z=1
      ALTER TABLE customers ADD z int NOT NULL DEFAULT 3
      ALTER TABLE notes ALTER w TYPE bigint
      ALTER TABLE notes DROP COLUMN w
      ALTER TABLE lines ADD CHECK (qty < 5)
      ALTER TABLE notes ALTER w SET NOT NULL
      CREATE TABLE extra AS SELECT id, cid FROM orders COLOCATE WITH orders (id) ON DELETE CASCADE
      CREATE TABLE extra2 (oid int, n int, FOREIGN KEY (oid,n) REFERENCES lines) DISTRIBUTED BY (oid); INSERT INTO extra2 VALUES (5,1),(21,1)
      DROP TABLE notes
      DELETE FROM products WHERE id=9
      INSERT INTO returns VALUES (1,5),(2,21)
      MERGE INTO lines l USING (SELECT id FROM orders WHERE id IN (5,10,15,20,21,22)) s ON l.oid=s.id WHEN MATCHED AND l.n=1 THEN DELETE WHEN MATCHED THEN UPDATE SET qty=4
      UPDATE notes SET x=round(x, 2)
      """
          .lines()
          .toList();

  /** Pairs with known conflicts, which run with every seed. Each string starts a transaction. */
  private static final List<Pair> FIXED_PAIRS =
      List.of(
          findPair("CREATE TABLE archived_lines", "UPDATE orders SET cid=2"),
          findPair("CREATE TABLE archived_lines", "UPDATE orders SET cid=NULL"),
          findPair("CREATE TABLE archived_lines", "DELETE FROM lines"),
          findPair("CREATE TABLE archived_lines", "UPDATE lines SET qty"),
          findPair("CREATE TABLE archived_lines", "UPDATE notes SET txt"),
          findPair("CREATE TABLE archived_lines", "TRUNCATE notes"),
          findPair("CREATE TABLE archived_notes", "UPDATE notes SET oid"),
          findPair("CREATE TABLE archived_notes", "DELETE FROM notes"),
          findPair("UPDATE orders SET cid=2", "ALTER TABLE notes ALTER w TYPE"),
          findPair("UPDATE orders SET cid=2", "UPDATE notes SET x"),
          findPair("UPDATE orders SET amt", "DELETE FROM customers"),
          findPair("ALTER TABLE notes ALTER w TYPE", "DELETE FROM customers"),
          findPair("CREATE TABLE extra AS", "DELETE FROM orders"),
          findPair("DELETE FROM orders", "INSERT INTO returns"));

  private record Pair(String first, String second) {}

  private record Step(int connectionIndex, String sql) {}

  /** {@code contents} has the rows of each table and the row counts; it is empty after an error. */
  private record Outcome(String sqlState, Map<String, List<String>> contents) {}

  private final AtomicInteger schemaCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(strings = {"off", "8"})
  void overlappingTransactionsMatchSerialOrder(String splitThreshold, @TempDir Path directory)
      throws Exception {
    List<Pair> randomPairs = new ArrayList<>();
    Lists.cartesianProduct(TRANSACTIONS, TRANSACTIONS)
        .forEach(pair -> randomPairs.add(new Pair(pair.getFirst(), pair.getLast())));
    Collections.shuffle(randomPairs, new Random(SEED + splitThreshold.hashCode()));
    List<Pair> pairs =
        Stream.concat(FIXED_PAIRS.stream(), randomPairs.stream().limit(RANDOM_PAIR_COUNT)).toList();
    try (NodeWrites nodeWrites = new NodeWrites();
        TestCluster cluster = TestCluster.start(directory, 2, 4)) {
      Runner runner = new Runner(cluster, splitThreshold, pairs);
      List<Outcome> forward =
          runner.runPairs(pair -> List.of(new Step(0, pair.first()), new Step(0, pair.second())));
      List<Outcome> backward =
          runner.runPairs(pair -> List.of(new Step(0, pair.second()), new Step(0, pair.first())));
      List<Outcome> routed =
          runner.runPairs(pair -> overlapPair(pair, "DELETE FROM tags WHERE tag='dummy'"));
      nodeWrites.setForced(true);
      List<Outcome> onNodes =
          runner.runPairs(
              pair -> overlapPair(pair, "UPDATE tags SET tag='q' WHERE tag||'' = 'none'"));

      SoftAssertions softly = new SoftAssertions();
      for (int index = 0; index < pairs.size(); index++) {
        List<Outcome> allowed =
            List.of(forward.get(index), backward.get(index), new Outcome("40001", Map.of()));
        softly.assertThat(routed.get(index)).as("routed: %s", pairs.get(index)).isIn(allowed);
        softly.assertThat(onNodes.get(index)).as("on nodes: %s", pairs.get(index)).isIn(allowed);
        // The nodes know less about keys in other partitions, and so may report further conflicts.
        if (!routed.get(index).sqlState().isEmpty() && !onNodes.get(index).sqlState().isEmpty()) {
          softly
              .assertThat(onNodes.get(index).sqlState())
              .as("both paths: %s", pairs.get(index))
              .isEqualTo(routed.get(index).sqlState());
        }
      }
      softly.assertAll();
      assertThat(routed).anyMatch(outcome -> outcome.sqlState().isEmpty());
      assertThat(onNodes).anyMatch(outcome -> outcome.sqlState().isEmpty());
    }
  }

  /** {@code stagingSql} stages the earlier writes, and changes no compared table. */
  private static List<Step> overlapPair(Pair pair, String stagingSql) {
    return List.of(
        new Step(0, "BEGIN"),
        new Step(0, pair.first()),
        new Step(0, stagingSql),
        new Step(1, pair.second()),
        new Step(0, "COMMIT"));
  }

  private static Pair findPair(String firstPrefix, String secondPrefix) {
    return new Pair(findTransaction(firstPrefix), findTransaction(secondPrefix));
  }

  private static String findTransaction(String prefix) {
    return TRANSACTIONS.stream().filter(sql -> sql.startsWith(prefix)).findFirst().orElseThrow();
  }

  private final class Runner {
    private final TestCluster cluster;
    private final String splitThreshold;
    private final List<Pair> pairs;

    Runner(TestCluster cluster, String splitThreshold, List<Pair> pairs) {
      this.cluster = cluster;
      this.splitThreshold = splitThreshold;
      this.pairs = pairs;
    }

    List<Outcome> runPairs(Function<Pair, List<Step>> schedule) {
      return pairs.stream()
          .map(schedule)
          .gather(Gatherers.mapConcurrent(THREAD_COUNT, this::runInNewSchema))
          .toList();
    }

    private Outcome runInNewSchema(List<Step> steps) {
      String schema = "s" + schemaCount.incrementAndGet();
      try (Connection first = openConnection();
          Connection second = openConnection()) {
        Sql.execute(
            first, SCHEMA.replace("{schema}", schema).replace("{split_threshold}", splitThreshold));
        Sql.execute(second, "SET search_path = " + schema);
        Outcome outcome = runSteps(steps, List.of(first, second), schema);
        Sql.execute(first, "ROLLBACK; DROP SCHEMA %s CASCADE".formatted(schema));
        return outcome;
      } catch (SQLException e) {
        throw new AssertionError(steps.toString(), e);
      }
    }

    private static Outcome runSteps(List<Step> steps, List<Connection> connections, String schema)
        throws SQLException {
      List<String> rowCounts = new ArrayList<>();
      for (Step step : steps) {
        try (Statement statement = connections.get(step.connectionIndex()).createStatement()) {
          statement.execute(step.sql());
          while (TRANSACTIONS.contains(step.sql()) && statement.getUpdateCount() >= 0) {
            rowCounts.add(step.sql() + ": " + statement.getUpdateCount());
            statement.getMoreResults();
          }
        } catch (SQLException e) {
          return new Outcome(e.getSQLState(), Map.of());
        }
      }
      Map<String, List<String>> contents = new TreeMap<>();
      contents.put("row counts", rowCounts.stream().sorted().toList());
      for (String table :
          Sql.queryColumn(
              connections.getLast(),
              "SELECT table_name FROM information_schema.tables WHERE table_name <> 'tags' AND table_schema = '%s'"
                  .formatted(schema))) {
        contents.put(
            table,
            Sql.queryRows(connections.getLast(), "SELECT * FROM " + table).stream()
                .map(row -> new TreeMap<>(row).toString())
                .sorted()
                .toList());
      }
      return new Outcome("", contents);
    }

    private Connection openConnection() throws SQLException {
      Properties properties = new Properties();
      properties.setProperty("preferQueryMode", "simple");
      Connection connection = cluster.openConnection(properties);
      Sql.execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '120s'");
      return connection;
    }
  }
}
