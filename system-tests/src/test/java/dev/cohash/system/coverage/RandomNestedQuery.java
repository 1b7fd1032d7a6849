package dev.cohash.system.coverage;

import java.util.SplittableRandom;

/**
 * Generates an aggregate of randomly stacked operators, over the tables of {@code
 * nested_queries.sql}. Each relation has the integer keys a and b, and the value x.
 */
record RandomNestedQuery(SplittableRandom random) {
  private static final int MAX_DEPTH = 3;

  String generateSql() {
    String rows = generateRows(random.nextInt(1, MAX_DEPTH + 1));
    return random.nextInt(4) == 0
        ? "SELECT (b %% 3)::text AS k, %s AS v FROM %s r GROUP BY 1"
            .formatted(drawAggregate(), rows)
        : "SELECT %s AS v FROM %s r".formatted(drawAggregate(), rows);
  }

  private String generateRows(int depth) {
    if (depth == 0) {
      return generateScan();
    }
    String input = generateRows(depth - 1);
    return "("
        + switch (random.nextInt(12)) {
          case 0 ->
              "SELECT * FROM %s r WHERE %s"
                  .formatted(
                      input, choose("x = 1", "x <= 3", "x > 2", "x > 60", "x > 400", "x IS NULL"));
          case 1 ->
              "SELECT a, b, %s AS x FROM %s r"
                  .formatted(
                      choose(
                          "x * x::float8",
                          "abs(x - 50)",
                          "least(x, 4)",
                          "ln(1 + abs(x::float8))",
                          "2 * x + 5",
                          "CASE WHEN b % 5 = 0 THEN x ELSE 0 END",
                          "100.0 / nullif(x, 0)"),
                      input);
          case 2, 3 -> "SELECT a, b, %s AS x FROM %s r".formatted(drawWindow(), input);
          case 4, 5 ->
              "SELECT a, l.b, %s AS x FROM %s l %s JOIN %s r USING (a)"
                  .formatted(
                      choose("l.x", "r.x", "coalesce(r.x, 0)", "l.x / nullif(r.x::float8, 0)"),
                      input,
                      choose("INNER", "LEFT", "FULL"),
                      random.nextBoolean()
                          ? "(SELECT item AS a, price AS x FROM prices)"
                          : "(SELECT a, %s AS x FROM %s r GROUP BY a)"
                              .formatted(drawAggregate(), generateScan()));
          case 6 ->
              "SELECT * FROM %s l WHERE %s (SELECT 1 FROM %s r WHERE r.a = l.a)"
                  .formatted(input, choose("EXISTS", "NOT EXISTS"), generateScan());
          case 7 ->
              "%s %s %s"
                  .formatted(
                      input,
                      choose("UNION ALL", "UNION ALL", "UNION", "EXCEPT"),
                      generateRows(depth - 1));
          case 8 ->
              choose(
                      "SELECT * FROM %s r ORDER BY x DESC, a, b LIMIT 200",
                      "SELECT DISTINCT a, b, 1 AS x FROM %s r",
                      "SELECT a, b, sum(x) AS x FROM %s r GROUP BY CUBE (a, b)")
                  .formatted(input);
          default ->
              "SELECT a, %s AS b, %s AS x FROM %s r GROUP BY 1, 2"
                  .formatted(choose("b", "a / 7", "a / 7"), drawAggregate(), input);
        }
        + ")";
  }

  private String generateScan() {
    return switch (random.nextInt(10)) {
      case 0 -> "(SELECT item AS a, category AS b, 1 + item % 9 AS x FROM items)";
      case 1 -> "(SELECT item AS a, day AS b, refund AS x FROM refunds)";
      default ->
          "(SELECT %s AS a, %s AS b, %s AS x FROM sales WHERE %s)"
              .formatted(
                  choose("item", "item", "day", "store", "account_id"),
                  choose("day", "store", "quantity"),
                  choose("amount", "quantity"),
                  choose("true", "true", "day < 90", "store < 4"));
    };
  }

  private String drawAggregate() {
    return choose(
        "sum(x)",
        "sum(x)",
        "sum(x)",
        "count(*)",
        "count(*)",
        "count(x)",
        "avg(x)",
        "avg(x)",
        "sum(x) FILTER (WHERE b % 4 = 1)",
        "count(DISTINCT a)",
        "count(DISTINCT b)",
        "max(x)",
        "stddev(x)",
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY x)");
  }

  private String drawWindow() {
    return choose(
            "sum(x) OVER (%s)",
            "count(*) OVER (%s)",
            "max(x) OVER (%s)",
            "x / nullif(avg(x) OVER (%s), 0)",
            "sum(x) OVER (%s ORDER BY a)",
            "rank() OVER (%s ORDER BY x)",
            "lag(x) OVER (%s ORDER BY a, b, x)",
            "ntile(4) OVER (%s ORDER BY x, a, b)")
        .formatted(choose("", "PARTITION BY a", "PARTITION BY b"));
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
