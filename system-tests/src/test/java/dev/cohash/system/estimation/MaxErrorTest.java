package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.bench.coverage.SkewedSales;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cohash.max_error} on a running cluster. */
final class MaxErrorTest {
  private static final int PARTITION_COUNT = 500;
  private static final int DRAW_COUNT = 200;
  private static final String SQL = "SELECT sum(amount) AS total FROM even_sales WHERE store < 500";

  @Test
  void asksOnlyThePartitionsThatThePrecisionNeeds(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, PARTITION_COUNT);
        Connection connection = cluster.openConnection()) {
      new SkewedSales(5, PARTITION_COUNT, 20_000).loadTables(connection, 1);
      Sql.execute(connection, "SET cohash.max_error = '2%'; SET cohash.answer_mode = exact");
      ResultTable truth = ResultTable.runQuery(connection, SQL);
      Sql.execute(connection, "RESET cohash.answer_mode");
      CoverageTally tally = new CoverageTally();
      double meanIncludedCount = 0;
      for (int draw = 0; draw < DRAW_COUNT; draw++) {
        LabeledAnswer answer = LabeledAnswer.runQuery(connection, SQL);
        tally.addAnswer(answer, truth);
        meanIncludedCount += (double) answer.includedPartitionCount() / DRAW_COUNT;
      }
      System.out.printf(
          "coverage %.3f, half-width %.4f, %.0f partitions%n",
          tally.getCoverage(), tally.getMedianHalfWidth(), meanIncludedCount);
      // The samples are not seeded: the limit is five standard errors below 95%.
      assertThat(tally.getCoverage()).isGreaterThan(0.87);
      assertThat(tally.getShareWithin(0.021)).isEqualTo(1);
      assertThat(meanIncludedCount).isLessThan(0.75 * PARTITION_COUNT);

      checkOutlierRows(connection);

      Sql.execute(connection, "SET cohash.max_error = off");
      assertThat(LabeledAnswer.runQuery(connection, SQL).exact()).isTrue();
      assertThatThrownBy(() -> Sql.execute(connection, "SET cohash.max_error = '0.01'"))
          .hasMessageContaining("a percentage such as '1%'");
    }
  }

  /**
   * Five rows hold 1% of the total each. The pilot includes them; a sample that a user sized does
   * not grow.
   */
  private static void checkOutlierRows(Connection connection) throws SQLException {
    String sql = "SELECT sum(spiked_amount) AS total FROM even_sales WHERE store >= 0";
    Sql.execute(connection, "SET cohash.max_error = off; SET cohash.sample_percent = 10");
    assertThat(LabeledAnswer.runQuery(connection, sql).includedPartitionCount()).isEqualTo(50);

    Sql.execute(connection, "RESET cohash.sample_percent; SET cohash.max_error = '2%'");
    // The allowance for a missing one would make the query run again on more partitions.
    IntSummaryStatistics counts = new IntSummaryStatistics();
    for (int run = 0; run < 20; run++) {
      counts.accept(LabeledAnswer.runQuery(connection, sql).includedPartitionCount());
    }
    assertThat(counts.getMax()).isBetween(50, 55);
  }
}
