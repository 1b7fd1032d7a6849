package dev.cohash.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.demo.retail.RetailTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetailGeneratorTest {
  private static final RetailSpec SPEC = new RetailSpec(7, 100_000, 2);

  @ParameterizedTest
  @EnumSource(RetailTable.class)
  void dependsOnTheSeedAndNotOnTheBatchCount(RetailTable table) throws IOException {
    List<String> rows = generateRows(SPEC, table, 1);

    assertThat(generateRows(SPEC, table, 7)).isEqualTo(rows);
    assertThat(generateRows(new RetailSpec(8, SPEC.lineCount(), 2), table, 1)).isNotEqualTo(rows);
  }

  @Test
  void hasTheIntendedSkewAndAnswersEveryQuery(@TempDir Path directory)
      throws IOException, SQLException {
    try (ReferenceDatabase database = new ReferenceDatabase(directory, new RetailGenerator(SPEC))) {
      database.loadBatch(SPEC.getHistoryBatch(0, 1));

      assertThat(queryNumber(database, "SELECT count(*) FROM line_items"))
          .isBetween(97_000.0, 103_000.0);
      assertThat(queryNumber(database, "SELECT avg((customer_id IS NULL)::int) FROM orders"))
          .isBetween(0.04, 0.06);
      assertThat(queryNumber(database, "SELECT avg((customer_id = 2)::int) FROM orders"))
          .isBetween(0.03, 0.05);
      assertThat(
              queryNumber(
                  database,
                  "SELECT max(n) / median(n) FROM (SELECT count(*) n FROM line_items GROUP BY product_id)"))
          .isGreaterThan(50);
      assertThat(
              queryNumber(
                  database,
                  "SELECT count_if(month(order_date) = 12) / count_if(month(order_date) = 1) FROM orders"))
          .isGreaterThan(1.5);
      assertThat(PricingQuery.listQueries())
          .hasSizeGreaterThanOrEqualTo(30)
          .allSatisfy(
              query ->
                  assertThat(
                          database.runQuery(query.createSql(SPEC, new SplittableRandom(1))).rows())
                      .as(query.name())
                      .isNotEmpty());
    }
  }

  private static double queryNumber(ReferenceDatabase database, String sql) throws SQLException {
    return Double.parseDouble(database.runQuery(sql).rows().getFirst().getFirst());
  }

  private static List<String> generateRows(RetailSpec spec, RetailTable table, int batchCount)
      throws IOException {
    RetailGenerator generator = new RetailGenerator(spec);
    List<String> rows = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      RetailSpec.OrderRange batch = spec.getHistoryBatch(batchIndex, batchCount);
      if (generator.getTables(batch).contains(table)) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        generator.writeTable(table, batch, output);
        output.toString(UTF_8).lines().skip(1).forEach(rows::add);
      }
    }
    return rows;
  }
}
