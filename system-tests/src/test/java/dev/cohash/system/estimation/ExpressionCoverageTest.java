package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.common.query.MissingReason;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions over several totals, of which the manifest bounds only some tightly. */
final class ExpressionCoverageTest {
  private static final int DRAW_COUNT = 300;

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            200,
            List.of(
                "CREATE TABLE sales (customer_id bigint NOT NULL, quantity integer, cost integer,"
                    + " amount integer, tip integer) DISTRIBUTED BY (customer_id)"));
    SplittableRandom random = new SplittableRandom(1);
    warehouse.loadBatch(
        Map.of("sales", IntStream.range(0, 20_000).mapToObj(_ -> createSale(random)).toList()));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (sum(amount) - sum(quantity * cost))::numeric / sum(amount) AS margin FROM sales",
        "SELECT sum(amount) - sum(quantity * cost) AS profit FROM sales",
        "SELECT avg(tip) AS mean_tip FROM sales"
      })
  void coversTheExpression(String sql) {
    ResultTable truth = warehouse.computeTruth(sql);
    SplittableRandom random = new SplittableRandom(2);
    for (double percent : List.of(50.0, 99.0)) {
      CoverageTally tally = new CoverageTally();
      for (int draw = 0; draw < DRAW_COUNT; draw++) {
        tally.addAnswer(
            warehouse.runQuery(
                sql, Map.of(MissingReason.DOWN, warehouse.drawMissingPartitions(percent, random))),
            truth);
      }
      assertThat(tally.getOpenShare()).isZero();
      assertThat(tally.getCoverage()).as("at %s%%", percent).isGreaterThanOrEqualTo(0.93);
    }
  }

  private static String createSale(SplittableRandom random) {
    int quantity = random.nextInt(1, 4);
    int price = random.nextInt(200, 6000);
    return "%d,%d,%d,%d,%s"
        .formatted(
            random.nextInt(4000),
            quantity,
            price * random.nextInt(60, 75) / 100,
            quantity * price,
            random.nextInt(5) == 0 ? random.nextInt(90, 110) : "");
  }
}
