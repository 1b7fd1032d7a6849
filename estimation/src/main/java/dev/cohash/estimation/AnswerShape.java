package dev.cohash.estimation;

import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.AnswerLayout.ColumnKind;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns of an answer. They depend only on the query text and the answer mode.
 *
 * @param allowsApproximation whether the columns carry a label, without which only an exact answer
 *     may be returned
 */
record AnswerShape(List<AnswerShape.Column> columns, boolean allowsApproximation) {
  /** A column that holds {@code role} of the plan's output at {@code outputIndex}. */
  record Column(ResultColumn description, ColumnRole role, int outputIndex) {}

  static AnswerShape deriveShape(QueryPlan plan, AnswerMode mode) {
    List<Variable> outputs = plan.root().getOutputs();
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      QueryPlan.OutputColumn column = plan.columns().get(index);
      columns.add(
          new Column(
              new ResultColumn(column.name(), outputs.get(index).type()), column.role(), index));
    }
    if (mode != AnswerMode.BEST_EFFORT || !plan.readsUserTable()) {
      boolean selectsLabel =
          columns.stream().anyMatch(column -> column.role() == ColumnRole.ANSWER);
      return new AnswerShape(columns, mode == AnswerMode.EXPLICIT && selectsLabel);
    }
    for (int index = 0; index < outputs.size(); index++) {
      QueryPlan.OutputColumn column = plan.columns().get(index);
      DataType type = outputs.get(index).type();
      if (classifyColumn(column, type) == ColumnKind.MEASURE) {
        appendColumn(columns, column.name(), type, ColumnRole.LOW, index);
        appendColumn(columns, column.name(), type, ColumnRole.HIGH, index);
      }
    }
    for (ColumnRole role : ColumnRole.values()) {
      if (role.getLabelType() != null) {
        appendColumn(columns, "", role.getLabelType(), role, -1);
      }
    }
    return new AnswerShape(columns, true);
  }

  /** Returns the kind of each of the query's own columns. */
  static List<ColumnKind> classifyColumns(QueryPlan plan) {
    List<Variable> outputs = plan.root().getOutputs();
    return IntStream.range(0, outputs.size())
        .mapToObj(index -> classifyColumn(plan.columns().get(index), outputs.get(index).type()))
        .toList();
  }

  private static ColumnKind classifyColumn(QueryPlan.OutputColumn column, DataType type) {
    return switch (column.role()) {
      case VALUE ->
          column.dependsOnAggregate() && hasInterval(type) ? ColumnKind.MEASURE : ColumnKind.KEY;
      case LOW, HIGH -> ColumnKind.BOUND;
      default -> ColumnKind.LABEL;
    };
  }

  /** Returns whether an uncertain value of {@code type} is reported with an interval. */
  static boolean hasInterval(DataType type) {
    return type.kind().isNumber() || type.kind().isTemporal() || type.kind() == TypeKind.INTERVAL;
  }

  List<ResultColumn> getDescriptions() {
    return columns.stream().map(Column::description).toList();
  }

  /** Appends a column; a name that collides gets the 1-based position of its value appended. */
  private static void appendColumn(
      List<Column> columns, String prefix, DataType type, ColumnRole role, int outputIndex) {
    Set<String> names = new HashSet<>();
    columns.forEach(column -> names.add(column.description().name()));
    String name = prefix + role.getColumnSuffix();
    while (names.contains(name)) {
      name += "_" + ((outputIndex < 0 ? columns.size() : outputIndex) + 1);
    }
    columns.add(new Column(new ResultColumn(name, type), role, outputIndex));
  }
}
