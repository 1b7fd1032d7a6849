package dev.cohash.system.estimation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates aggregate queries over {@link ClaimSchema}. A query has the value {@code v}, and the
 * unique key {@code k} unless it has one row.
 */
final class ClaimQueryGenerator {
  /**
   * @param isPositive whether every partitioned row adds a positive amount to {@code v}, so that a
   *     0 can only stand for a group that has no such row
   */
  record Query(String sql, boolean isPositive) {}

  /** A part of a FROM clause, with the expressions that it makes available. */
  private record Relation(
      String sql, List<String> keys, List<String> numbers, List<String> conditions) {}

  private final SplittableRandom random;
  private final List<String> keys = new ArrayList<>();
  private final List<String> numbers = new ArrayList<>();
  private final List<String> conditions = new ArrayList<>();
  private final StringBuilder from = new StringBuilder();

  private ClaimQueryGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  static Query generateQuery(long seed) {
    ClaimQueryGenerator generator = new ClaimQueryGenerator(seed);
    return switch ((int) (seed % 8)) {
      case 0 -> generator.createPositiveQuery();
      case 1 -> generator.createJoinOfGroups();
      default -> generator.createQuery();
    };
  }

  private Query createPositiveQuery() {
    String sql =
        switch (random.nextInt(4)) {
          case 0 ->
              "SELECT %s AS v FROM customers WHERE customer_id > 1 AND %s"
                  .formatted(
                      choose("count(*)", "coalesce(sum(1), 0)", "count(DISTINCT customer_id)"),
                      choose("segment = 4", "segment > 2", "score < 5"));
          case 1 ->
              "SELECT %s AS v FROM (SELECT fee FROM orders WHERE fee > 19 UNION ALL SELECT %s) u"
                  .formatted(
                      choose("count(*)", "coalesce(sum(fee), 0)"),
                      choose("price FROM overrides", "amount FROM lines WHERE amount > 89"));
          default ->
              "SELECT %s AS k, %s AS v FROM products p LEFT JOIN lines l ON l.product_id = p.product_id%s GROUP BY 1"
                  .formatted(
                      choose("p.product_id", "p.category", "p.product_id / 2"),
                      choose(
                          "sum(coalesce(l.amount, 0))",
                          "coalesce(sum(l.amount), 0)",
                          "count(l.amount)",
                          "count(*) FILTER (WHERE l.amount > 0)",
                          "max(coalesce(l.amount, 0))",
                          "avg(coalesce(l.amount, 0))",
                          "sum(CASE WHEN l.order_id IS NULL THEN 0 ELSE 1 END)"),
                      choose("", " AND l.amount > 80"));
        };
    return new Query(sql, true);
  }

  private Query createJoinOfGroups() {
    StringBuilder sql =
        new StringBuilder(
            "SELECT a.id AS k, %s AS v FROM (%s) a"
                .formatted(
                    choose(
                        "g0.n",
                        "g1.n",
                        "coalesce(g0.n, 0) - coalesce(g1.n, 0)",
                        "g0.n / (1 + g1.n)",
                        "sum(g1.n) OVER (ORDER BY a.id)",
                        "rank() OVER (ORDER BY g0.n)"),
                    choose(
                        "SELECT product_id AS id FROM products",
                        "SELECT DISTINCT segment AS id FROM customers WHERE segment IS NOT NULL")));
    for (String alias : List.of("g0", "g1")) {
      sql.append(
          " %s (SELECT %s GROUP BY 1) %s ON %3$s.id = a.id"
              .formatted(
                  choose("JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN"),
                  choose(
                      "product_id AS id, sum(quantity) AS n FROM lines",
                      "customer_id AS id, count(*) AS n FROM orders",
                      "order_id AS id, sum(amount) AS n FROM lines",
                      "order_id AS id, count(*) AS n FROM refunds",
                      "product_id AS id, max(duration) AS n FROM visits WHERE duration > 60"),
                  alias));
    }
    return new Query(sql + choose("", "", " WHERE g0.n IS NULL", " WHERE g1.n > 3"), false);
  }

  private Query createQuery() {
    switch (random.nextInt(6)) {
      case 0 -> addCustomers();
      case 1, 2 -> addOrders();
      case 3 -> addLines();
      case 4 -> addProducts();
      default -> addVisits();
    }
    List<String> filters = new ArrayList<>();
    while (random.nextInt(5) < 2) {
      filters.add(createCondition());
    }
    String source = from + (filters.isEmpty() ? "" : " WHERE " + String.join(" AND ", filters));
    if (random.nextInt(5) < 2) {
      return new Query("SELECT %s AS v FROM %s".formatted(createAggregate(), source), false);
    }
    String groups =
        "SELECT %s AS k, %s AS v FROM %s GROUP BY 1"
            .formatted(choose(keys), createAggregate(), source);
    return new Query(
        switch (random.nextInt(16)) {
          case 5 ->
              "SELECT grouping(%1$s) || coalesce((%1$s)::text, '') AS k, %2$s AS v FROM %3$s GROUP BY ROLLUP (%1$s)"
                  .formatted(choose(keys), createAggregate(), source);
          case 6 ->
              "SELECT k, sum(v) AS v FROM (%s UNION ALL %1$s HAVING count(*) > 2) g GROUP BY 1"
                  .formatted(groups);
          case 3 ->
              "SELECT k, %s AS v FROM (%s) g"
                  .formatted(
                      choose(
                          "v - max(v) OVER ()",
                          "sum(v) OVER (ORDER BY k)",
                          "lag(v) OVER (ORDER BY k)",
                          "greatest(v, 5)"),
                      groups);
          case 7 -> "SELECT k, %s AS v FROM (%s) g".formatted(createWindowCall("k", "v"), groups);
          case 8 ->
              "SELECT order_id AS k, %s AS v FROM orders"
                  .formatted(createWindowCall("order_id", choose("fee", "months")));
          case 9 ->
              """
              SELECT extract(epoch FROM timestamp '2023-01-01' + %s(make_interval(0, product_id, 0, -29 * product_id)))
                - 1672531200 AS v
              FROM products WHERE product_id = 0 OR product_id * 5 %s (SELECT count(*) FROM orders WHERE fee > 18)
              """
                  .formatted(choose("min", "max", "sum"), choose("<", ">"));
          case 10 ->
              "SELECT count(*) FILTER (WHERE r %s) AS v FROM (SELECT %s() OVER (PARTITION BY months ORDER BY day) AS r FROM orders) w"
                  .formatted(
                      choose("= 1", "<= 3", "> 2"), choose("rank", "dense_rank", "row_number"));
          case 11 ->
              "SELECT customer_id AS k, max(%s) AS v FROM customers GROUP BY 1 ORDER BY 2 %s, 1 LIMIT %s"
                  .formatted(
                      choose("score", "-score"),
                      choose("DESC", "DESC NULLS LAST"),
                      choose("1", "2", "5"));
          case 4 ->
              "SELECT %s AS k, %s AS v FROM %s GROUP BY 1 HAVING count(*) > 8"
                  .formatted(
                      choose(keys),
                      // Each fails for a count that an estimate may have, and no true row has.
                      choose(
                          "width_bucket(0, 0, greatest(count(*), 8) - 8, 4)",
                          "(80.0 / count(*))::numeric(2,1)",
                          "power(count(*) - 8, 0.5)"),
                      source);
          case 0 -> groups + " HAVING " + choose("count(*) > 3", "count(*) < 3");
          case 1 -> groups + " ORDER BY 2 DESC, 1 LIMIT 3";
          case 2 ->
              "SELECT %s AS v FROM (%s) g"
                  .formatted(choose("count(*)", "max(v)", "min(v)", "sum(v)"), groups);
          default -> groups;
        },
        false);
  }

  private String createWindowCall(String uniqueKey, String argument) {
    return "%s OVER (ORDER BY %s %s BETWEEN %s)"
        .formatted(
            choose("sum(#)", "count(#)", "min(#)", "max(#)", "lag(#, 3)", "nth_value(#, 2)")
                .replace("#", argument),
            uniqueKey,
            choose("ROWS", "ROWS", "GROUPS"),
            choose(
                "3 PRECEDING AND CURRENT ROW",
                "2 PRECEDING AND 4 FOLLOWING",
                "5 PRECEDING AND 2 PRECEDING",
                "1 FOLLOWING AND 3 FOLLOWING",
                "UNBOUNDED PRECEDING AND 1 PRECEDING",
                "UNBOUNDED PRECEDING AND 2 FOLLOWING",
                "2 FOLLOWING AND UNBOUNDED FOLLOWING"));
  }

  private String createCondition() {
    return switch (random.nextInt(6)) {
      case 0 -> "NOT (%s)".formatted(choose(conditions));
      case 1 -> "(%s) IS NOT TRUE".formatted(choose(conditions));
      case 2 -> "(%s OR %s)".formatted(choose(conditions), choose(conditions));
      default -> "(%s)".formatted(choose(conditions));
    };
  }

  private String createAggregate() {
    String number =
        switch (random.nextInt(8)) {
          case 0 -> "CASE WHEN %s THEN 0 ELSE %s END".formatted(createCondition(), choose(numbers));
          case 1 -> "coalesce(%s, %s)".formatted(choose(numbers), choose("0", "7", "-3"));
          case 2 ->
              "(%s) %s (%s)".formatted(choose(numbers), choose("+", "-", "*"), choose(numbers));
          default -> choose(numbers);
        };
    return switch (random.nextInt(17)) {
      case 9 -> "percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)".formatted(number);
      case 10 -> "sum(DISTINCT %s)".formatted(number);
      case 11 -> "%s(%s)::integer".formatted(choose("bool_or", "bool_and"), createCondition());
      case 0, 1 -> "count(*)";
      case 2 -> "count(%s)".formatted(number);
      case 3 -> "count(DISTINCT %s)".formatted(choose(keys));
      case 4 -> "min(%s)".formatted(number);
      case 5 -> "max(%s)".formatted(number);
      case 6 -> "avg(%s)".formatted(number);
      case 7 -> "sum(%s) FILTER (WHERE %s)".formatted(number, createCondition());
      case 8 -> "count(*) FILTER (WHERE %s)".formatted(createCondition());
      default -> "sum(%s)".formatted(number);
    };
  }

  private void addCustomers() {
    addRelation(
        "customers c",
        "c.segment; c.customer_id",
        "c.segment; c.score; -c.score",
        "c.segment = 3; c.customer_id BETWEEN 0 AND 9; c.customer_id IN (1, 17); c.score > 50");
    addSomeRelations(
        createRelation(
            "%s orders o ON o.customer_id = c.customer_id AND %s"
                .formatted(
                    chooseJoin(),
                    choose("o.customer_id BETWEEN 10 AND 29", "o.customer_id = 7", "o.fee > 10")),
            "o.status; o.customer_id",
            "o.fee; o.months",
            "coalesce(o.customer_id, 0) = 0; o.customer_id IS DISTINCT FROM 12; o.customer_id IS NULL OR o.customer_id > 20"),
        createRelation(
            "%s (SELECT customer_id, count(*) AS n, coalesce(sum(fee), 1) AS fees, 1 AS one FROM orders GROUP BY 1) t ON t.customer_id = c.customer_id"
                .formatted(chooseJoin()),
            "t.one; t.n",
            "t.n; t.fees; t.one",
            "t.one IS NULL; t.n > 2; coalesce(t.one, 0) = 0"),
        createRelation(
            choose("JOIN", "LEFT JOIN") + " accounts a ON a.customer_id = c.customer_id",
            "a.tier",
            "a.tier",
            "a.customer_id = 6; a.customer_id IN (3, 4.5, 20); a.customer_id BETWEEN 4.5 AND 9"));
  }

  private void addOrders() {
    addRelation(
        choose(
            "orders o",
            "orders o",
            "orders o",
            "(SELECT DISTINCT ON (%s) * FROM orders ORDER BY %1$s, order_id DESC) o"
                .formatted(choose("customer_id", "day")),
            "(SELECT * FROM (SELECT *, rank() OVER (PARTITION BY %s ORDER BY fee) AS r FROM orders) w WHERE r <= 2) o"
                .formatted(choose("customer_id", "months"))),
        "o.status; o.months; o.day; o.customer_id",
        "o.fee; o.months; extract(year FROM o.months * interval '1 month');"
            + " (o.day + o.months * interval '1 month')::date - date '2024-01-01';"
            + " (o.day + interval '1 month')::date - o.day; extract(epoch FROM o.months * interval '1 month')",
        "o.fee > 15; o.status = 'returned'; o.customer_id IN (0, 5); o.months = 36; o.customer_id IS NULL;"
            + " o.customer_id = (SELECT max(customer_id) FROM orders); o.fee > (SELECT avg(fee) FROM orders);"
            + " o.months NOT IN (SELECT segment FROM customers WHERE segment > 3);"
            + " o.customer_id IN (SELECT product_id FROM visits WHERE duration > 95);"
            + " EXISTS (SELECT 1 FROM lines e WHERE e.order_id = o.order_id AND e.amount > 70)");
    addSomeRelations(
        createRelation(
            "%s (SELECT customer_id, true AS is_marked, 'x' AS label, coalesce(segment, 9) AS segment FROM customers WHERE %s) m ON m.customer_id = o.customer_id"
                .formatted(chooseJoin(), choose("segment = 1", "customer_id < 30", "true")),
            "m.is_marked; m.label; m.segment; coalesce(m.segment, -1)",
            "m.segment; CASE WHEN m.is_marked THEN 0 ELSE 5 END",
            "coalesce(m.is_marked, false); m.label IS NULL; m.segment IS NULL OR m.segment = 9"),
        createRelation(
            "%s orders q ON q.customer_id = o.customer_id AND %s"
                .formatted(
                    choose("JOIN", "LEFT JOIN"),
                    choose("q.order_id = o.order_id + 8", "q.day < o.day AND q.fee > 17")),
            "q.status",
            "q.fee; o.day - q.day",
            "q.order_id IS NULL"),
        createRelation(
            chooseJoin() + " refunds f ON f.order_id = o.order_id",
            "f.amount IS NULL",
            "f.amount",
            "f.order_id IS NULL"),
        createRelation(
            "%s lines l ON l.order_id = o.order_id AND %s"
                .formatted(chooseJoin(), choose("true", "l.amount > 60", "o.months > 12")),
            "l.product_id; l.line_number",
            "l.amount; l.quantity",
            "l.line_number = 1; l.amount IS NULL"));
  }

  private void addLines() {
    addRelation(
        "lines l",
        "l.product_id; l.line_number; l.quantity",
        "l.amount; l.quantity; l.weight; (SELECT unit_cost FROM costs WHERE product_id = l.product_id)",
        "l.amount > 80; l.product_id IN (2, 25); l.quantity < 3;"
            + " coalesce((SELECT true FROM products WHERE product_id = l.product_id AND category = 1), false)");
    addSomeRelations(
        createRelation(
            "%s (SELECT order_id, true AS is_returned, 2 AS factor FROM orders WHERE status = 'returned') r ON r.order_id = l.order_id"
                .formatted(chooseJoin()),
            "r.is_returned; r.factor",
            "r.factor; coalesce(r.factor, 10)",
            "coalesce(r.is_returned, false); r.factor IS NULL"),
        createRelation(
            "%s (SELECT %s AS id, avg(coalesce(price, list_price)) AS price, count(*) AS n FROM products %s overrides USING (product_id) GROUP BY 1) b ON b.id = l.product_id %% 4"
                .formatted(
                    choose("JOIN", "LEFT JOIN"),
                    choose("category", "product_id"),
                    choose("LEFT JOIN", "FULL JOIN")),
            "b.id; b.n",
            "b.price; b.n",
            "b.price > 40"),
        createRelation(
            "%s (SELECT product_id, category, 1 AS one FROM products WHERE list_price > 30) p ON p.product_id = l.product_id"
                .formatted(choose("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")),
            "p.category; p.one; p.product_id",
            "p.one; p.category",
            "p.one IS NULL; p.category = 2"));
  }

  private void addProducts() {
    addRelation(
        "products p",
        "p.product_id; p.category",
        "p.list_price",
        "p.category = 1; p.list_price > 40");
    addRelation(
        createRelation(
            "%s %s l ON l.product_id = p.product_id%s"
                .formatted(
                    chooseJoin(),
                    choose(
                        "(SELECT product_id, amount, 1 AS one FROM lines)",
                        "(SELECT product_id, sum(amount) AS amount, 1 AS one FROM lines GROUP BY 1)",
                        "(SELECT product_id, unit_cost AS amount, 1 AS one FROM costs)"),
                    choose("", " AND l.amount > 60", " AND p.category = 2")),
            "l.one",
            "l.amount; l.one",
            "l.one IS NULL; l.amount > 70"));
    addSomeRelations(
        createRelation(
            "LEFT JOIN (SELECT product_id, count(*) AS n FROM visits GROUP BY 1) s ON s.product_id = p.product_id",
            "s.n IS NULL",
            "s.n",
            "s.n > 5"));
  }

  private void addVisits() {
    addRelation(
        "visits s",
        "s.day; s.product_id",
        "s.duration; s.day - date '2024-01-10'",
        "s.day = '2024-01-05'; s.day = (SELECT max(day) FROM visits); s.duration > 90;"
            + " s.day = (SELECT day FROM visits GROUP BY 1 ORDER BY sum(duration) DESC, 1 LIMIT 1)");
    addSomeRelations(
        createRelation(
            chooseJoin() + " calendar d ON d.day = s.day",
            "d.week; d.day",
            "d.week",
            "d.day IN ('2024-01-05', '2024-01-07'); d.day = '2024-01-09 12:00'; d.week = 1"),
        createRelation(
            choose("JOIN", "LEFT JOIN") + " costs u ON u.product_id = s.product_id",
            "u.product_id",
            "u.unit_cost",
            "u.unit_cost > 50; u.cost_id = 101; u.cost_id IS NULL"));
  }

  private String chooseJoin() {
    return choose("JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "FULL JOIN");
  }

  private void addSomeRelations(Relation... relations) {
    for (Relation relation : relations) {
      if (random.nextInt(5) < 2) {
        addRelation(relation);
      }
    }
  }

  private void addRelation(String sql, String keyList, String numberList, String conditionList) {
    addRelation(createRelation(sql, keyList, numberList, conditionList));
  }

  private void addRelation(Relation relation) {
    from.append(from.isEmpty() ? "" : " ").append(relation.sql());
    keys.addAll(relation.keys());
    numbers.addAll(relation.numbers());
    conditions.addAll(relation.conditions());
  }

  /** The items of each list are separated by a semicolon and a space. */
  private static Relation createRelation(
      String sql, String keyList, String numberList, String conditionList) {
    return new Relation(
        sql,
        List.of(keyList.split("; ", -1)),
        List.of(numberList.split("; ", -1)),
        List.of(conditionList.split("; ", -1)));
  }

  private String choose(String... options) {
    return choose(List.of(options));
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
