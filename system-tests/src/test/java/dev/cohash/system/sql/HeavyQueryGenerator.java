package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Generates valid queries within the documented limits that need much memory: a source of many
 * rows, a large value for each row, and an operator that keeps or multiplies those values.
 */
final class HeavyQueryGenerator {
  static final int LINE_COUNT = 500_000;

  static final List<String> SETUP_STATEMENTS =
      List.of(
          "CREATE TABLE products (product_id int PRIMARY KEY, body text) DISTRIBUTED REPLICATED",
          "INSERT INTO products SELECT i, repeat(md5(i::text), 100) FROM generate_series(0, 999) i",
          "CREATE TABLE notes (note_id int PRIMARY KEY, body text) DISTRIBUTED BY (note_id)",
          "INSERT INTO notes SELECT product_id, body FROM products",
          "CREATE TABLE lines (id bigint PRIMARY KEY, product_id int) DISTRIBUTED BY (id)",
          """
          INSERT INTO lines SELECT a * 1000 + b, (a * 7 + b) %% 1000
          FROM generate_series(1, %d) a, generate_series(0, 999) b"""
              .formatted(LINE_COUNT / 1000));

  /** Each has the columns id and body. They run on the nodes, the coordinator, or both. */
  private static final List<String> SOURCES =
      List.of(
          "SELECT id, body FROM lines JOIN products USING (product_id)",
          "SELECT id, body FROM lines JOIN notes ON product_id = note_id",
          "SELECT a.product_id * 1000 + b.product_id id, a.body FROM products a, products b",
          "SELECT note_id id, body FROM notes",
          """
          SELECT note_id * 3000 + i id, body
          FROM (SELECT * FROM notes ORDER BY note_id LIMIT 1000) n, generate_series(1, 3000) i""",
          "SELECT i id, repeat(md5((i % 50)::text), 100) body FROM generate_series(1, 100000) i");

  private static final List<String> VALUES =
      List.of(
          "body",
          "id",
          "left(body, 100) || id",
          "left(body, 400)",
          "CASE WHEN id % 2 = 0 THEN body ELSE id::text END",
          "repeat(left(body, 8) || id, 20000)",
          "string_to_array(body || id, NULL)",
          "string_to_array(left(body, 400), 'a')",
          "ARRAY[body, body, id::text]",
          "(id || repeat('7', 900))::numeric",
          "id / 7.0",
          "(SELECT array_agg(id) FROM lines WHERE product_id < 20) || id::bigint",
          "(SELECT string_agg(body, '') FROM notes)");

  private final SplittableRandom random;

  HeavyQueryGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  String generateQuery() {
    String source = choose(SOURCES);
    String rows = "(SELECT id, %s v FROM (%s) s) r".formatted(choose(VALUES), source);
    int width = choose(List.of(30, 300, 1500));
    int termCount = choose(List.of(1000, 5000, 20_000));
    int groupCount = choose(List.of(1, 50, 15_000, 1_000_000));
    return switch (random.nextInt(20)) {
      case 0 -> "SELECT id, v FROM " + rows;
      case 1 -> "SELECT v, id FROM %s ORDER BY v, id OFFSET 400000 LIMIT 5".formatted(rows);
      case 2 -> "SELECT v, id %% %d, count(*) FROM %s GROUP BY 1, 2".formatted(groupCount, rows);
      case 3 ->
          "SELECT count(DISTINCT v), max(v) FROM %s GROUP BY id %% %d".formatted(rows, groupCount);
      case 4 -> "SELECT array_agg(v::text) FROM %s GROUP BY id %% %d".formatted(rows, groupCount);
      case 5 ->
          "SELECT length(string_agg(v::text, ',' ORDER BY id)) FROM %s GROUP BY id %% %d"
              .formatted(rows, groupCount);
      case 6 ->
          "SELECT lag(v) OVER w, max(v) OVER w FROM %s WINDOW w AS (PARTITION BY id %% %d ORDER BY id)"
              .formatted(rows, groupCount);
      case 7 ->
          "SELECT mode() WITHIN GROUP (ORDER BY v), percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM %s GROUP BY id %% %d"
              .formatted(rows, groupCount);
      case 8 ->
          "SELECT l.id, g.list FROM lines l JOIN (SELECT id %% 50 k, array_agg(v::text) list FROM %s GROUP BY 1) g ON l.product_id = k"
              .formatted(rows);
      case 9 ->
          "SELECT max(v) FROM lines l JOIN %s ON l.product_id * 3 = r.id %% 100000".formatted(rows);
      case 10 -> "SELECT %s FROM %s".formatted(repeat(width, ", ", i -> "v::text || " + i), rows);
      case 11 ->
          "SELECT %s FROM %s GROUP BY id %% %d"
              .formatted(
                  repeat(width / 3, ", ", "avg(CASE WHEN id %% 101 > %d THEN id END)"::formatted),
                  rows,
                  groupCount);
      case 12 ->
          "SELECT %s FROM %s"
              .formatted(
                  repeat(
                      width,
                      ", ",
                      choose(
                              List.of(
                                  "count(DISTINCT id + %d)",
                                  "array_agg(id + %d)", "stddev(id * %d.5)"))
                          ::formatted),
                  rows);
      case 13 ->
          "SELECT count(*), max(v) FROM %s GROUP BY CUBE (%s)"
              .formatted(
                  rows, repeat(9 + random.nextInt(4), ", ", i -> "id / %d %% 2".formatted(1 << i)));
      case 14 ->
          "SELECT count(*) FROM %s WHERE %s"
              .formatted(
                  rows,
                  repeat(
                      termCount,
                      " OR ",
                      i -> "(id %% 1000 = %d AND id > %d)".formatted(i, i * 50)));
      case 15 ->
          "SELECT max(CASE %s END) FROM %s"
              .formatted(repeat(termCount, " ", "WHEN id + %d = 30000 THEN v"::formatted), rows);
      case 16 ->
          repeat(
                  width / 15,
                  " UNION ALL ",
                  "SELECT max(v) FROM lines l JOIN (SELECT id + %d k, max(v) v FROM ROWS GROUP BY 1) g ON product_id = k"
                      ::formatted)
              .replace("ROWS", rows);
      case 17 ->
          "SELECT %s FROM %s LIMIT 3"
              .formatted(repeat(width, ", ", "repeat('x', 1000000) || %d"::formatted), rows);
      case 18 ->
          "SELECT length(concat(%s)) FROM (SELECT repeat(left(body, 10), 100000) v FROM (%s) s) r"
              .formatted(repeat(Math.min(width, 100), ", ", _ -> "v || v || v || v"), source);
      default ->
          "SELECT %s FROM %s"
              .formatted(
                  repeat(
                      width / 3,
                      ", ",
                      "sum(id + %1$d) OVER (ORDER BY id ROWS %1$d PRECEDING)"::formatted),
                  rows);
    };
  }

  /** Half of the partitions make the coordinator compute intervals. */
  int generateSamplePercent() {
    return random.nextInt(4) == 0 ? 50 : 100;
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static String repeat(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }
}
