package dev.cohash.bench.check;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Doubles;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an answer with the true result. Rows are matched by the columns that have no interval,
 * and by as many of the others, from the left, as it takes to identify the true rows.
 */
public final class AnswerCheck {
  private static final Pattern NUMBER_OR_TIMESTAMP = Pattern.compile("[-+:. \\d]+");
  private static final Pattern TRAILING_ZEROS =
      Pattern.compile("(?: 00:00:00)?(?:\\.0+|(?<! 00:00:00)(\\.\\d*[1-9])0*)?(?:\\+00)?$");

  /** DuckDB divides and averages in double precision. */
  private static final double RELATIVE_TOLERANCE = 1e-9;

  /** One interval of an approximate answer, as text, beside its true value. */
  public record CheckedInterval(
      String column,
      int trueRowIndex,
      @Nullable String estimate,
      @Nullable String low,
      @Nullable String high,
      String expected) {
    public boolean isOpen() {
      return low == null || high == null;
    }

    public boolean hasZeroWidth() {
      return low != null && high != null && compareValues(low, high) == 0;
    }

    public boolean coversTruth() {
      return (low == null || compareValues(low, expected) <= 0)
          && (high == null || compareValues(high, expected) >= 0);
    }
  }

  private final LabeledAnswer answer;
  private final ResultTable table;
  private final ResultTable truth;
  private final List<String> keyColumns;
  private final List<String> boundedColumns;
  private final ListMultimap<Promise, String> violations = LinkedListMultimap.create();
  private final List<Double> halfWidths = new ArrayList<>();
  private final List<CheckedInterval> intervals = new ArrayList<>();
  private int absentRowCount;
  private int presentRowCount;
  private int rightPresentRowCount;

  public AnswerCheck(LabeledAnswer answer, ResultTable truth) {
    this.answer = answer;
    this.table = answer.table();
    this.truth = truth;
    keyColumns = listKeyColumns(table, truth);
    boundedColumns =
        truth.columnNames().stream().filter(name -> !keyColumns.contains(name)).toList();
    checkLabels();
    compareRows();
  }

  /** Returns the broken promises: a wrong exact answer or label, or a row absent without a flag. */
  public ListMultimap<Promise, String> getViolationsByPromise() {
    return violations;
  }

  public List<String> getViolations() {
    return violations.entries().stream()
        .map(entry -> entry.getKey() + ": " + entry.getValue())
        .toList();
  }

  /**
   * Returns the number of intervals in the answer's estimated rows that exist in the true result.
   */
  public int getIntervalCount() {
    return intervals.size();
  }

  public int getCoveringIntervalCount() {
    return (int) intervals.stream().filter(CheckedInterval::coversTruth).count();
  }

  /** Returns how many of the intervals have an open end. */
  public int getOpenIntervalCount() {
    return (int) intervals.stream().filter(CheckedInterval::isOpen).count();
  }

  public List<CheckedInterval> getIntervals() {
    return intervals;
  }

  /** Returns the number of true rows for which the answer has no estimate. */
  public int getAbsentRowCount() {
    return absentRowCount;
  }

  public int getPresentRowCount() {
    return presentRowCount;
  }

  /** Returns the number of {@code present} rows that are not in the true result. */
  public int getWrongPresentRowCount() {
    return presentRowCount - rightPresentRowCount;
  }

  public boolean flagsMissingGroups() {
    return !answer.exact()
        && !table.rows().isEmpty()
        && IntStream.range(0, table.rows().size()).allMatch(this::hasMissingGroupsFlag);
  }

  /** Returns false for a row that only stands for groups that may be missing. */
  public static boolean isEstimated(LabeledAnswer answer, int rowIndex) {
    return !answer.hasLabelColumns()
        || !"possibly_missing".equals(answer.table().getValue(rowIndex, "_status"));
  }

  /**
   * Returns the median, over the rows of the true result, of a row's widest relative half-width. An
   * absent row or an open bound is infinitely wide.
   */
  public double getMedianHalfWidth() {
    if (halfWidths.isEmpty()) {
      return 0;
    }
    // Sorted, because quickselect takes quadratic time on the equal widths of an exact answer.
    double[] sorted = halfWidths.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  /** Returns the columns by which the rows of {@code answer} and {@code truth} are matched. */
  public static List<String> listKeyColumns(ResultTable answer, ResultTable truth) {
    List<String> keys = new ArrayList<>(truth.columnNames());
    keys.removeIf(name -> answer.columnNames().contains(name + "_low"));
    for (String name : truth.columnNames()) {
      if (!keys.contains(name) && !identifiesRows(truth, keys)) {
        keys.add(name);
      }
    }
    return keys;
  }

  private static boolean identifiesRows(ResultTable truth, List<String> columns) {
    Set<List<@Nullable String>> keys = new HashSet<>();
    return IntStream.range(0, truth.rows().size())
        .mapToObj(rowIndex -> getValues(truth, rowIndex, columns))
        .allMatch(key -> keys.add(key) || key.contains(null));
  }

  /**
   * Returns the rows with an estimate by key. A subtotal has the same key as the group of a NULL
   * value, so the rows of one key are ordered by their descending values.
   */
  private ListMultimap<List<@Nullable String>, Integer> groupRows(
      ResultTable source, IntPredicate isEstimated) {
    ListMultimap<List<@Nullable String>, Integer> rows =
        MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
    IntStream.range(0, source.rows().size())
        .filter(isEstimated)
        .forEach(rowIndex -> rows.put(getValues(source, rowIndex, keyColumns), rowIndex));
    Comparator<Integer> order = (_, _) -> 0;
    for (String column : boundedColumns) {
      Function<Integer, String> getText =
          rowIndex -> Objects.requireNonNullElse(source.getValue(rowIndex, column), "");
      order =
          order
              .thenComparingDouble(
                  rowIndex ->
                      -Objects.requireNonNullElse(Doubles.tryParse(getText.apply(rowIndex)), 0.0))
              .thenComparing(getText);
    }
    for (List<Integer> rowIndexes : Multimaps.asMap(rows).values()) {
      if (rowIndexes.size() > 1) {
        rowIndexes.sort(order);
      }
    }
    return rows;
  }

  private void checkLabels() {
    if (answer.exact() && answer.includedPartitionCount() != answer.totalPartitionCount()) {
      violations.put(
          Promise.P1,
          "exact with %d of %d partitions"
              .formatted(answer.includedPartitionCount(), answer.totalPartitionCount()));
    }
    if (answer.exact()
        && !table.rows().isEmpty()
        && table.columnNames().contains("_percent_included")
        && !"100".equals(table.getValue(0, "_percent_included"))) {
      violations.put(
          Promise.P1,
          "exact with %s%% of the buckets".formatted(table.getValue(0, "_percent_included")));
    }
    if (!answer.exact() && table.rows().isEmpty()) {
      violations.put(Promise.P1, "an approximate answer has no row to carry its label");
    }
    if (answer.exact() && !answer.hasQuorum()) {
      violations.put(Promise.P1, "exact without a quorum");
    }
    if (answer.hasLabelColumns()) {
      checkLabelColumns();
    } else if (!answer.exact()) {
      violations.put(Promise.P1, "an approximate answer has no label columns");
    }
  }

  private void checkLabelColumns() {
    if (answer.exact()
        && IntStream.range(0, table.rows().size())
            .anyMatch(rowIndex -> !isPresent(rowIndex) || hasMissingGroupsFlag(rowIndex))) {
      violations.put(Promise.P1, "a row of an exact answer is uncertain, or flags missing groups");
    }
    List<String> expected =
        List.of(
            answer.exact() ? "exact" : "approximate",
            String.valueOf(answer.includedPartitionCount()),
            String.valueOf(answer.totalPartitionCount()),
            String.valueOf(answer.loadVersion()));
    if (!IntStream.range(0, table.rows().size())
        .allMatch(
            rowIndex ->
                getValues(
                        table,
                        rowIndex,
                        List.of(
                            "_answer",
                            "_partitions_included",
                            "_partitions_total",
                            "_load_version"))
                    .equals(expected))) {
      violations.put(Promise.P1, "a row's label differs from the notice " + expected);
    }
  }

  private void compareRows() {
    ListMultimap<List<@Nullable String>, Integer> trueRows = groupRows(truth, _ -> true);
    ListMultimap<List<@Nullable String>, Integer> estimatedRows =
        groupRows(table, rowIndex -> isEstimated(answer, rowIndex));
    estimatedRows.keySet().stream()
        .filter(key -> estimatedRows.get(key).size() > Math.max(1, trueRows.get(key).size()))
        .forEach(key -> violations.put(Promise.P1, "group %s occurs twice".formatted(key)));
    if (answer.exact() && table.rows().size() != truth.rows().size()) {
      violations.put(
          Promise.P1,
          "an exact answer has %d rows, expected %d"
              .formatted(table.rows().size(), truth.rows().size()));
    }
    boolean flagsMissingGroups = flagsMissingGroups();
    presentRowCount = (int) estimatedRows.values().stream().filter(this::isPresent).count();
    for (int trueIndex = 0; trueIndex < truth.rows().size(); trueIndex++) {
      List<@Nullable String> key = getValues(truth, trueIndex, keyColumns);
      int position = trueRows.get(key).indexOf(trueIndex);
      Integer rowIndex =
          position < estimatedRows.get(key).size() ? estimatedRows.get(key).get(position) : null;
      if (rowIndex == null && !flagsMissingGroups && !isListedWithOtherBoolean(trueIndex)) {
        violations.put(
            answer.exact() ? Promise.P1 : Promise.P5,
            "group %s is absent without a flag".formatted(key));
      }
      absentRowCount += rowIndex == null ? 1 : 0;
      rightPresentRowCount += rowIndex != null && isPresent(rowIndex) ? 1 : 0;
      halfWidths.add(rowIndex == null ? Double.POSITIVE_INFINITY : compareRow(rowIndex, trueIndex));
    }
  }

  /** A boolean aggregate has no bounds, so an approximate row may show its other value. */
  private boolean isListedWithOtherBoolean(int trueIndex) {
    List<String> columns = new ArrayList<>(keyColumns);
    while (!columns.isEmpty()
        && Arrays.asList("t", "f").contains(truth.getValue(trueIndex, columns.getLast()))
        && identifiesRows(truth, columns.subList(0, columns.size() - 1))) {
      columns.removeLast();
    }
    List<@Nullable String> key = getValues(truth, trueIndex, columns);
    return !answer.exact()
        && columns.size() < keyColumns.size()
        && IntStream.range(0, table.rows().size())
            .anyMatch(
                rowIndex ->
                    isEstimated(answer, rowIndex)
                        && getValues(table, rowIndex, columns).equals(key));
  }

  private boolean isPresent(int rowIndex) {
    return !answer.hasLabelColumns() || "present".equals(table.getValue(rowIndex, "_status"));
  }

  private boolean hasMissingGroupsFlag(int rowIndex) {
    return answer.hasLabelColumns()
        && "t".equals(table.getValue(rowIndex, "_groups_possibly_missing"));
  }

  /** Returns the row's widest relative half-width. */
  private double compareRow(int rowIndex, int trueIndex) {
    double widest = 0;
    for (String column : boundedColumns) {
      String expected = truth.getValue(trueIndex, column);
      String low = table.getValue(rowIndex, column + "_low");
      String high = table.getValue(rowIndex, column + "_high");
      if (answer.exact()) {
        String actual = table.getValue(rowIndex, column);
        if (!Objects.equals(low, actual)
            || !Objects.equals(high, actual)
            || ((actual == null || expected == null)
                ? !Objects.equals(actual, expected)
                : compareValues(actual, expected) != 0)) {
          violations.put(
              Promise.P1,
              "exact %s of group %s is %s in [%s, %s], expected %s"
                  .formatted(
                      column,
                      getValues(truth, trueIndex, keyColumns),
                      actual,
                      low,
                      high,
                      expected));
        }
      } else if (expected != null) {
        intervals.add(
            new CheckedInterval(
                column, trueIndex, table.getValue(rowIndex, column), low, high, expected));
        widest = Math.max(widest, computeHalfWidth(low, high, expected));
      }
    }
    return widest;
  }

  private static double computeHalfWidth(
      @Nullable String low, @Nullable String high, String expected) {
    if (low != null && low.equals(high)) {
      return 0;
    }
    if (low == null || high == null || Doubles.tryParse(expected) == null) {
      return Double.POSITIVE_INFINITY;
    }
    return (Double.parseDouble(high) - Double.parseDouble(low))
        / 2
        / Math.abs(Double.parseDouble(expected));
  }

  /** Compares numbers by value, and ISO dates as text. Money compares without a tolerance. */
  private static int compareValues(String actual, String expected) {
    Double actualNumber = Doubles.tryParse(actual);
    Double expectedNumber = Doubles.tryParse(expected);
    if (actualNumber == null
        || expectedNumber == null
        || !Double.isFinite(actualNumber)
        || !Double.isFinite(expectedNumber)) {
      return normalizeValue(actual).compareTo(normalizeValue(expected));
    }
    if (Math.abs(actualNumber - expectedNumber)
        > RELATIVE_TOLERANCE * Math.max(1e-3, Math.abs(expectedNumber))) {
      return Double.compare(actualNumber, expectedNumber);
    }
    boolean isRounded =
        Math.max(new BigDecimal(actual).scale(), new BigDecimal(expected).scale()) > 6;
    return isRounded ? 0 : new BigDecimal(actual).compareTo(new BigDecimal(expected));
  }

  private static List<@Nullable String> getValues(
      ResultTable source, int rowIndex, List<String> columns) {
    List<@Nullable String> values = new ArrayList<>();
    for (String column : columns) {
      String value = source.getValue(rowIndex, column);
      values.add(value == null ? null : normalizeValue(value));
    }
    return values;
  }

  /** Removes the zeros at the end of a number or a timestamp, which only some systems print. */
  private static String normalizeValue(String value) {
    return NUMBER_OR_TIMESTAMP.matcher(value).matches()
        ? TRAILING_ZEROS.matcher(value).replaceFirst("$1")
        : value;
  }
}
