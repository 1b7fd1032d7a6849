package dev.cohash.bench.depth;

import com.google.common.collect.Maps;
import dev.cohash.bench.check.DuckDatabase;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailTable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The retail data set and the pricing queries.
 *
 * @param isDenormalized whether DuckDB reads one wide table of lines instead of joining
 */
record PricingWorkload(RetailGenerator generator, int batchCount, boolean isDenormalized)
    implements Workload {
  private static final String CREATE_WIDE_TABLE =
      """
      CREATE TABLE sales AS
      SELECT * FROM line_items JOIN orders USING (order_id) JOIN stores USING (store_id)
        JOIN products USING (product_id) LEFT JOIN customers USING (customer_id)
        LEFT JOIN promotions USING (promotion_id)
      ORDER BY order_date, order_id""";

  @Override
  public void loadCluster(Connection connection) throws SQLException, IOException {
    RetailLoader.loadHistory(connection, generator, batchCount);
  }

  @Override
  public void loadReference(DuckDatabase reference) throws SQLException, IOException {
    reference.createTables(RetailTable.getSchemaStatements());
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      reference.loadBatch(generator, generator.getSpec().getHistoryBatch(batchIndex, batchCount));
    }
    if (isDenormalized) {
      reference.executeStatement(CREATE_WIDE_TABLE);
    }
  }

  @Override
  public List<Query> listQueries() {
    Map<String, PricingQuery> wideForms =
        isDenormalized
            ? Maps.uniqueIndex(PricingQuery.listQueries("denormalized.sql"), PricingQuery::name)
            : Map.of();
    return PricingQuery.listQueries().stream()
        .map(query -> createQuery(query, wideForms.getOrDefault(query.name(), query)))
        .toList();
  }

  /** Both forms have the same parameters in the same order, so one seed gives the same literals. */
  private Query createQuery(PricingQuery query, PricingQuery referenceForm) {
    return new Query(
        query.name(),
        seed ->
            new Statements(
                query.createSql(generator.getSpec(), new SplittableRandom(seed)),
                referenceForm.createSql(generator.getSpec(), new SplittableRandom(seed))));
  }
}
