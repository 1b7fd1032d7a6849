package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.retail.ParallelRetailLoader;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.demo.retail.RetailTable;
import dev.cohash.system.TestCluster;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParallelLoadTest {
  private static final RetailGenerator GENERATOR =
      new RetailGenerator(new RetailSpec(5, 120_000, 3));

  @Test
  void loadsTheSameRowsInConcurrentSlices(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, 40);
        Connection connection = cluster.openConnection();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      RetailLoader.loadHistory(connection, GENERATOR, 2);
      List<String> expected = summarizeTables(connection);
      execute(
          connection,
          "DROP TABLE returns, line_items, orders, customers, promotions, products, stores");
      assertSqlState("55000", () -> RetailLoader.loadHistory(connection, GENERATOR, 2));

      Future<Boolean> secondSlice = executor.submit(() -> loadSlice(cluster, 1));
      loadSlice(cluster, 0);
      secondSlice.get();

      assertThat(summarizeTables(connection)).isEqualTo(expected);
      assertThat(queryColumn(connection, "SELECT * FROM cohash.split_keys")).isNotEmpty();
    }
  }

  private static boolean loadSlice(TestCluster cluster, int sliceIndex) throws Exception {
    new ParallelRetailLoader(
            GENERATOR, List.of(cluster.getSqlUrl()), 3, new PrintWriter(Writer.nullWriter()))
        .loadSlice(12, sliceIndex, 2);
    return true;
  }

  private static List<String> summarizeTables(Connection connection) throws SQLException {
    List<String> values = new ArrayList<>();
    for (RetailTable table : RetailTable.values()) {
      values.addAll(queryColumn(connection, "SELECT count(*) FROM " + table.getTableName()));
    }
    values.addAll(
        queryColumn(
            connection,
            "SELECT sum(amount * customer_id) FROM line_items JOIN orders USING (order_id) JOIN customers USING (customer_id)"));
    values.addAll(queryColumn(connection, "SELECT sum(refund_amount * order_id) FROM returns"));
    return values;
  }
}
