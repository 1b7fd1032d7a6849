package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random queries in which a WITH query with ties, random numbers or a rounded sum hides the
 * table {@code orders}. Any choice among the ties is right, so each statement also returns the rows
 * of the WITH query, on which the reference repeats the query. It takes the properties of {@link
 * RandomQueryTest}.
 */
final class RandomTieTest {
  private static final int QUERY_COUNT = Integer.getInteger("random.queryCount", 160);
  private static final long FIRST_SEED = Long.getLong("random.firstSeed", 0);
  private static final long DATA_SEED = Long.getLong("random.dataSeed", 2);
  private static final String TABLE_NAME = "orders";

  private static final String RECURSION =
      "WITH RECURSIVE r AS (SELECT order_id, channel, 0 AS depth FROM orders UNION ALL"
          + " SELECT o.order_id, o.channel, depth + 1 FROM r JOIN orders o ON o.order_id = r.order_id + 1 WHERE depth < 2)";

  /** Queries for some rows of the table. */
  private static final List<String> SELECTIONS =
      List.of(
          "SELECT DISTINCT ON (customer_id) * FROM orders ORDER BY customer_id, channel",
          "SELECT DISTINCT ON (store_id) * FROM orders",
          "SELECT DISTINCT ON (customer_id) * FROM (SELECT * FROM orders ORDER BY channel) s",
          "SELECT * FROM orders LIMIT 40",
          "SELECT * FROM orders OFFSET 90",
          "SELECT * FROM orders ORDER BY channel LIMIT 40",
          "SELECT * FROM (SELECT * FROM orders ORDER BY channel) s LIMIT 40",
          "SELECT * FROM orders WHERE order_id IN (SELECT order_id FROM line_items LIMIT 60)",
          "SELECT * FROM orders WHERE order_id IN (SELECT (array_agg(order_id))[1] FROM orders GROUP BY customer_id)",
          "SELECT * FROM orders WHERE store_id = ANY (SELECT (array_agg(store_id))[1] FROM stores GROUP BY format)",
          "SELECT x.* FROM customers c, LATERAL (SELECT * FROM orders o WHERE o.customer_id = c.customer_id ORDER BY channel LIMIT 2) x",
          "SELECT * FROM orders WHERE random() < 0.5",
          "SELECT * FROM orders TABLESAMPLE BERNOULLI (50)",
          "SELECT * FROM orders ORDER BY random() LIMIT 40",
          "SELECT * FROM orders WHERE order_id IN ("
              + RECURSION
              + " SELECT order_id FROM r LIMIT 40)",
          "SELECT * FROM orders WHERE order_id IN ("
              + RECURSION
              + " SELECT order_id FROM r WHERE random() < 0.2)",
          "SELECT * FROM orders WHERE order_id IN ("
              + RECURSION
              + " SELECT DISTINCT ON (channel, depth) order_id FROM r)");

  /** Expressions for the last column of the table, whose alias is {@code o}. */
  private static final List<String> VALUES =
      List.of(
          "row_number() OVER (PARTITION BY customer_id)",
          "row_number() OVER (ORDER BY channel)",
          "ntile(7) OVER (ORDER BY channel)",
          "CASE floor(random() * 3) WHEN 0 THEN 10 WHEN 1 THEN 20 WHEN 2 THEN 30 END",
          "lag(shipping_fee) OVER (PARTITION BY customer_id ORDER BY channel)",
          "last_value(shipping_fee) OVER (PARTITION BY customer_id ORDER BY channel)",
          "count(*) OVER (PARTITION BY customer_id ORDER BY channel ROWS UNBOUNDED PRECEDING)",
          "max(shipping_fee) OVER (ORDER BY channel ROWS 1 PRECEDING)",
          "(SELECT unit_price FROM line_items l WHERE l.order_id = o.order_id LIMIT 1)",
          "(SELECT shipping_fee FROM orders p WHERE p.channel = o.channel AND p.store_id <= o.store_id ORDER BY store_id DESC LIMIT 1)",
          extractLastDigits("sum(shipping_fee::float8) OVER (PARTITION BY customer_id)"),
          extractLastDigits("sum(shipping_fee::float8) OVER (PARTITION BY channel)"),
          extractLastDigits("sum(shipping_fee::float8) OVER (ORDER BY channel)"),
          extractLastDigits(
              "sum(shipping_fee::real) OVER (PARTITION BY customer_id ORDER BY order_id ROWS 4 PRECEDING)"),
          extractLastDigits(
              "(SELECT sum(shipping_fee::float8) FROM orders p WHERE p.customer_id = o.customer_id)"),
          extractLastDigits(
              "(SELECT sum(shipping_fee::float8) FROM orders p WHERE p.store_id = o.store_id)"),
          extractLastDigits(
              "(SELECT sum(list_price::float8) FROM products WHERE product_id > o.store_id)"));

  static Stream<Arguments> listSchemas() {
    return Stream.of(
        Arguments.of(SyntheticSchema.createRetailSchema(DATA_SEED), 7, "best_effort"),
        Arguments.of(SyntheticSchema.createRetailSchema(DATA_SEED).splitKeys(4), 5, "exact"));
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  void readsTheSameRowsInEachReference(
      SyntheticSchema schema, int partitionCount, String answerMode, @TempDir Path directory)
      throws IOException, SQLException {
    SyntheticTable table =
        schema.tables().stream()
            .filter(item -> item.name.equals(TABLE_NAME))
            .findAny()
            .orElseThrow();
    List<String> failures = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(directory, 3, partitionCount);
        Connection cohash = cluster.openConnection();
        ReferenceConnection reference = new ReferenceConnection(schema, false)) {
      schema.loadTables(cohash, true);
      Sql.execute(cohash, "SET cohash.deadline = '2min'");
      int comparedCount = 0;
      for (long seed = FIRST_SEED; comparedCount < QUERY_COUNT; seed++) {
        String query = QueryGenerator.generateQuery(schema, seed).sql();
        Optional<ResultTable> shape =
            query.contains(TABLE_NAME + " t") ? reference.executeQuery(query) : Optional.empty();
        if (shape.isPresent()) {
          String source = selectSource(table, comparedCount++);
          // A recursion over a partitioned table needs the exact mode.
          Sql.execute(
              cohash,
              "SET cohash.answer_mode = " + (source.contains(RECURSION) ? "exact" : answerMode));
          Optional<String> difference =
              findDifference(
                  cohash, reference, table, source, query, shape.get().typeNames().size());
          if (difference.isPresent()) {
            failures.add(
                "\nseed %d: WITH orders AS (%s) %s\n%s"
                    .formatted(seed, source, query, difference.get()));
          }
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  private static String extractLastDigits(String sum) {
    return "(%s * 1e15::float8)::bigint %% 997".formatted(sum);
  }

  private static String selectSource(SyntheticTable table, int queryIndex) {
    int index = queryIndex % (SELECTIONS.size() + VALUES.size());
    if (index < SELECTIONS.size()) {
      return SELECTIONS.get(index);
    }
    SyntheticTable.Column last = table.columns.getLast();
    return "SELECT %s, (%s)::%s AS %s FROM orders o"
        .formatted(
            table.columns.stream()
                .filter(column -> !column.equals(last))
                .map(SyntheticTable.Column::name)
                .collect(joining(", ")),
            VALUES.get(index - SELECTIONS.size()),
            last.sqlType(),
            last.name());
  }

  private static Optional<String> findDifference(
      Connection cohash,
      ReferenceConnection reference,
      SyntheticTable table,
      String source,
      String query,
      int columnCount)
      throws SQLException {
    int sourceColumnCount = table.columns.size();
    String sql =
        "WITH orders AS (%s) SELECT 0, *%s FROM orders UNION ALL SELECT 1%s, * FROM (%s) q"
            .formatted(
                source, ", NULL".repeat(columnCount), ", NULL".repeat(sourceColumnCount), query);
    List<String> sourceRows = new ArrayList<>();
    List<List<String>> queryRows = new ArrayList<>();
    try {
      for (List<String> row : ResultTable.executeQuery(cohash, sql).rows()) {
        if (row.getFirst().equals("0")) {
          sourceRows.add(formatRow(table, row.subList(1, 1 + sourceColumnCount)));
        } else {
          queryRows.add(row.subList(1 + sourceColumnCount, 1 + sourceColumnCount + columnCount));
        }
      }
    } catch (SQLException error) {
      return Optional.of(error.getSQLState() + " " + error.getMessage());
    }
    return reference
        .executeQuery(
            "WITH orders (%s) AS (VALUES %s) %s"
                .formatted(
                    table.columns.stream().map(SyntheticTable.Column::name).collect(joining(", ")),
                    String.join(", ", sourceRows),
                    query))
        .flatMap(
            expected ->
                new ResultTable(expected.typeNames(), queryRows).findDifference(expected, false));
  }

  private static String formatRow(SyntheticTable table, List<String> values) {
    return Streams.zip(
            values.stream(),
            table.columns.stream(),
            (value, column) ->
                (value.equals(ResultTable.NULL_TEXT) ? value : "'" + value + "'")
                    + "::"
                    + column.sqlType())
        .collect(joining(", ", "(", ")"));
  }
}
