package dev.cohash.console.render;

import dev.cohash.common.plan.ColumnRole;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  /** The 1-based position that the server appends to a name that collides. */
  private static final String POSITION_SUFFIX = "(?:_(?<position>\\d{1,4}))*";

  private static final Pattern LOW_NAME =
      Pattern.compile(
          "(?<name>.*)" + ColumnRole.LOW.getColumnSuffix() + POSITION_SUFFIX, Pattern.DOTALL);

  /**
   * One of the query's own columns, at the same index as in the result.
   *
   * @param lowIndex the result column of the lower bound, which the upper bound follows
   */
  public record Column(String name, boolean numeric, @Nullable Integer lowIndex) {}

  /** A null cell is a NULL. */
  public record Row(String status, List<@Nullable String> cells) {}

  public static CompactTable fromResult(TextResult result) {
    boolean labeled = hasLabelColumns(result);
    int labelStart = result.columns().size() - (labeled ? LABEL_ROLES.size() : 0);
    List<Column> columns = new ArrayList<>();
    result.columns().subList(0, labelStart).stream()
        .map(column -> new Column(column.name(), column.numeric(), null))
        .forEach(columns::add);
    if (labeled) {
      foldBounds(columns, result);
    }
    int statusIndex = labelStart + LABEL_ROLES.indexOf(ColumnRole.STATUS);
    // One notation for a whole column is easier to read than the shortest for each cell.
    List<Boolean> skewedColumns =
        IntStream.range(0, columns.size())
            .mapToObj(index -> isSkewed(result, index, columns.get(index).lowIndex()))
            .toList();
    List<Row> rows =
        result.rows().stream()
            .map(
                values ->
                    formatRow(
                        columns,
                        skewedColumns,
                        values,
                        labeled ? String.valueOf(values.get(statusIndex)) : PRESENT))
            .toList();
    return new CompactTable(columns, rows, labeled);
  }

  private static boolean hasLabelColumns(TextResult result) {
    int labelStart = result.columns().size() - LABEL_ROLES.size();
    return result.label() != null
        && labelStart > 0
        && IntStream.range(0, LABEL_ROLES.size())
            .allMatch(
                index ->
                    result
                        .columns()
                        .get(labelStart + index)
                        .name()
                        .matches(LABEL_ROLES.get(index).getColumnSuffix() + POSITION_SUFFIX));
  }

  /** Removes the bound columns from the end; their pairs are in the order of their values. */
  private static void foldBounds(List<Column> columns, TextResult result) {
    for (int previousIndex = columns.size(); columns.size() >= 3; ) {
      int lowIndex = columns.size() - 2;
      int valueIndex = findValueIndex(columns, lowIndex);
      if (valueIndex < 0
          || valueIndex >= previousIndex
          || !hasBoundValues(result, valueIndex, lowIndex)) {
        return;
      }
      Column value = columns.get(valueIndex);
      columns.set(valueIndex, new Column(value.name(), value.numeric(), lowIndex));
      columns.subList(lowIndex, columns.size()).clear();
      previousIndex = valueIndex;
    }
  }

  private static int findValueIndex(List<Column> columns, int lowIndex) {
    Column low = columns.get(lowIndex);
    Column high = columns.get(lowIndex + 1);
    Matcher lowName = LOW_NAME.matcher(low.name());
    if (!lowName.matches() || low.lowIndex() != null || high.lowIndex() != null) {
      return -1;
    }
    String name = lowName.group("name");
    Matcher highName =
        Pattern.compile(Pattern.quote(name + ColumnRole.HIGH.getColumnSuffix()) + POSITION_SUFFIX)
            .matcher(high.name());
    if (!highName.matches()) {
      return -1;
    }
    String position =
        lowName.group("position") == null ? highName.group("position") : lowName.group("position");
    return IntStream.range(0, lowIndex)
        .filter(index -> position == null || index + 1 == Integer.parseInt(position))
        .filter(index -> columns.get(index).name().equals(name))
        .filter(index -> columns.get(index).numeric() == low.numeric())
        .findFirst()
        .orElse(-1);
  }

  /** Tells bounds from a query's own columns that are named like them, where the values can. */
  private static boolean hasBoundValues(TextResult result, int valueIndex, int lowIndex) {
    boolean exact = result.label() != null && result.label().isExact();
    return result.rows().stream()
        .allMatch(
            row -> {
              String value = row.get(valueIndex);
              String low = row.get(lowIndex);
              String high = row.get(lowIndex + 1);
              return exact
                  ? Objects.equals(value, low) && Objects.equals(value, high)
                  : isOrdered(low, value) && isOrdered(value, high);
            });
  }

  private static boolean isOrdered(@Nullable String lowerText, @Nullable String upperText) {
    BigDecimal lower = IntervalFormat.parseNumber(lowerText);
    BigDecimal upper = IntervalFormat.parseNumber(upperText);
    return lower == null || upper == null || lower.compareTo(upper) <= 0;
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
      boolean unknown = cell == null && lowIndex != null && status.equals("possibly_missing");
      cells.add(unknown ? "?" : cell);
    }
    return new Row(status, cells);
  }
}
