package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.ResultTable;
import dev.cohash.bench.coverage.CoverageReport;
import dev.cohash.bench.coverage.SkewedSales;
import dev.cohash.bench.retail.PricingQuery;
import dev.cohash.common.query.MissingReason;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the coverage and widths of both designs for enormous rows. */
@EnabledIfSystemProperty(named = "cohash.compareDesigns", matches = "true")
final class EnormousRowComparisonTest {
  private static final long SEED = 21;
  private static final int PARTITION_COUNT = 1000;
  private static final int DRAW_COUNT = 200;

  /** A {@code factor} of 0 keeps no rows, so that the manifest bounds all of them. */
  @ParameterizedTest
  @CsvSource({"0, 1", "20, 1", "20, 200"})
  void comparesDesigns(double factor, int batchCount, @TempDir Path directory) {
    CoverageReport report = new CoverageReport();
    KeptRows keptRows = new KeptRows(factor);
    int partitionCount = PARTITION_COUNT + (factor > 0 ? 1 : 0);
    try (InProcessWarehouse warehouse =
        new InProcessWarehouse(directory, partitionCount, SkewedSales.getSchemaStatements())) {
      if (factor > 0) {
        warehouse.keepLargestRows(keptRows);
      }
      for (Map<String, List<String>> batch :
          new SkewedSales(SEED, PARTITION_COUNT, 100_000).createBatches(batchCount)) {
        warehouse.loadBatch(Map.of("even_sales", Objects.requireNonNull(batch.get("even_sales"))));
      }
      SplittableRandom random = new SplittableRandom(SEED);
      for (PricingQuery query : SkewedSales.listQueries()) {
        if (query.name().matches("enormous_(rows|returns|product)|pareto_sums|region_sums")) {
          ResultTable truth = warehouse.computeTruth(query.template());
          for (double percent : List.of(5.0, 50.0, 90.0, 99.8)) {
            for (int draw = 0; draw < DRAW_COUNT; draw++) {
              BitSet missing = warehouse.drawMissingPartitions(percent, random);
              missing.clear(PARTITION_COUNT);
              report.addAnswer(
                  query.name(),
                  percent + "%",
                  warehouse.runQuery(query.template(), Map.of(MissingReason.DOWN, missing)),
                  truth);
            }
          }
        }
      }
      String sql =
          "SELECT count(*) AS n FROM (SELECT customer_id FROM even_sales GROUP BY 1) customers";
      System.out.printf(
          "factor %s, %d batches: %d rows kept, %s of 100000 customers counted%n%s%n",
          factor,
          batchCount,
          keptRows.getKeptCount(),
          warehouse.computeTruth(sql).getValue(0, "n"),
          report.formatReport());
    }
    assertThat(report.listFailures()).isEmpty();
  }
}
