package dev.cohash.system.coverage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Generates an aggregate query on {@link RandomSales} whose rows are identified by their keys. */
record RandomSalesQuery(SplittableRandom random) {
  private static final String LINES =
      "lines JOIN orders USING (order_id) JOIN products USING (product_id)";
  private static final String MONTH = "extract(month FROM order_date)";
  private static final List<String> GROUP_VALUES =
      List.of(
          "sum(amount)",
          "sum(quantity)",
          "count(*)",
          "sum(amount) / sum(quantity)",
          "avg(price / list_price)",
          "avg(quantity)");

  String generateSql() {
    return switch (random.nextInt(20)) {
      case 0, 1 -> generateSelection();
      case 2, 3, 4 -> generateSecondLevel();
      case 5, 6 -> generateCustomerLevel();
      case 7 -> generateExistenceTest();
      case 8 -> generateCustomerWindow();
      case 9 -> generateWindowOverTotals();
      case 10 -> generateThreshold();
      default ->
          formatGroups(
              drawKey(),
              drawAggregate()
                  + " AS v"
                  + (random.nextBoolean() ? "" : ", " + drawAggregate() + " AS w"),
              drawRows());
    };
  }

  /** Generates kinds that {@link #generateSql} lacks, whose seeds regression tests depend on. */
  String generateFurtherSql() {
    return switch (random.nextInt(5)) {
      case 0 -> generateSparseOuterJoin();
      case 1 ->
          formatGroups(
              drawKey(),
              "%s(%s / nullif(%s, 0)) AS v"
                  .formatted(
                      choose("avg", "sum"),
                      choose("amount", "price"),
                      choose("quantity - 2", "2 * quantity - 3")),
              drawRows());
      default -> generateComparison();
    };
  }

  /** Generates a variance, correlation or regression over estimated groups. */
  String generateSpreadSql() {
    String outerKey = choose("0", "0", "category", "channel");
    List<String> values = new ArrayList<>(GROUP_VALUES);
    Collections.shuffle(values, random);
    return "SELECT k::text, %s AS v FROM (SELECT %s AS k, %s AS x, %s AS y FROM %s GROUP BY %s%s) g GROUP BY 1"
        .formatted(
            choose(
                "regr_slope(y, x)",
                "regr_slope(ln(y::float8), ln(x::float8))",
                "regr_intercept(y, x)",
                "regr_r2(y, x)",
                "corr(y, x)",
                "covar_pop(y, x)",
                "stddev(x)",
                "stddev(ln(x::float8))"),
            outerKey,
            values.getFirst(),
            values.getLast(),
            drawRows(),
            choose("product_id", "store", "order_date", "store, " + MONTH, "product_id, " + MONTH),
            outerKey.equals("0") ? "" : ", " + outerKey);
  }

  /** Contrasts two sets of estimated groups, of which an order or customer mostly spans one. */
  String generateContrastSql() {
    String side =
        choose("channel = 'h0'", "store < 18", MONTH + " <= 6", "order_id % 2 = 0", "quantity > 1");
    String value = choose("amount", "quantity", "1");
    String key = choose("product_id", "product_id", "category", "order_date");
    String rows = drawRows();
    String bySide =
        "(SELECT %s AS k, %s AS s, sum(%s) AS t FROM %s GROUP BY 1, 2) g"
            .formatted(key, side, value, rows);
    String byColumn =
        "(SELECT sum(%3$s) FILTER (WHERE %2$s) AS a, sum(%3$s) FILTER (WHERE NOT %2$s) AS b FROM %4$s GROUP BY %1$s) g"
            .formatted(key, side, value, rows);
    String byJoin =
        ("(SELECT %1$s AS k, sum(%3$s) AS a FROM %4$s AND %2$s GROUP BY 1) l"
                + " JOIN (SELECT %1$s AS k, sum(%3$s) AS b FROM %4$s AND NOT %2$s GROUP BY 1) r USING (k)")
            .formatted(key, side, value, rows);
    return random.nextBoolean()
        ? "SELECT %s AS v FROM %s"
            .formatted(
                choose(
                    "avg(t) FILTER (WHERE s) / avg(t) FILTER (WHERE NOT s)",
                    "sum(t) FILTER (WHERE s) / sum(t)::float8",
                    "sum(CASE WHEN s THEN t ELSE -t END)",
                    "regr_slope(t, s::integer)",
                    "corr(ln(t::float8), s::integer)"),
                bySide)
        : "SELECT %s AS v FROM %s"
            .formatted(
                choose(
                    "sum(a) / sum(b)::float8",
                    "avg(a) - avg(b)",
                    "avg(a / b::float8)",
                    "count(*) FILTER (WHERE a > b)",
                    "regr_slope(a, b)"),
                choose(byColumn, byJoin));
  }

  private String generateSparseOuterJoin() {
    return formatGroups(
        choose("", "channel", "store"),
        choose(
                "count(*)",
                "count(DISTINCT order_id)",
                "avg(coalesce(refund, 0))",
                "count(refund) / count(*)::float8",
                "sum(fee)")
            + " AS v",
        "orders %s JOIN refunds USING (order_id) WHERE %s"
            .formatted(choose("LEFT", "FULL"), choose("true", drawOrderFilter())));
  }

  /** Compares groups, which some of the keys make nearly equal. */
  private String generateComparison() {
    String groups =
        "WITH g AS (%s) "
            .formatted(
                formatGroups(
                    choose("order_id % 41", "order_id % 300", "order_date", MONTH, "store"),
                    choose(
                            "sum(amount)",
                            "sum(quantity)",
                            "count(*)",
                            "avg(price)",
                            "count(DISTINCT customer_id)")
                        + " AS t",
                    drawRows()));
    String test =
        "t %s * (SELECT avg(t) FROM g)"
            .formatted(choose("> 1.05", "> 1.3", "> 2", "< 0.95", "< 0.7"));
    return groups
        + choose(
            "SELECT min(t) AS v, max(t) AS w FROM g",
            "SELECT max(t) / avg(t) AS v, stddev(t) AS w FROM g",
            "SELECT percentile_disc(%s) WITHIN GROUP (ORDER BY t) AS v FROM g"
                .formatted(choose("0.05", "0.9", "0.99")),
            "SELECT k, t / max(t) OVER ()::float8 AS v FROM g",
            "SELECT count(*) FILTER (WHERE %s) AS v FROM g".formatted(test),
            "SELECT CASE WHEN %s THEN 'unusual' ELSE 'usual' END AS k, count(*) AS v FROM g GROUP BY 1"
                .formatted(test),
            "SELECT avg(abs(t - (SELECT avg(t) FROM g))) AS v FROM g",
            "SELECT sum(t) AS v FROM (SELECT t FROM g ORDER BY t DESC LIMIT 5) top");
  }

  private String generateSelection() {
    String groups =
        formatGroups(
            choose("store", "category", "product_id", MONTH),
            drawAggregate() + " AS v",
            drawRows());
    return groups
        + choose(
            " ORDER BY v DESC NULLS LAST, k LIMIT " + random.nextInt(1, 11),
            " HAVING count(*) > " + choose("20", "200", "2000"),
            " HAVING avg(price) %s %d".formatted(choose("<", ">"), random.nextInt(12, 30)));
  }

  private String generateSecondLevel() {
    String outerKey = choose("0", "0", "category", "channel");
    String groups =
        "(SELECT %s AS k, sum(%s) AS t, sum(quantity) AS q, sum(amount) / sum(quantity) AS p FROM %s GROUP BY %s%s) g"
            .formatted(
                outerKey,
                choose("amount", "amount", "quantity", "rebate"),
                drawRows(),
                choose(
                    "product_id", "store", "order_date", "store, " + MONTH, "product_id, " + MONTH),
                outerKey.equals("0") ? "" : ", " + outerKey);
    return switch (random.nextInt(6)) {
      case 0 ->
          "SELECT CASE WHEN s <= 0.8 THEN 'A' WHEN s <= 0.95 THEN 'B' ELSE 'C' END AS k, count(*) AS v FROM (SELECT sum(q) OVER (ORDER BY q DESC) / sum(q) OVER ()::float8 AS s FROM %s) r GROUP BY 1"
              .formatted(groups);
      case 1 ->
          "SELECT k::text, regr_slope(ln(q::float8), ln(p::float8)) AS v FROM %s GROUP BY 1"
              .formatted(groups);
      default ->
          "SELECT k::text, %s AS v FROM %s GROUP BY 1"
              .formatted(
                  choose(
                      "avg(t)",
                      "max(t)",
                      "min(t)",
                      "stddev(t)",
                      "avg(p)",
                      "percentile_cont(0.5) WITHIN GROUP (ORDER BY t)",
                      "count(*) FILTER (WHERE q > %s)".formatted(choose("5", "50", "500"))),
                  groups);
    };
  }

  private String generateCustomerLevel() {
    String key = choose("customer_id", "customer_id", "order_id");
    return "SELECT %s AS v FROM (SELECT sum(%s) AS t, count(*) AS n FROM %s AND %s IS NOT NULL GROUP BY %s) c"
        .formatted(
            choose(
                "avg(t)",
                "count(*)",
                "count(*) FILTER (WHERE n > 3)",
                "sum(t) FILTER (WHERE n > 3) / nullif(sum(t), 0)",
                "avg(t / n)",
                "percentile_cont(0.5) WITHIN GROUP (ORDER BY t)"),
            drawValue(),
            drawRows(),
            key,
            key);
  }

  private String generateExistenceTest() {
    String filter = drawOrderFilter();
    return random.nextBoolean()
        ? "SELECT segment, count(*) AS v FROM customers c WHERE %s (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND %s) GROUP BY 1"
            .formatted(choose("EXISTS", "NOT EXISTS"), filter)
        : "SELECT segment, count(DISTINCT c.customer_id) AS v, %s AS w FROM customers c LEFT JOIN orders o ON o.customer_id = c.customer_id AND %s GROUP BY 1"
            .formatted(
                choose(
                    "count(DISTINCT o.customer_id)",
                    "count(order_id)",
                    "count(DISTINCT order_id)",
                    "sum(fee)"),
                filter);
  }

  private String generateCustomerWindow() {
    return ("SELECT channel, %s AS v FROM (SELECT channel, row_number() OVER w AS r, order_date - lag(order_date) OVER w AS gap FROM orders"
            + " WHERE customer_id IS NOT NULL AND %s WINDOW w AS (PARTITION BY customer_id ORDER BY order_date, order_id)) o GROUP BY 1")
        .formatted(
            choose(
                "avg(gap)",
                "count(*) FILTER (WHERE r = 1)",
                "count(gap)",
                "count(*) FILTER (WHERE gap > 30)"),
            drawOrderFilter());
  }

  private String generateWindowOverTotals() {
    String total = "sum(%s)".formatted(choose("amount", "quantity"));
    return formatGroups(
        choose("store", "category", MONTH),
        choose(
                    "%1$s / sum(%1$s) OVER ()::float8",
                    "rank() OVER (ORDER BY %1$s DESC)",
                    "sum(%1$s) OVER (ORDER BY %1$s)",
                    "%1$s - avg(%1$s) OVER ()")
                .formatted(total)
            + " AS v",
        drawRows());
  }

  private String generateThreshold() {
    return formatGroups(
        choose("", "channel", "category"),
        choose("count(*)", "sum(amount)", "avg(quantity)") + " AS v",
        "%s AND %2$s > %3$s * (SELECT avg(%2$s) FROM lines)"
            .formatted(drawRows(), choose("amount", "price"), choose("0.5", "1", "3")));
  }

  private static String formatGroups(String key, String aggregates, String rows) {
    return key.isEmpty()
        ? "SELECT %s FROM %s".formatted(aggregates, rows)
        : "SELECT %s AS k, %s FROM %s GROUP BY 1".formatted(key, aggregates, rows);
  }

  private String drawKey() {
    return choose(
        "", "", "", "channel", "category", "store", MONTH, "product_id", "least(quantity, 10)");
  }

  private String drawAggregate() {
    String value = drawValue();
    return switch (random.nextInt(14)) {
      case 0 -> "count(*)";
      case 1, 2 -> "avg(%s)".formatted(value);
      case 3 ->
          "sum(%s) / nullif(sum(%s), 0)::float8".formatted(value, choose("amount", "quantity"));
      case 4 ->
          choose(
              "(sum(amount) - sum(quantity * unit_cost)) / sum(amount)",
              "sum(quantity * list_price) - sum(amount)");
      case 5 -> "sum(amount) FILTER (WHERE %s) / sum(amount)".formatted(drawFilter());
      case 6, 7 ->
          "count(DISTINCT %s)"
              .formatted(choose("customer_id", "customer_id", "order_id", "product_id", "store"));
      case 8 -> choose("stddev(%s)", "corr(%s, price)", "regr_slope(%s, price)").formatted(value);
      case 9 -> choose("min(%s)", "max(%s)", "count(%s)").formatted(value);
      case 10 ->
          "percentile_cont(%s) WITHIN GROUP (ORDER BY %s)"
              .formatted(choose("0.5", "0.9"), choose("price", "quantity", "fee"));
      default -> "sum(%s)".formatted(value);
    };
  }

  private String drawValue() {
    return choose(
        "amount",
        "amount",
        "quantity",
        "price",
        "rebate",
        "fee",
        "adjustment",
        "amount - quantity * unit_cost",
        "price / list_price");
  }

  /** Returns a FROM clause and the start of a WHERE clause. */
  private String drawRows() {
    return switch (random.nextInt(6)) {
      case 0, 1 -> LINES + " WHERE true";
      case 2 ->
          "%s JOIN customers USING (customer_id) WHERE segment = 's%d'"
              .formatted(LINES, random.nextInt(4));
      case 3 -> "%s WHERE %s AND %s".formatted(LINES, drawFilter(), drawFilter());
      default -> LINES + " WHERE " + drawFilter();
    };
  }

  private String drawFilter() {
    return choose(
        drawOrderFilter(),
        drawOrderFilter(),
        "category = 'c%d'".formatted(random.nextInt(RandomSales.CATEGORY_COUNT)),
        "product_id = " + random.nextInt(30),
        "price < 0.9 * list_price",
        "quantity > " + random.nextInt(1, 6));
  }

  private String drawOrderFilter() {
    return choose(
        "order_date >= DATE '%s'"
            .formatted(RandomSales.FIRST_DATE.plusDays(random.nextInt(RandomSales.DAY_COUNT))),
        "channel = 'h%d'".formatted(random.nextInt(3)),
        "store %s %d".formatted(choose("=", "<"), random.nextInt(1, RandomSales.STORE_COUNT)));
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
