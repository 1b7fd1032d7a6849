package dev.cohash.system.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers of queries that an overloaded coordinator sheds. */
final class SmallestSampleTest {
  private static final int PARTITION_COUNT = 64;
  private static final long SAMPLE_BYTES = 4 << 10;
  private static final int DRAW_COUNT = 20;

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE lines (line_id bigint PRIMARY KEY, product_id int, week int, status int, amount int) DISTRIBUTED BY (line_id)",
                "INSERT INTO lines SELECT i, i % 30011, i % 37, i % 5 * 100000, 100 + i * 7919 % 99991 FROM (SELECT a * 1000::bigint + b AS i FROM generate_series(1, 400) a, generate_series(0, 999) b) s"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT product_id, sum(amount) AS n FROM lines GROUP BY 1",
        "SELECT product_id, sum(amount) AS n FROM lines GROUP BY 1 ORDER BY 1",
        "SELECT product_id, week, sum(amount) AS n FROM lines GROUP BY 1, 2 HAVING sum(amount) > 1000",
        "SELECT product_id, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS n FROM lines GROUP BY 1"
      })
  void nodesSendOnlyTheSampledGroups(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    LongAdder rowCount = query.countSentRows();
    query.filterGroups(SAMPLE_BYTES, true);

    LabeledAnswer answer = query.runSample(2, new SplittableRandom(1));

    assertThat(rowCount.sum()).isBetween(1L, 1_000L);
    assertThat(answer.notice()).contains("sampled");
    assertThat(answer.table().getValue(0, "n_low")).isNotNull();
    assertThat(answer.table().getValue(0, "_groups_possibly_missing")).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT product_id, sum(amount) AS n FROM lines GROUP BY 1",
        "SELECT count(*) AS n, max(total) AS m FROM (SELECT sum(amount) AS total FROM lines GROUP BY product_id) p",
        "SELECT count(*) AS n, count(DISTINCT amount * 7) AS m FROM lines WHERE week > 3",
        "SELECT week, sum(amount) AS n, count(DISTINCT product_id) AS m FROM lines GROUP BY 1",
        "SELECT week, avg(amount) AS n, sum(DISTINCT product_id) AS m FROM lines GROUP BY 1",
        "SELECT week, count(*) AS n, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS m FROM lines GROUP BY 1"
      })
  void everyAggregateHasBoundsAndEveryLargeTotalAnEstimate(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    SampleTally tally = new SampleTally(query.computeTruth());
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      query.filterGroups(SAMPLE_BYTES, draw < DRAW_COUNT / 2);
      LabeledAnswer answer = query.runSample(draw % 2 == 0 ? 2 : 10, random);
      if (sql.startsWith("SELECT product_id")) {
        // A product has 13 lines, so the total of one that was seen is too high.
        assertThat(answer.table().getValue(0, "n")).isNull();
      } else if (!sql.contains("FROM (")) {
        assertThat(answer.table().getValue(0, "n")).isNotNull();
      }
      assertThat(answer.table().getValue(0, "n_low")).isNotNull();
      if (sql.contains(" AS m ")) {
        assertThat(answer.table().getValue(0, sql.contains("percentile") ? "m" : "m_low"))
            .isNotNull();
      }
      tally.addAnswer(answer);
    }
    assertThat(tally.listFailures()).isEmpty();
  }

  @Test
  void scalesATotalOverTheSampledGroups() {
    assertEstimateIsClose(
        "SELECT sum(2 * total) AS n FROM (SELECT sum(amount) AS total FROM lines GROUP BY product_id) p",
        90);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) AS n FROM lines JOIN (SELECT product_id, avg(amount) AS mean FROM lines GROUP BY 1) p USING (product_id) WHERE amount > mean",
        "SELECT sum(amount) AS n FROM lines WHERE week < 9 AND product_id IN (SELECT product_id FROM lines GROUP BY 1 HAVING sum(amount) > 1000)",
        "SELECT sum(mean) AS n FROM lines LEFT JOIN (SELECT product_id, avg(amount) AS mean FROM lines GROUP BY 1) p USING (product_id)",
        "SELECT count(*) AS n FROM lines l WHERE NOT EXISTS (SELECT 1 FROM lines r WHERE r.product_id = l.product_id + 3000)",
        "SELECT count(*) AS n FROM lines JOIN (SELECT product_id, week % 2 AS parity, avg(amount) AS mean FROM lines GROUP BY 1, 2) p USING (product_id) WHERE amount > mean"
      })
  void onlyBoundsTheMatchesOfABroadcastGroupSample(String sql) {
    assertHasOnlyBounds(sql, 90);
  }

  @Test
  void onlyBoundsTheMatchesOfEachSampledGroup() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT product_id, count(*) AS n FROM lines JOIN (SELECT product_id, avg(amount) AS mean FROM lines GROUP BY 1) p USING (product_id) WHERE amount > mean GROUP BY 1");
    SampleTally tally = new SampleTally(query.computeTruth());
    query.sampleGroups(16 * SAMPLE_BYTES);
    LabeledAnswer answer = query.runSample(90, new SplittableRandom(1));
    tally.addAnswer(answer);

    for (int rowIndex = 0; rowIndex < answer.table().rows().size(); rowIndex++) {
      assertThat(answer.table().getValue(rowIndex, "n")).isNull();
    }
    assertThat(answer.table().getValue(0, "n_low")).isNotNull();
    assertThat(tally.listFailures()).isEmpty();
  }

  @Test
  void hidesAnUnseenCountUnderHardBounds() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT count(*) AS n FROM lines WHERE product_id IN (SELECT product_id FROM lines GROUP BY 1 HAVING count(*) < 14)");
    query.filterGroups(SAMPLE_BYTES, true);
    LabeledAnswer answer = query.runSample(2, new SplittableRandom(1));
    assertThat(answer.table().getValue(0, "n")).isNull();
    assertThat(answer.table().getValue(0, "_groups_possibly_missing")).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "line_id * line_id % 1000003 % 2000 * 1000003",
        "md5((line_id * line_id % 1000003 % 5000)::text)",
        "line_id * line_id % 1000003 % 30000 * 1000003",
        "line_id * 1000003"
      })
  void onlyBoundsADistinctCountFromOnePartition(String argument) {
    assertHasOnlyBounds("SELECT count(DISTINCT " + argument + ") AS n FROM lines", 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "line_id * line_id % 1000003 % 2000 * 1000003",
        "md5((line_id * line_id % 1000003 % 3000)::text)",
        "line_id * 1000003"
      })
  void estimatesADistinctCountOfFrequentOrOfUniqueValues(String argument) {
    assertEstimateIsClose("SELECT count(DISTINCT " + argument + ") AS n FROM lines", 10);
  }

  private static void assertHasOnlyBounds(String sql, double percent) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    SampleTally tally = new SampleTally(query.computeTruth());
    for (boolean prefersHardBounds : List.of(true, false)) {
      query.filterGroups(SAMPLE_BYTES, prefersHardBounds);
      LabeledAnswer answer = query.runSample(percent, new SplittableRandom(1));
      tally.addAnswer(answer);

      assertThat(answer.table().getValue(0, "n")).isNull();
      assertThat(answer.table().getValue(0, "_status")).isEqualTo("uncertain");
      // Nothing is proven after an estimated broadcast, and nothing bounds the unsampled means.
      if (!prefersHardBounds && !sql.contains("sum(mean)")) {
        assertThat(answer.table().getValue(0, "n_low")).isNotNull();
      }
    }
    assertThat(tally.listFailures()).isEmpty();
  }

  private static void assertEstimateIsClose(String sql, double percent) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    double expected = Double.parseDouble(query.computeTruth().getValue(0, "n"));
    query.filterGroups(SAMPLE_BYTES, true);
    LabeledAnswer answer = query.runSample(percent, new SplittableRandom(1));
    assertThat(Double.parseDouble(answer.table().getValue(0, "n")))
        .isCloseTo(expected, Percentage.withPercentage(50));
  }

  @Test
  void keepsAllGroupsOfAKeyWithFewValuesInAWideRange() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery("SELECT status, count(*) AS n FROM lines GROUP BY 1 ORDER BY 1");
    query.filterGroups(SAMPLE_BYTES, true);
    LabeledAnswer answer = query.runSample(2, new SplittableRandom(1));
    assertThat(answer.table().getValue(4, "status")).isEqualTo("400000");
    assertThat(answer.table().getValue(4, "n")).isNotNull();
  }
}
