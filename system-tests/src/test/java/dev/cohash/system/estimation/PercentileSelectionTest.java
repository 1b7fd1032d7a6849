package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.query.MissingReason;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Percentiles of 300,000 nearly distinct values, against a sort of all rows. */
final class PercentileSelectionTest {
  private static final int PARTITION_COUNT = 4;
  private static final int ROW_COUNT = 300_000;
  private static final String MEDIANS =
      "SELECT store, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) AS median, sum(amount) AS total FROM sales GROUP BY 1 ORDER BY 1";

  /** A LIMIT brings every row to the coordinator. */
  private static final String GATHERED_SALES =
      "(SELECT * FROM sales ORDER BY sale_id LIMIT 1000000) AS sales";

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTable() {
    warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE sales (sale_id bigint PRIMARY KEY, store integer, amount numeric(14,4)) DISTRIBUTED BY (sale_id)",
                "INSERT INTO sales SELECT i, nullif(i % 3, 0), CASE WHEN i % 50 <> 0 THEN (i::bigint * i % 1000003 - 100000) / 1000.0 END"
                    + " FROM (SELECT 1000 * a + b AS i FROM generate_series(0, 299) AS a (a), generate_series(1, 1000) AS b (b)) AS ids"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount",
        "amount::real",
        "amount / 7",
        "amount * 1e17",
        "amount::float8 * 1e305",
        "CASE sale_id % 9 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' WHEN 2 THEN '-Infinity' ELSE amount::float8 END",
        "CASE WHEN sale_id > 1 THEN 9000000000000000000 + sale_id ELSE 0 END",
        "(sale_id % 30000)::smallint",
        "amount > 400",
        "date '2026-01-01' + (sale_id % 20000)::integer",
        "timestamp '2026-01-01' + sale_id * interval '1.37 seconds'",
        "make_interval(0, (sale_id % 26)::integer, 0, (sale_id % 401)::integer, 0, 0, sale_id)",
        "amount::text"
      })
  void selectsExactValuesOfEachType(String value) {
    assertMatchesSort(
        ("SELECT store, percentile_disc(0.5) WITHIN GROUP (ORDER BY %1$s), percentile_disc(0.03) WITHIN GROUP (ORDER BY %1$s),"
                + " percentile_disc(0.25) WITHIN GROUP (ORDER BY %1$s DESC) FROM sales WHERE sale_id < 40000 GROUP BY 1 ORDER BY 1")
            .formatted(value));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MEDIANS,
        "SELECT percentile_cont(ARRAY[0, 0.001, 0.3, NULL, 0.999, 1]) WITHIN GROUP (ORDER BY amount) FROM sales",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM sales WHERE store = 7",
        "SELECT percentile_cont(0.1) WITHIN GROUP (ORDER BY amount DESC) FILTER (WHERE store = 1), percentile_cont(0.7) WITHIN GROUP (ORDER BY sale_id),"
            + " count(DISTINCT store), count(DISTINCT amount), min(amount) FROM sales",
        "SELECT sale_id % 5000, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM sales GROUP BY 1 ORDER BY 1",
        "SELECT store::text, grouping(store), percentile_cont(0.9) WITHIN GROUP (ORDER BY amount) FROM sales GROUP BY ROLLUP (store) ORDER BY 2, 1",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM sales WHERE amount > (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount) FROM sales)"
      })
  void selectsExactValuesInEachConstruct(String sql) {
    assertMatchesSort(sql);
  }

  @ParameterizedTest
  @CsvSource({
    "sale_id % 7 * 19.99, 1",
    "amount, 2",
    "CASE WHEN sale_id > 1 THEN 1e9 + amount::float8 ELSE 0 END, 3"
  })
  void needsFewRoundsOfFewRows(String value, int expectedRoundCount) {
    Answer answer =
        warehouse.executeQuery(
            MEDIANS.replace("BY amount", "BY " + value), AnswerMode.BEST_EFFORT, Map.of());

    assertThat(answer.rounds())
        .hasSize(expectedRoundCount)
        .allSatisfy(round -> assertThat(round.rowCount()).isLessThan(ROW_COUNT / 5));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      amount::text; 2
      md5(sale_id::text); 2
      md5(sale_id::text)::uuid; 2
      amount::text::char(12); 2
      'channel ' || sale_id % 7; 2
      repeat('é😀', 40) || (sale_id * 7919 % 1000003); 3
      chr((sale_id % 3 * 32000 + 32000)::integer) || repeat('x', (sale_id % 3 * 30)::integer) || sale_id; 5
      left('aaaaaaaaaa' || sale_id, (sale_id % 19)::integer); 5
      """)
  void selectsTextByPrefixesInFewRoundsOfFewRows(String value, int maxRoundCount) {
    for (String key : List.of("store", "1::bigint")) {
      String sql =
          ("SELECT %2$s, percentile_disc(0.6) WITHIN GROUP (ORDER BY %1$s), percentile_disc(0.03) WITHIN GROUP (ORDER BY %1$s DESC)"
                  + " FROM sales %3$s")
              .formatted(value, key, key.equals("store") ? "GROUP BY 1 ORDER BY 1" : "");
      assertMatchesSort(sql);
      assertThat(warehouse.executeQuery(sql, AnswerMode.BEST_EFFORT, Map.of()).rounds())
          .hasSizeLessThanOrEqualTo(maxRoundCount)
          .allSatisfy(round -> assertThat(round.rowCount()).isLessThan(ROW_COUNT / 2));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void textHasOpenBoundsAndTheRightPrefixIfARoundIsIncomplete(int completeRoundCount) {
    String sql =
        "SELECT code, ascii(right(code, 1)) AS last FROM (SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY md5(sale_id::text)) AS code FROM sales) AS codes";
    String expected = requireNonNull(warehouse.computeTruth(sql).getValue(0, "code"));

    Answer answer = executeWithLatePartitions(sql, AnswerMode.BEST_EFFORT, completeRoundCount, 1);

    assertThat(requireNonNull(answer.label()).formatNotice()).startsWith("approximate answer");
    ResultTable table = InProcessWarehouse.formatRows(answer);
    assertThat(table.getValue(0, "code")).startsWith(expected.substring(0, 2));
    assertThat(table.getValue(0, "last_low")).isNull();
    assertThat(table.getValue(0, "last_high")).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, PARTITION_COUNT})
  void boundsByTheHistogramIfALaterRoundIsIncomplete(int lateCount) {
    ResultTable truth = warehouse.computeTruth(MEDIANS);

    Answer answer = executeWithLatePartitions(MEDIANS, AnswerMode.BEST_EFFORT, 1, lateCount);

    assertThat(requireNonNull(answer.label()).formatNotice())
        .startsWith("approximate answer: 4 of 4 partitions")
        .contains("(%d late); 99%%".formatted(lateCount));
    ResultTable table = InProcessWarehouse.formatRows(answer);
    for (int row = 0; row < truth.rows().size(); row++) {
      double median = readNumber(truth, row, "median");
      assertThat(readNumber(table, row, "median_low")).isBetween(0.996 * median, median);
      assertThat(readNumber(table, row, "median_high")).isBetween(median, 1.004 * median);
      assertThat(table.getValue(row, "total_low")).isEqualTo(truth.getValue(row, "total"));
    }
  }

  @Test
  void exactModeFailsIfALaterRoundIsIncomplete() {
    assertThatThrownBy(() -> executeWithLatePartitions(MEDIANS, AnswerMode.EXACT, 1, 1))
        .hasMessageContaining("an exact answer needs all of them");
  }

  private static Answer executeWithLatePartitions(
      String sql, AnswerMode mode, int completeRoundCount, int lateCount) {
    BitSet late = new BitSet();
    late.set(0, lateCount);
    AtomicInteger roundCount = new AtomicInteger();
    return warehouse.executeRounds(
        sql,
        mode,
        () ->
            roundCount.getAndIncrement() < completeRoundCount
                ? Map.of()
                : Map.of(MissingReason.LATE, late));
  }

  private static void assertMatchesSort(String sql) {
    ResultTable expected =
        warehouse.computeTruth(sql.replace("FROM sales", "FROM " + GATHERED_SALES));
    LabeledAnswer answer = warehouse.runQuery(sql, Map.of());

    assertThat(warehouse.computeTruth(sql)).isEqualTo(expected);
    assertThat(answer.exact()).isTrue();
    assertThat(answer.table().rows())
        .map(row -> row.subList(0, expected.columnNames().size()))
        .isEqualTo(expected.rows());
  }

  private static double readNumber(ResultTable table, int row, String column) {
    return Double.parseDouble(requireNonNull(table.getValue(row, column)));
  }
}
