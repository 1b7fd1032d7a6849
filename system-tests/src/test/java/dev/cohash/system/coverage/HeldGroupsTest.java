package dev.cohash.system.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.engine.GroupSampler;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose groups are merged on the nodes, against the same queries merged in one process. */
final class HeldGroupsTest {
  private static final int DRAW_COUNT = Integer.getInteger("cohash.heldGroups.drawCount", 3);
  private static final int PARTITION_COUNT =
      Integer.getInteger("cohash.heldGroups.partitionCount", 200);

  /** About 400,000 groups. */
  private static final String GROUPS =
      """
      WITH g AS (SELECT product_id, date_trunc('week', order_date)::date AS week,
          sum(quantity) AS units, sum(amount) AS revenue
        FROM line_items JOIN orders USING (order_id) GROUP BY 1, 2)
      """;

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() throws IOException {
    warehouse =
        InProcessWarehouse.createRetail(
            directory, PARTITION_COUNT, new RetailSpec(1, 1_500_000, 0), 1);
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM g ORDER BY revenue DESC, 1, 2 LIMIT 10 OFFSET 3",
        "SELECT * FROM g WHERE units > 300 ORDER BY 1, 2",
        "SELECT count(*), avg(units), max(revenue) FROM g",
        "SELECT count(*), sum(units) FROM g WHERE units < 0",
        "SELECT category, regr_slope(ln(units), ln(revenue / units)) FROM g JOIN products USING (product_id) WHERE revenue > 0 GROUP BY 1 ORDER BY 1",
        "SELECT sum(units - previous) FROM (SELECT units, lag(units) OVER (PARTITION BY product_id ORDER BY week) AS previous FROM g) w",
        "SELECT * FROM (SELECT g.*, rank() OVER (PARTITION BY week ORDER BY units DESC) AS r FROM g) w WHERE r <= 2 ORDER BY 1, 2",
        "SELECT sum(m) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY units) AS m FROM g GROUP BY product_id) p",
        "SELECT week, units > 5, count(*) FROM g GROUP BY ROLLUP (1, 2) ORDER BY 1, 2",
        "SELECT count(*) FROM g WHERE revenue > (SELECT avg(revenue) FROM g)",
        "SELECT store_id, count(DISTINCT product_id), sum(amount) FROM line_items JOIN orders USING (order_id) GROUP BY 1 ORDER BY 1"
      })
  void ownersReduceTheGroups(String sql) {
    assertThat(compareWithOneProcess(sql)).isLessThan(5_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT units), percentile_disc(0.9) WITHIN GROUP (ORDER BY revenue) FROM g",
        "SELECT count(*), count(units) FROM products p LEFT JOIN g ON g.product_id = p.product_id AND units > 50",
        "SELECT count(*), count(units) FROM g FULL JOIN stores ON store_id = units",
        "SELECT sum(a.units * b.units) FROM g a JOIN g b ON a.product_id = b.product_id AND a.week = b.week + 7",
        "SELECT sum(r) FROM (SELECT dense_rank() OVER (PARTITION BY week ORDER BY units) AS r FROM g) w",
        "SELECT sum(n * n) FROM (SELECT count(*) AS n FROM g GROUP BY product_id % 10, units) c",
        "SELECT channel, promotion_id, discount::float8 * 0 * (quantity - 2) = 0, sum(amount) FROM line_items JOIN orders USING (order_id) GROUP BY 1, 2, discount::float8 * 0 * (quantity - 2) ORDER BY 1, 2",
        "SELECT quantity * interval '1 day', count(*) FROM line_items GROUP BY 1, discount / quantity ORDER BY 1, 2"
      })
  void otherPlansHaveTheSameResult(String sql) {
    assertThat(compareWithOneProcess(sql)).isPositive();
  }

  /** Returns the number of rows that the owners sent. */
  private static long compareWithOneProcess(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(GROUPS + sql);
    LabeledAnswer expected = query.runQuery(Map.of());
    LongAdder rowCount = query.holdResults();
    assertThat(query.runQuery(Map.of())).isEqualTo(expected);
    return rowCount.sum();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT product_id, week, revenue FROM g ORDER BY revenue DESC, 1, 2 LIMIT 20",
        "SELECT product_id, week, units FROM g WHERE units > 300",
        "SELECT product_id, week, units FROM (SELECT g.*, rank() OVER (PARTITION BY category ORDER BY units DESC) AS r FROM g JOIN products USING (product_id)) w WHERE r <= 2",
        "SELECT category, avg(revenue) AS mean_revenue, count(*) AS weeks FROM g JOIN products USING (product_id) GROUP BY 1",
        "SELECT category, regr_slope(ln(units), ln(revenue / units)) AS slope FROM g JOIN products USING (product_id) WHERE revenue > 0 GROUP BY 1",
        "SELECT category, avg(revenue / units) AS mean_price FROM g JOIN products USING (product_id) GROUP BY 1",
        "SELECT product_id, week, revenue / units AS price FROM g WHERE units > 100 ORDER BY 3 DESC, 1, 2 LIMIT 20",
        "SELECT count(*) AS weeks, sum(revenue) AS revenue FROM g WHERE revenue > 100"
      })
  void intervalsCoverWithoutGatheringTheGroups(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(GROUPS + sql);
    ResultTable truth = query.computeTruth();
    LongAdder rowCount = query.holdResults();
    SplittableRandom random = new SplittableRandom(1);
    for (double percent : List.of(50.0, 95.0, 99.5)) {
      SampleTally tally = new SampleTally(truth);
      for (int draw = 0; draw < DRAW_COUNT; draw++) {
        tally.addAnswer(query.runSample(percent, random));
        assertThat(rowCount.sumThenReset()).isLessThan(60_000);
      }
      assertThat(tally.listFailures()).isEmpty();
      if (percent > 99) {
        assertThat(tally.getAnswers().getOpenShare()).isLessThan(0.5);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT product_id, sum(amount) AS revenue FROM line_items GROUP BY 1",
        "SELECT product_id, week, units FROM g WHERE units > 30",
        "SELECT category, avg(revenue) AS mean_revenue, count(*) AS weeks, max(units) AS most FROM g JOIN products USING (product_id) GROUP BY 1",
        "SELECT category, regr_slope(ln(units), ln(revenue / units)) AS slope FROM g JOIN products USING (product_id) WHERE revenue > 0 GROUP BY 1",
        "SELECT count(*) AS unsold FROM products WHERE product_id NOT IN (SELECT product_id FROM g WHERE units > 20)",
        "SELECT channel, count(DISTINCT product_id * 100 + store_id) AS pairs, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) GROUP BY 1"
      })
  void fallbackAnswerCoversWithoutMergingARange(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(GROUPS + sql);
    SampleTally tally = new SampleTally(query.computeTruth());
    LongAdder rowCount = query.holdResults();
    query.sampleGroups(GroupSampler.DEFAULT_BYTE_COUNT);
    for (LabeledAnswer answer :
        List.of(query.runQuery(Map.of()), query.runSample(90, new SplittableRandom(1)))) {
      assertThat(answer.exact()).isFalse();
      tally.addAnswer(answer);
    }
    assertThat(rowCount.sum()).isZero();
    assertThat(tally.listFailures()).isEmpty();
  }

  @Test
  void fallbackAnswerCoversARankingWithoutClearLeaders() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            GROUPS
                + "SELECT product_id, week, revenue FROM g ORDER BY revenue DESC, 1, 2 LIMIT 20");
    SampleTally tally = new SampleTally(query.computeTruth());
    query.holdResults();
    query.setTimeout(Duration.ofMinutes(10));
    query.sampleGroups(GroupSampler.DEFAULT_BYTE_COUNT);
    tally.addAnswer(query.runQuery(Map.of()));
    LabeledAnswer sampled = query.runSample(90, new SplittableRandom(1));
    tally.addAnswer(sampled);

    assertThat(sampled.exact()).isFalse();
    assertThat(tally.listFailures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) AS n FROM g",
        "SELECT sum(least(units, 10)) AS n FROM g JOIN products USING (product_id)",
        "SELECT avg(least(units, 10)) AS n FROM g",
        "SELECT count(DISTINCT product_id * 100 + store_id) AS n FROM line_items JOIN orders USING (order_id)"
      })
  void fallbackAnswerScalesTheSampledGroups(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(GROUPS + sql);
    double expected = Double.parseDouble(query.computeTruth().getValue(0, "n"));
    query.holdResults();
    query.sampleGroups(GroupSampler.DEFAULT_BYTE_COUNT);
    assertThat(Double.parseDouble(query.runQuery(Map.of()).table().getValue(0, "n")))
        .isCloseTo(expected, Percentage.withPercentage(30));
  }

  @Test
  void fallbackAnswerOnlyBoundsAThresholdOnARunningShare() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            GROUPS
                + "SELECT count(*) AS n FROM (SELECT sum(least(units, 10)) OVER (ORDER BY revenue) / sum(least(units, 10)) OVER ()::float8 AS share FROM g) s WHERE share < 0.8");
    SampleTally tally = new SampleTally(query.computeTruth());
    query.holdResults();
    query.sampleGroups(GroupSampler.DEFAULT_BYTE_COUNT);
    LabeledAnswer answer = query.runQuery(Map.of());
    tally.addAnswer(answer);

    assertThat(answer.table().getValue(0, "n")).isNull();
    assertThat(answer.table().getValue(0, "n_low")).isNotNull();
    assertThat(tally.listFailures()).isEmpty();
  }

  @Test
  void fallbackAnswerHasAReasonEvenIfItsSampleHasEveryGroup() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT channel, sum(amount) AS revenue FROM line_items JOIN orders USING (order_id) GROUP BY 1");
    query.holdResults();
    query.sampleGroups(GroupSampler.DEFAULT_BYTE_COUNT);
    assertThat(query.runQuery(Map.of()).notice()).contains("sampled");
  }
}
