package dev.cohash.bench.verify;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ModelQuery}.
 *
 * @param label from the notice
 * @param hasQuorum false if the notice gives the reason "no quorum"
 */
record Answer(Label label, boolean hasQuorum, List<Group> groups) {
  static final String PRESENT = "present";
  static final String POSSIBLY_MISSING = "possibly_missing";

  record Label(boolean exact, int includedCount, int partitionCount, long loadVersion) {}

  /** A null end is unbounded. */
  record Estimate(@Nullable Double value, @Nullable Double low, @Nullable Double high) {
    boolean containsValue(double trueValue) {
      return (low == null || low <= trueValue) && (high == null || trueValue <= high);
    }

    boolean hasZeroWidth() {
      return low != null && low.equals(high);
    }
  }

  /** One row. In the exact answer mode, the notice stands in for its label columns. */
  record Group(
      @Nullable String groupKey,
      Estimate rowCount,
      Estimate total,
      String status,
      boolean groupsPossiblyMissing,
      Label label) {}

  static Answer convertAnswer(LabeledAnswer answer, boolean hasLabelColumns) {
    Label label =
        new Label(
            answer.exact(),
            answer.includedPartitionCount(),
            answer.totalPartitionCount(),
            answer.loadVersion());
    ResultTable table = answer.table();
    return new Answer(
        label,
        !answer.notice().contains("no quorum"),
        IntStream.range(0, table.rows().size())
            .mapToObj(
                index ->
                    hasLabelColumns
                        ? readLabeledGroup(table, index)
                        : new Group(
                            table.getValue(index, "group_key"),
                            readEstimate(table, index, "row_count", "", ""),
                            readEstimate(table, index, "total", "", ""),
                            PRESENT,
                            false,
                            label))
            .toList());
  }

  private static Group readLabeledGroup(ResultTable table, int rowIndex) {
    return new Group(
        table.getValue(rowIndex, "group_key"),
        readEstimate(table, rowIndex, "row_count", "_low", "_high"),
        readEstimate(table, rowIndex, "total", "_low", "_high"),
        readText(table, rowIndex, "_status"),
        readText(table, rowIndex, "_groups_possibly_missing").equals("t"),
        new Label(
            readText(table, rowIndex, "_answer").equals("exact"),
            Integer.parseInt(readText(table, rowIndex, "_partitions_included")),
            Integer.parseInt(readText(table, rowIndex, "_partitions_total")),
            Long.parseLong(readText(table, rowIndex, "_load_version"))));
  }

  private static Estimate readEstimate(
      ResultTable table, int rowIndex, String name, String lowSuffix, String highSuffix) {
    return new Estimate(
        readNumber(table.getValue(rowIndex, name)),
        readNumber(table.getValue(rowIndex, name + lowSuffix)),
        readNumber(table.getValue(rowIndex, name + highSuffix)));
  }

  /** The workload's totals are integers far below 2^53, so a double holds them exactly. */
  private static @Nullable Double readNumber(@Nullable String text) {
    return text == null ? null : new BigDecimal(text).doubleValue();
  }

  private static String readText(ResultTable table, int rowIndex, String name) {
    return Objects.requireNonNull(table.getValue(rowIndex, name), name + " is NULL");
  }
}
