package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.coverage.CoverageReport;
import dev.cohash.bench.coverage.SkewedSales;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Extreme samples, and the ways of missing that random samples cannot imitate. */
final class IntervalCoverageTest {
  private static final long SEED = 11;
  private static final int PARTITION_COUNT = 400;
  private static final List<Double> PERCENTS = List.of(1.0, 5.0, 50.0, 99.0);
  private static final RetailSpec RETAIL = new RetailSpec(SEED, 40_000, 0);
  private static final SkewedSales SALES = new SkewedSales(SEED, PARTITION_COUNT, 15_000);

  private final CoverageReport report = new CoverageReport();

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void coversSkewedDataLoadedInBatches(int batchCount) {
    try (InProcessWarehouse warehouse =
        InProcessWarehouse.createSkewed(directory, PARTITION_COUNT, SALES, batchCount)) {
      drawSamples(warehouse, SkewedSales.listQueries(), PERCENTS, 40);
    }
    assertThat(report.listFailures()).isEmpty();
  }

  @Test
  void coversWithOnePartitionLeftOrMissing() {
    try (InProcessWarehouse warehouse =
        InProcessWarehouse.createSkewed(directory, 64, new SkewedSales(SEED, 64, 5000), 1)) {
      drawSamples(warehouse, SkewedSales.listQueries(), List.of(1.0, 3.0, 99.0), 64);
    }
    assertThat(report.listFailures()).isEmpty();
  }

  @Test
  void coversASumOfRareGroupsWhenFewPartitionsAreMissing() throws IOException {
    List<PricingQuery> queries =
        CoverageReport.listConstructQueries().stream()
            .filter(query -> query.name().equals("outer_join_totals"))
            .toList();
    try (InProcessWarehouse warehouse =
        InProcessWarehouse.createRetail(directory, 1000, new RetailSpec(103, 100_000, 0), 1)) {
      drawSamples(warehouse, queries, List.of(99.8), 300);
    }
    assertThat(report.listFailures()).isEmpty();
  }

  @Test
  void coversSkewedGroupsWhenOnePartitionIsMissing() throws IOException {
    List<PricingQuery> queries =
        PricingQuery.listQueries().stream()
            .filter(query -> query.name().equals("monthly_segment_revenue"))
            .toList();
    try (InProcessWarehouse warehouse =
        InProcessWarehouse.createRetail(directory, 1000, new RetailSpec(1, 500_000, 0), 1)) {
      drawSamples(warehouse, queries, List.of(99.9), CoverageReport.CONCLUSIVE_ANSWER_COUNT);
    }
    assertThat(report.listFailures()).isEmpty();
  }

  /**
   * The partitions with the most rows, or the most matching rows, are the ones that are missing.
   */
  @ParameterizedTest
  @CsvSource({"LATE, 0", "CUT_OFF, 5", "CUT_OFF, 50"})
  void coversWhenTheDataDecidesWhichPartitionsAreMissing(MissingReason reason, double matchCost) {
    String sql =
        "SELECT sum(amount) AS total, count(*) AS sale_count, avg(amount) AS mean FROM even_sales WHERE region = 0";
    try (InProcessWarehouse warehouse =
        InProcessWarehouse.createSkewed(directory, PARTITION_COUNT, SALES, 1)) {
      double[] costs = new double[PARTITION_COUNT];
      for (List<@Nullable String> row :
          warehouse.computeTruth("SELECT customer_id, region FROM even_sales").rows()) {
        int partition =
            PartitionHash.computePartition(
                List.of(DataType.BIGINT),
                List.of(Long.valueOf(requireNonNull(row.getFirst()))),
                PARTITION_COUNT);
        costs[partition] += "0".equals(row.getLast()) ? 1 + matchCost : 1;
      }
      InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
      ResultTable truth = query.computeTruth();
      SplittableRandom random = new SplittableRandom(SEED);
      for (int missingCount : List.of(1, 6, 40, 200, 380)) {
        for (int draw = 0; draw < 100; draw++) {
          double[] delays =
              Arrays.stream(costs)
                  .map(cost -> cost * Math.exp(random.nextGaussian(0, 0.3)))
                  .toArray();
          BitSet missing = new BitSet();
          IntStream.range(0, PARTITION_COUNT)
              .boxed()
              .sorted(Comparator.comparingDouble(partition -> -delays[partition]))
              .limit(missingCount)
              .forEach(missing::set);
          report.addAnswer(
              "region total",
              missingCount + " missing",
              query.runQuery(Map.of(reason, missing)),
              truth);
        }
      }
    }
    assertThat(report.listFailures()).isEmpty();
  }

  private void drawSamples(
      InProcessWarehouse warehouse,
      List<PricingQuery> queries,
      List<Double> percents,
      int drawCount) {
    SplittableRandom random = new SplittableRandom(SEED);
    for (PricingQuery query : queries) {
      String sql = query.createSql(RETAIL, random);
      InProcessWarehouse.RepeatedQuery prepared = warehouse.prepareQuery(sql);
      ResultTable truth = prepared.computeTruth();
      for (double percent : percents) {
        for (int draw = 0; draw < drawCount; draw++) {
          report.addAnswer(
              query.name(), String.valueOf(percent), prepared.runSample(percent, random), truth);
        }
      }
    }
  }
}
