package dev.cohash.bench.coverage;

import com.google.common.primitives.Doubles;
import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.demo.client.ResultTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks what an approximate answer says about the true rows for which it has no estimate. */
final class UnseenGroupCheck {
  /** The columns of the report's queries that are positive if a row of their group was seen. */
  private static final Set<String> ROW_COUNT_NAMES =
      Set.of(
          "customer_count",
          "line_count",
          "order_count",
          "pair_count",
          "return_count",
          "sale_count");

  private final List<String> violations = new ArrayList<>();
  private int boundCount;
  private int coveringBoundCount;

  UnseenGroupCheck(ResultTable answer, ResultTable truth) {
    List<String> keys = AnswerCheck.listKeyColumns(answer, truth);
    List<String> measures =
        truth.columnNames().stream().filter(name -> !keys.contains(name)).toList();
    List<String> counts = measures.stream().filter(ROW_COUNT_NAMES::contains).toList();
    Map<List<@Nullable String>, Integer> suspectRows = new HashMap<>();
    for (int rowIndex = 0; rowIndex < answer.rows().size(); rowIndex++) {
      if (isListedAsMissing(answer, rowIndex)
          || getValues(answer, rowIndex, counts).contains("0")) {
        suspectRows.put(getValues(answer, rowIndex, keys), rowIndex);
      }
    }
    for (int trueIndex = 0;
        trueIndex < truth.rows().size() && !suspectRows.isEmpty();
        trueIndex++) {
      List<@Nullable String> key = getValues(truth, trueIndex, keys);
      Integer rowIndex = suspectRows.get(key);
      for (String column : rowIndex == null ? List.<String>of() : measures) {
        String actual = answer.getValue(Objects.requireNonNull(rowIndex), column);
        String expected = truth.getValue(trueIndex, column);
        if (isListedAsMissing(answer, rowIndex)) {
          checkBounds(answer, rowIndex, column, expected);
        }
        if (isListedAsMissing(answer, rowIndex)
            ? actual != null
            : counts.contains(column) && "0".equals(actual) && !"0".equals(expected)) {
          violations.add(
              "P5: %s of the unseen group %s is %s, expected NULL".formatted(column, key, actual));
        }
      }
    }
  }

  /** Returns the values that were shown for a group of which no row was seen. */
  List<String> getViolations() {
    return violations;
  }

  /** Returns the number of intervals in {@code possibly_missing} rows of the true result. */
  int getBoundCount() {
    return boundCount;
  }

  int getCoveringBoundCount() {
    return coveringBoundCount;
  }

  private void checkBounds(
      ResultTable answer, int rowIndex, String column, @Nullable String expectedText) {
    Double expected = expectedText == null ? null : Doubles.tryParse(expectedText);
    String low = answer.getValue(rowIndex, column + "_low");
    String high = answer.getValue(rowIndex, column + "_high");
    if (expected != null && (low != null || high != null)) {
      boundCount++;
      boolean covers =
          (low == null || Double.parseDouble(low) <= expected)
              && (high == null || expected <= Double.parseDouble(high));
      coveringBoundCount += covers ? 1 : 0;
    }
  }

  private static boolean isListedAsMissing(ResultTable answer, int rowIndex) {
    return "possibly_missing".equals(answer.getValue(rowIndex, "_status"));
  }

  private static List<@Nullable String> getValues(
      ResultTable table, int rowIndex, List<String> columns) {
    List<@Nullable String> values = new ArrayList<>();
    columns.forEach(column -> values.add(table.getValue(rowIndex, column)));
    return values;
  }
}
