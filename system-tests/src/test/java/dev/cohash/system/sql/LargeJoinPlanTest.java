package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.estimation.InProcessWarehouse;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the plans that joins of large tables get on small tables. Each must have the result of the
 * plan for small tables, which {@link RandomQueryTest} compares with the reference.
 */
final class LargeJoinPlanTest {
  private static final int QUERY_COUNT = Integer.getInteger("random.queryCount", 400);
  private static final long SCALE_FACTOR = 100_000_000;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesRandomQueriesTheSameResults(boolean splitsKeys) {
    SyntheticSchema roots = SyntheticSchema.createMultipleRootSchema(2);
    SyntheticSchema schema = splitsKeys ? roots.splitKeys(4) : roots;
    try (InProcessWarehouse warehouse = loadWarehouse(schema)) {
      for (long seed = 0; seed < QUERY_COUNT; seed++) {
        assertSameResult(warehouse, QueryGenerator.generateQuery(schema, seed).sql());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), count(price), count(weight), sum(price), sum(weight), min(price), max(weight) FROM %s",
        "SELECT seller_id %% 2, sum(price * sale_id), avg(price), count(DISTINCT sale_id) FROM %s GROUP BY 1",
        "SELECT sale_id, sum(price) FILTER (WHERE seller_id > 2), sum(seller_id + shipment_id) FROM %s GROUP BY 1",
        "SELECT count(*), sum(price) FROM %s WHERE seller_id > sale_id + 100",
        "SELECT seen_on, price, sum(weight), avg(sale_id), count(*) FROM %s GROUP BY 1, 2"
      })
  void groupsAnInputThatIsTooLargeToBroadcast(String template) {
    String sql = template.formatted("shipments JOIN offers USING (sku)");
    try (InProcessWarehouse warehouse =
        loadWarehouse(SyntheticSchema.createMultipleRootSchema(2))) {
      assertThat(warehouse.prepareScaledQuery(sql, SCALE_FACTOR).formatPlan())
          .containsSubsequence("Broadcast", "Aggregate");
      assertSameResult(warehouse, sql);
    }
  }

  @Test
  void multipliesSmallTablesBeforeTheirJoinWithALargeOne() {
    List<String> statements =
        List.of(
            "CREATE TABLE steps (step integer PRIMARY KEY) DISTRIBUTED REPLICATED",
            "CREATE TABLE facts (id integer PRIMARY KEY, day integer)",
            "INSERT INTO steps SELECT * FROM generate_series(1, 3)",
            "INSERT INTO facts SELECT i, i FROM generate_series(1, 100) i");
    try (InProcessWarehouse warehouse = new InProcessWarehouse(directory, 20, statements)) {
      InProcessWarehouse.RepeatedQuery query =
          warehouse.prepareQuery(
              "SELECT count(*) FROM facts JOIN (SELECT a.step + b.step AS day FROM steps a, steps b) days USING (day)");
      assertThat(query.formatPlan()).containsPattern("Join INNER ON day = \\w+\n");
      assertThat(query.computeTruth().rows()).containsExactly(List.of("9"));
    }
  }

  private InProcessWarehouse loadWarehouse(SyntheticSchema schema) {
    List<String> statements = schema.listStatements(true);
    statements.removeAll(List.of("BEGIN", "COMMIT"));
    return new InProcessWarehouse(directory, 20, statements);
  }

  private static void assertSameResult(InProcessWarehouse warehouse, String sql) {
    InProcessWarehouse.RepeatedQuery small = warehouse.prepareQuery(sql);
    InProcessWarehouse.RepeatedQuery large = warehouse.prepareScaledQuery(sql, SCALE_FACTOR);
    if (!large.formatPlan().equals(small.formatPlan())) {
      assertThat(large.computeTruth().rows())
          .as(sql)
          .containsExactlyInAnyOrderElementsOf(small.computeTruth().rows());
      assertThat(large.runSample(50, new SplittableRandom(1)).table().columnNames())
          .as(sql)
          .contains("_answer");
    }
  }
}
