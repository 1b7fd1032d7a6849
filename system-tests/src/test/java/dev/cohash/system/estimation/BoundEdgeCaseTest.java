package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.ResultTable;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds where doubles, calendars or a selection break the ordinary rules. */
final class BoundEdgeCaseTest {
  private static InProcessWarehouse warehouse;

  /** New York's clocks go back at 06:00 UTC on the day of the events. */
  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            50,
            List.of(
                "CREATE TABLE events (id integer PRIMARY KEY, units bigint, at timestamptz)",
                """
                INSERT INTO events SELECT i, CASE WHEN i = 0 THEN 9223372036854775807 ELSE i % 3 END,
                  timestamptz '2025-11-02 05:00+00' + i * interval '1 minute'
                FROM generate_series(0, 90) AS g (i)
                """,
                "INSERT INTO events VALUES (100, 1, NULL)",
                "CREATE TABLE codes (id integer PRIMARY KEY, short char(3), wide char(5)) DISTRIBUTED REPLICATED",
                "INSERT INTO codes VALUES (0, 'a', NULL), (1, NULL, 'a'), (2, 'b', NULL), (3, NULL, 'b')",
                "CREATE TABLE days (day date) DISTRIBUTED REPLICATED",
                "INSERT INTO days VALUES ('2023-02-01')",
                "CREATE TABLE terms (id integer, months integer, days integer) DISTRIBUTED REPLICATED",
                "INSERT INTO terms VALUES (1, 0, 0), (90, 1, -29)",
                "CREATE TABLE scores (id integer PRIMARY KEY, score double precision)",
                """
                INSERT INTO scores SELECT i, CASE WHEN i % 20 = 0 THEN 'NaN'::float8 END
                FROM generate_series(0, 199) AS g (i) WHERE i % 20 = 0 OR i = 7
                """,
                "CREATE TABLE sales (id integer PRIMARY KEY, store integer, amount integer)",
                """
                INSERT INTO sales SELECT i, i % 500, (i::bigint * i % 10007 * 7919) % 101
                FROM generate_series(1, 100000) AS g (i)
                """));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  /** No sampling margin decides these bounds, so every draw must contain the true value. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(units) AS value FROM events WHERE id < 100 AND id IN (0, 1, 2, 4, 5, 7, 8)",
        "SELECT sum(DISTINCT units) AS value FROM events",
        "SELECT max(id) + 9223372036854000000 AS value FROM events",
        """
        SELECT extract(epoch FROM max(at) FILTER (WHERE id IN (10, 55)) AT TIME ZONE 'America/New_York') AS value
        FROM events
        """,
        """
        SELECT extract(year FROM CASE WHEN max(id) = 100 THEN (SELECT age(day, date '2020-01-01') FROM days)
          ELSE interval '1 day' END) AS value FROM events
        """,
        """
        SELECT extract(epoch FROM timestamp '2020-01-01' + CASE WHEN max(id) = 100
          THEN (SELECT age(day, date '2020-01-01') FROM days) ELSE interval '1 day' END) AS value FROM events
        """,
        """
        SELECT extract(epoch FROM timestamp '2023-01-01' + CASE WHEN max(id) = 100
          THEN (SELECT make_interval(0, months, 0, days) FROM terms WHERE id = 90) ELSE interval '0' END) AS value
        FROM events
        """,
        """
        SELECT extract(epoch FROM timestamp '2023-01-01' + max(make_interval(0, months, 0, days))) AS value
        FROM terms WHERE id < (SELECT max(id) FROM events)
        """,
        """
        SELECT extract(epoch FROM timestamp '2023-01-01' + least(greatest(
          max(make_interval(0, id / 100, 0, id / 100 * -29)), interval '0'), interval '25 hours')) AS value FROM events
        """,
        """
        SELECT max(extract(epoch FROM timestamp '2023-01-01' + least(greatest(
          make_interval(0, id / 100, 0, id / 100 * -29), interval '0'), interval '25 hours'))) AS value FROM events
        """,
        """
        SELECT max(extract(epoch FROM timestamp '2023-01-01' + span)) AS value FROM sales
        LEFT JOIN (SELECT id, make_interval(0, months, 0, days) AS span FROM terms ORDER BY id LIMIT 5) t USING (id)
        """
      })
  void containsTheTrueValueInEveryDraw(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    String expected = query.computeTruth().rows().getFirst().getFirst();
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < 40; draw++) {
      ResultTable answer = query.runSample(50, random).table();
      List<@Nullable String> row = answer.rows().getFirst();
      assertThat(containsValue(row.get(1), row.get(2), expected))
          .as("%s in %s", expected, row)
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(CASE WHEN id % 2 = 0 THEN 'Infinity'::float8 ELSE id END) * 2 + 1 FROM events",
        "SELECT sum(id * 1e300::float8) * 1e5 FROM events WHERE id % 50 < 2"
      })
  void answersAlthoughArithmeticOnABoundOverflows(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < 10; draw++) {
      assertThat(query.runSample(50, random).table().rows()).hasSize(1);
    }
  }

  @Test
  void broadcastsANumericBeyondTheRangeOfADouble() {
    String sql =
        """
        SELECT count(*) AS total FROM events
        WHERE (id || 'e900')::numeric >= (SELECT max((id || 'e900')::numeric) FROM events)
        """;

    assertThat(warehouse.runQuery(sql, Map.of()).table().getValue(0, "total")).isEqualTo("1");
  }

  @Test
  void listsAnUnseenGroupOnceAlthoughItsPaddingVaries() {
    String sql =
        "SELECT DISTINCT coalesce(short, wide) FROM sales JOIN codes ON codes.id = amount % 2";

    ResultTable answer = warehouse.prepareQuery(sql).runSample(50, new SplittableRandom(1)).table();

    assertThat(answer.rows())
        .map(row -> requireNonNull(row.getFirst()).strip())
        .containsExactly("a", "b");
  }

  /** The row with the NULL precedes each NaN, so no answer without it is complete. */
  @ParameterizedTest
  @ValueSource(strings = {"DESC", "NULLS FIRST"})
  void flagsRowsThatPrecedeANaN(String order) {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT id, score FROM scores ORDER BY score %s, id LIMIT 2".formatted(order));
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < 20; draw++) {
      ResultTable answer = query.runSample(50, random).table();
      if (!"7".equals(answer.getValue(0, "id"))) {
        assertThat(answer.getValue(0, "_groups_possibly_missing")).isEqualTo("t");
      }
    }
  }

  /** The threshold keeps nearly all stores, so the selection does not lower the error rate. */
  @Test
  void coversTheRowsThatNarrowlyFailAFilterButExist() {
    InProcessWarehouse.RepeatedQuery query =
        warehouse.prepareQuery(
            "SELECT store, sum(amount) AS total FROM sales GROUP BY store HAVING sum(amount) > 9200");
    Map<@Nullable String, @Nullable String> totals = new HashMap<>();
    query.computeTruth().rows().forEach(row -> totals.put(row.get(0), row.get(1)));
    SplittableRandom random = new SplittableRandom(1);
    int rowCount = 0;
    int coveredCount = 0;
    for (int draw = 0; draw < 100; draw++) {
      for (List<@Nullable String> row : query.runSample(80, random).table().rows()) {
        if (row.contains("possibly_missing") && totals.containsKey(row.get(0))) {
          rowCount++;
          coveredCount += containsValue(row.get(2), row.get(3), totals.get(row.get(0))) ? 1 : 0;
        }
      }
    }
    assertThat(rowCount).isGreaterThan(200);
    assertThat((double) coveredCount / rowCount).isGreaterThan(0.95);
  }

  static boolean containsValue(
      @Nullable String low, @Nullable String high, @Nullable String value) {
    BigDecimal number = new BigDecimal(requireNonNull(value));
    return (low == null || new BigDecimal(low).compareTo(number) <= 0)
        && (high == null || new BigDecimal(high).compareTo(number) >= 0);
  }
}
