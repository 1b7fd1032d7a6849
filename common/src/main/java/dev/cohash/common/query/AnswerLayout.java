package dev.cohash.common.query;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;

/**
 * What a renderer cannot infer from the names and values of an answer.
 *
 * @param columnKinds one for each of the query's own columns. If the answer has further columns,
 *     they are the bounds of each measure, and then the label.
 * @param rowStatuses the {@code _status} of each row; empty if the answer is exact, or has the
 *     label columns
 * @param groupKeyIndexes the measures that are keys of an outer GROUP BY; not part of {@link
 *     #formatText}
 */
public record AnswerLayout(
    List<ColumnKind> columnKinds, List<String> rowStatuses, Set<Integer> groupKeyIndexes) {
  public static final AnswerLayout EMPTY = new AnswerLayout(List.of(), List.of());

  private static final List<String> STATUSES = List.of("present", "uncertain", "possibly_missing");

  public AnswerLayout(List<ColumnKind> columnKinds, List<String> rowStatuses) {
    this(columnKinds, rowStatuses, Set.of());
  }

  public AnswerLayout withGroupKeys(Set<Integer> indexes) {
    return new AnswerLayout(columnKinds, rowStatuses, indexes);
  }

  public enum ColumnKind {
    /** A value that has no interval. */
    KEY,
    /** A number or time that depends on an aggregate. */
    MEASURE,
    /** A call of {@code cohash_low} or {@code cohash_high}. */
    BOUND,
    /** A call of another label function. */
    LABEL
  }

  /** Returns a digit for each column, a colon, and a digit for each row. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    columnKinds.forEach(kind -> text.append(List.of(ColumnKind.values()).indexOf(kind)));
    text.append(':');
    rowStatuses.forEach(status -> text.append(STATUSES.indexOf(status)));
    return text.toString();
  }

  /** The inverse of {@link #formatText}. */
  public static AnswerLayout parseText(String text) {
    List<String> parts = Splitter.on(':').splitToList(text);
    return new AnswerLayout(
        parseDigits(parts.get(0), List.of(ColumnKind.values())),
        parseDigits(parts.get(1), STATUSES));
  }

  private static <T> List<T> parseDigits(String digits, List<T> values) {
    return digits.chars().mapToObj(digit -> values.get(digit - '0')).toList();
  }
}
