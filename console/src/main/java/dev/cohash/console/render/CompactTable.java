package dev.cohash.console.render;

import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.AnswerLayout.ColumnKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An answer for people: the query's own columns, each with its bounds folded in, and a status per
 * row. A result whose label notice is absent keeps all its columns, so the label is never lost.
 *
 * @param hasLabelColumns whether the result ends with the label columns, which are omitted here
 */
public record CompactTable(List<Column> columns, List<Row> rows, boolean hasLabelColumns) {
  public static final String PRESENT = "present";

  private static final List<ColumnRole> LABEL_ROLES =
      Stream.of(ColumnRole.values()).filter(role -> role.getLabelType() != null).toList();

  /**
   * One of the query's own columns, at the same index as in the result.
   *
   * @param measure whether it depends on an aggregate, and so is an estimate if approximate
   * @param groupKey whether it is a measure by which an outer aggregate groups
   * @param label whether it is a call of a label function, such as {@code cohash_low}
   * @param lowIndex the result column of the lower bound, which the upper bound follows
   */
  public record Column(
      String name,
      boolean numeric,
      boolean measure,
      boolean groupKey,
      boolean label,
      @Nullable Integer lowIndex) {}

  /** A null cell is a NULL. */
  public record Row(String status, List<@Nullable String> cells) {}

  public static CompactTable fromResult(TextResult result) {
    return fromPage(result, 0);
  }

  /** {@code result} has the rows of an answer from {@code firstRowIndex} on. */
  public static CompactTable fromPage(TextResult result, long firstRowIndex) {
    AnswerLayout layout = result.label() == null ? AnswerLayout.EMPTY : result.label().layout();
    List<ColumnKind> kinds =
        layout.columnKinds().isEmpty()
            ? Collections.nCopies(result.columns().size(), ColumnKind.KEY)
            : layout.columnKinds();
    boolean labeled = kinds.size() < result.columns().size();
    List<Column> columns = new ArrayList<>();
    int nextLowIndex = kinds.size();
    for (ColumnKind kind : kinds) {
      TextResult.Column column = result.columns().get(columns.size());
      boolean isMeasure = kind == ColumnKind.MEASURE;
      columns.add(
          new Column(
              column.name(),
              column.numeric(),
              isMeasure,
              isMeasure && layout.groupKeyIndexes().contains(columns.size()),
              !isMeasure && kind != ColumnKind.KEY,
              labeled && isMeasure ? nextLowIndex : null));
      nextLowIndex += isMeasure ? 2 : 0;
    }
    int statusIndex = nextLowIndex + LABEL_ROLES.indexOf(ColumnRole.STATUS);
    // One notation for a whole column is easier to read than the shortest for each cell.
    List<Boolean> skewedColumns =
        IntStream.range(0, columns.size())
            .mapToObj(index -> isSkewed(result, index, columns.get(index).lowIndex()))
            .toList();
    List<Row> rows = new ArrayList<>();
    for (List<@Nullable String> values : result.rows()) {
      String status =
          labeled
              ? String.valueOf(values.get(statusIndex))
              : layout.rowStatuses().isEmpty()
                  ? PRESENT
                  : layout.rowStatuses().get(Math.toIntExact(firstRowIndex + rows.size()));
      rows.add(formatRow(columns, skewedColumns, values, status));
    }
    return new CompactTable(columns, rows, labeled);
  }

  private static boolean isSkewed(TextResult result, int valueIndex, @Nullable Integer lowIndex) {
    return lowIndex != null
        && result.rows().stream()
            .anyMatch(
                row ->
                    IntervalFormat.isSkewed(
                        row.get(valueIndex), row.get(lowIndex), row.get(lowIndex + 1)));
  }

  private static Row formatRow(
      List<Column> columns,
      List<Boolean> skewedColumns,
      List<@Nullable String> values,
      String status) {
    List<@Nullable String> cells = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Integer lowIndex = columns.get(index).lowIndex();
      String value = values.get(index);
      String cell =
          lowIndex == null
              ? value
              : IntervalFormat.formatInterval(
                  value, values.get(lowIndex), values.get(lowIndex + 1), skewedColumns.get(index));
      // In a possibly missing row, a NULL estimate means unknown.
      boolean unknown =
          cell == null && columns.get(index).measure() && status.equals("possibly_missing");
      cells.add(unknown ? "?" : cell);
    }
    return new Row(status, cells);
  }
}
