package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import dev.cohash.demo.client.ResultTable;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks certain claims about values that a double rounds. Unlike {@link ClaimChecker}, it compares
 * without a tolerance.
 */
final class RoundedValueClaimTest {
  private static final int DRAW_COUNT = 8;

  /** In each query, {@code #} is a number and {@code @} the offset that the number includes. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT max(#) AS v FROM tickets WHERE status = 1",
          "SELECT min(#) AS v FROM tickets WHERE status = 1",
          "SELECT max(#) - min(#) AS v FROM tickets WHERE status = 1",
          "SELECT max(#) - @ AS v FROM tickets WHERE status = 1",
          "SELECT @ - min(#) AS v FROM tickets WHERE status = 1",
          "SELECT max(# - @) AS v FROM tickets WHERE status = 1",
          "SELECT sum(# - @) AS v FROM tickets WHERE status = 1",
          "SELECT max(#) % 1000 AS v FROM tickets WHERE status = 1",
          "SELECT max(#) - @ AS v FROM tickets WHERE # <= @ + 98",
          "SELECT min(#) - @ AS v FROM tickets WHERE # > @ + 1",
          "SELECT max(CASE WHEN id = 7 THEN @ + 1 ELSE @ END) - @ AS v FROM tickets",
          "SELECT max(x) - @ AS v FROM (SELECT @ AS x FROM tickets UNION ALL SELECT @ + 1 FROM tickets WHERE id = 7) u",
          "SELECT CASE WHEN max(id) = 99 THEN @ + 1 ELSE @ END AS v FROM tickets",
          "SELECT greatest(max(#), @ + 97) AS v FROM tickets",
          "SELECT least(@ + 1, min(#)) AS v FROM tickets",
          "SELECT coalesce(max(#) FILTER (WHERE id = 7), @) AS v FROM tickets",
          "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY #) AS v FROM tickets",
          "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY #) - @ AS v FROM tickets",
          "SELECT max(x) AS v FROM (SELECT status, max(#) AS x FROM tickets GROUP BY 1) g",
          "SELECT max(@ + n) AS v FROM (VALUES (1), (50), (98)) t (n) WHERE n < (SELECT max(id) FROM tickets)",
          "SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY @ + n) AS v FROM (VALUES (1), (50), (98)) t (n) WHERE n < (SELECT max(id) FROM tickets)",
          "SELECT sum(CASE WHEN n = 1 THEN @ ELSE 1 END) AS v FROM (VALUES (1), (98)) t (n) WHERE n < (SELECT max(id) FROM tickets)",
          "SELECT sum(CASE n WHEN 1 THEN @ + 1 WHEN 2 THEN -@ ELSE 1 END) AS v FROM (VALUES (1), (2), (98)) t (n) WHERE n < (SELECT max(id) FROM tickets)",
          "SELECT max(x) AS v FROM (SELECT first_value(#) OVER (ORDER BY id DESC) AS x FROM tickets) w",
          "SELECT max(#) OVER () AS v FROM tickets ORDER BY id LIMIT 1",
          "SELECT first_value(#) OVER (ORDER BY id DESC) AS v FROM tickets ORDER BY id LIMIT 1",
          "SELECT max(#) AS v FROM tickets WHERE id < (SELECT max(id) FROM tickets)",
          "SELECT count(*) AS v FROM tickets WHERE # < (SELECT max(#) FROM tickets WHERE status = 1)",
          "SELECT (max(#) > @ + 98)::integer AS v FROM tickets");

  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            20,
            List.of(
                "CREATE TABLE tickets (id bigint PRIMARY KEY, status integer, code bigint, price numeric(4,1))",
                """
                INSERT INTO tickets SELECT i, i % 3, 4000000000000000000 + i,
                  CASE i WHEN 7 THEN 0.3 ELSE 0.1 END FROM generate_series(0, 99) AS g (i)
                """));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource({
    "code, 4000000000000000000",
    "(4000000000000000000 + id), 4000000000000000000",
    "(id - 4000000000000000000), (-4000000000000000000)",
    "(1e30 + id), 1e30",
    "(1e30 + id / 1.0), (1e30 / 1.0)"
  })
  void makesNoFalseClaimAboutLargeValues(String number, String offset) {
    List<String> failures = new ArrayList<>();
    for (String query : QUERIES) {
      findFailure(query.replace("#", number).replace("@", offset)).ifPresent(failures::add);
    }
    assertThat(failures).isEmpty();
  }

  /** The double 0.3 * 3 is below 0.9, and 0.1 * 3 is above 0.3. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(price) * 3 AS v FROM tickets HAVING max(price) * 3 >= 0.9",
        "SELECT (max(price) * 3 >= 0.9)::integer AS v FROM tickets",
        "SELECT (max(price) * 3 > 0.3)::integer AS v FROM tickets WHERE id <> 7",
        "SELECT max(CASE WHEN price * 3 >= 0.9 THEN 1 ELSE 0 END) AS v FROM tickets",
        "SELECT (max(price) - 0.1 >= 0.2)::integer AS v FROM tickets",
        "SELECT CASE WHEN max(id) = 99 THEN 1.00000000000000000001 ELSE 1 END AS v FROM tickets",
        "SELECT min(1 - id * 1e-20) AS v FROM tickets",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY (id || 'e-900')::numeric) AS v FROM tickets",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY ('1.00000000000000000000' || id)::numeric) AS v FROM tickets",
        """
        SELECT extract(microseconds FROM max(timestamp '6000-01-01' + id * interval '1 microsecond')) AS v
        FROM tickets
        """
      })
  void makesNoFalseClaimAboutFractions(String sql) {
    assertThat(findFailure(sql)).isEmpty();
  }

  /** Each query has one row, whose first column is {@code v}. */
  private static Optional<String> findFailure(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    BigDecimal expected = new BigDecimal(String.valueOf(query.computeTruth().getValue(0, "v")));
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      // More than 2% of cut-off partitions get the manifest's bounds, which cannot miss.
      for (MissingReason reason : List.of(MissingReason.DOWN, MissingReason.CUT_OFF)) {
        ResultTable answer =
            query.runQuery(Map.of(reason, warehouse.drawMissingPartitions(50, random))).table();
        if (hasFalseClaim(answer, expected, reason == MissingReason.CUT_OFF)) {
          return Optional.of("\n%s\n%s: %s for %s".formatted(sql, reason, answer.rows(), expected));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasFalseClaim(
      ResultTable answer, BigDecimal expected, boolean hasHardBounds) {
    if (answer.rows().isEmpty()) {
      return true;
    }
    if ("possibly_missing".equals(answer.getValue(0, "_status"))
        && "f".equals(answer.getValue(0, "_groups_possibly_missing"))) {
      return true;
    }
    BigDecimal low = parseNumber(answer.getValue(0, "v_low"));
    BigDecimal high = parseNumber(answer.getValue(0, "v_high"));
    boolean isCovered =
        (low == null || low.compareTo(expected) <= 0)
            && (high == null || high.compareTo(expected) >= 0);
    return !isCovered
        && (hasHardBounds || (low != null && high != null && low.compareTo(high) == 0));
  }

  private static @Nullable BigDecimal parseNumber(@Nullable String text) {
    return text == null ? null : new BigDecimal(text);
  }
}
