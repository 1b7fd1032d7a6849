package dev.cohash.system.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ranking has its leaders on each path that samples the groups of other queries. */
final class RankedGroupsTest {
  private static final long SAMPLE_BYTES = 4 << 10;
  private static final String TOP_PRODUCTS =
      "SELECT product_id AS id, sum(amount) AS n FROM lines GROUP BY 1 ORDER BY 2 DESC LIMIT 3";

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  /** Products 1 to 3 have 4% of the lines each, and every other of 20,011 has about nine. */
  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            32,
            List.of(
                "CREATE TABLE products (product_id int PRIMARY KEY, sku text, category int) DISTRIBUTED REPLICATED",
                "CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id int REFERENCES products, week int, amount int) DISTRIBUTED BY (line_id)",
                "INSERT INTO products SELECT i, i::text, i % 3 FROM generate_series(0, 20010) i",
                "INSERT INTO lines SELECT i, CASE WHEN i % 25 IN (1, 2, 3) THEN i % 25 ELSE i % 20011 END, i % 37, 10 + i % 7 FROM (SELECT a * 1000::bigint + b AS i FROM generate_series(1, 200) a, generate_series(0, 999) b) s"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOP_PRODUCTS,
        "SELECT sku AS id, count(*) AS n FROM lines JOIN products USING (product_id) GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "SELECT product_id AS id, sum(amount) AS n FROM lines GROUP BY 1 ORDER BY 2 DESC",
        "SELECT product_id AS id, -sum(amount) AS n FROM lines GROUP BY 1 HAVING count(*) > 50 ORDER BY 2 LIMIT 3",
        "SELECT product_id AS id, sum(amount) AS n FROM lines WHERE product_id > 0 GROUP BY 1 ORDER BY 1 LIMIT 3",
        "SELECT product_id AS id, count(DISTINCT week) AS n FROM lines GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "SELECT id, n FROM (SELECT product_id AS id, sum(amount) AS n, rank() OVER (ORDER BY sum(amount) DESC) AS r FROM lines GROUP BY 1) g WHERE r <= 3",
        "SELECT id, n FROM (SELECT product_id AS id, sum(amount) AS n, row_number() OVER (PARTITION BY category ORDER BY sum(amount) DESC) AS r FROM lines JOIN products USING (product_id) GROUP BY 1, category) g WHERE r = 1",
        "SELECT product_id AS id, sum(amount) / sum(sum(amount)) OVER () AS n FROM lines GROUP BY 1 ORDER BY sum(amount) DESC LIMIT 3",
        "SELECT product_id AS id, max(total) AS n FROM (SELECT product_id, sum(amount) AS total FROM lines GROUP BY product_id, week) g GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "SELECT sku AS id, n FROM products JOIN (SELECT product_id, sum(amount) AS n FROM lines GROUP BY 1 ORDER BY 2 DESC LIMIT 3) g USING (product_id)"
      })
  void firstWavesAndFallbacksListTheLeaders(String sql) {
    SplittableRandom random = new SplittableRandom(1);
    for (boolean holdsResults : List.of(false, true)) {
      InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
      SampleTally tally = new SampleTally(query.computeTruth());
      if (holdsResults) {
        query.holdResults();
        query.setTimeout(Duration.ofMinutes(10));
      }
      for (Runnable path : listSamplingPaths(query)) {
        path.run();
        LabeledAnswer answer = query.runSample(50, random);
        tally.addAnswer(answer);
        assertThat(listFirstIds(answer.table())).containsExactlyInAnyOrder("1", "2", "3");
      }
      assertThat(tally.listFailures()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, n FROM g WHERE n = (SELECT max(n) FROM g)",
        "SELECT id, n FROM g WHERE n >= (SELECT n FROM g ORDER BY n DESC LIMIT 1 OFFSET 2)",
        "SELECT id, n FROM g JOIN (SELECT id % 3 AS c, max(n) AS m FROM g GROUP BY 1) x ON id % 3 = c AND n = m",
        "SELECT id, n FROM (SELECT *, max(n) OVER () AS m FROM g) w WHERE n = m",
        "SELECT id, n FROM (SELECT *, percent_rank() OVER (ORDER BY n DESC) AS r FROM g) w WHERE r < 0.0001",
        "SELECT id, n FROM (SELECT *, ntile(7000) OVER (ORDER BY n DESC) AS r FROM g) w WHERE r = 1",
        "SELECT id, n FROM (SELECT *, sum(n) OVER (ORDER BY n DESC) AS c FROM g) w WHERE c < 250000",
        "SELECT id, n / sum(n) OVER () AS n FROM g ORDER BY g.n DESC",
        "SELECT product_id AS id, max(total) AS n FROM (SELECT product_id, sum(amount) AS total FROM lines GROUP BY product_id, week) g GROUP BY 1 ORDER BY 2 DESC"
      })
  void otherSelectionsOfLeadersUseNoSample(String sql) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "WITH g AS (SELECT product_id AS id, sum(amount) AS n FROM lines GROUP BY 1) " + sql);
    SplittableRandom random = new SplittableRandom(1);
    for (Runnable path : listSamplingPaths(query)) {
      path.run();
      assertThat(listFirstIds(query.runSample(50, random).table())).containsAnyOf("1", "2", "3");
    }
  }

  @Test
  void theLeadersOfAFirstWaveHaveEstimates() {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(TOP_PRODUCTS);
    double expected = Double.parseDouble(query.computeTruth().getValue(0, "n"));
    query.filterGroups(SAMPLE_BYTES, false);

    LabeledAnswer answer = query.runSample(10, new SplittableRandom(1));

    ResultTable table = answer.table();
    assertThat(answer.exact()).isFalse();
    assertThat(table.getValue(0, "n_low")).isNotNull();
    assertThat(table.getValue(0, "_groups_possibly_missing")).isEqualTo("t");
    assertThat(Double.parseDouble(table.getValue(0, "n")))
        .isBetween(0.9 * expected, 1.1 * expected);
  }

  @Test
  void aFirstWaveWithoutTimeForItsMergeHasOnlyTheLabel() {
    CompletableFuture<Void> mergeStart = new CompletableFuture<>();
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(TOP_PRODUCTS);
    query.holdResultsUntil(mergeStart);
    query.filterGroups(SAMPLE_BYTES, true);

    LabeledAnswer answer = query.runSample(50, new SplittableRandom(1));
    mergeStart.cancel(false);

    assertThat(answer.exact()).isFalse();
    assertThat(answer.table().rows()).hasSize(1);
    assertThat(answer.table().getValue(0, "_status")).isEqualTo("possibly_missing");
  }

  private static List<Runnable> listSamplingPaths(InProcessWarehouse.RepeatedQuery query) {
    return List.of(
        () -> query.filterGroups(SAMPLE_BYTES, true),
        () -> query.filterGroups(SAMPLE_BYTES, false),
        () -> query.sampleGroups(SAMPLE_BYTES));
  }

  private static List<String> listFirstIds(ResultTable table) {
    return IntStream.range(0, Math.min(3, table.rows().size()))
        .mapToObj(rowIndex -> table.getValue(rowIndex, "id"))
        .toList();
  }
}
