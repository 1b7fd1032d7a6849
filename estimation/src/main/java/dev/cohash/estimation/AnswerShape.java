package dev.cohash.estimation;

import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Disclosure;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.AnswerLayout.ColumnKind;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of an answer. They depend only on the query text and the answer mode.
 *
 * @param allowsApproximation whether the columns carry a label, without which only an exact answer
 *     may be returned, and the role may learn their bounds
 */
public record AnswerShape(List<AnswerShape.Column> columns, boolean allowsApproximation) {
  private static final Set<String> LABEL_NAMES =
      Stream.of(ColumnRole.values())
          .filter(role -> role.getLabelType() != null)
          .map(ColumnRole::getColumnSuffix)
          .collect(Collectors.toUnmodifiableSet());

  /** A column that holds {@code role} of the plan's output at {@code outputIndex}. */
  record Column(ResultColumn description, ColumnRole role, int outputIndex) {}

  public static AnswerShape deriveShape(QueryPlan plan, AnswerMode mode) {
    List<Variable> outputs = plan.root().getOutputs();
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      QueryPlan.OutputColumn column = plan.columns().get(index);
      columns.add(
          new Column(
              new ResultColumn(column.name(), outputs.get(index).type()), column.role(), index));
    }
    boolean allowsBounds = plan.disclosure() != Disclosure.RESULT_ONLY;
    if (mode == AnswerMode.EXACT || mode == AnswerMode.EXPLICIT || !plan.readsUserTable()) {
      boolean selectsLabel =
          columns.stream().anyMatch(column -> column.role() == ColumnRole.ANSWER);
      return new AnswerShape(columns, mode == AnswerMode.EXPLICIT && selectsLabel && allowsBounds);
    }
    renameStoredLabel(columns);
    for (int index = 0; index < outputs.size(); index++) {
      ResultColumn column = columns.get(index).description();
      if (classifyColumn(plan.columns().get(index), column.type()) == ColumnKind.MEASURE) {
        appendColumn(columns, column.name(), column.type(), ColumnRole.LOW, index);
        appendColumn(columns, column.name(), column.type(), ColumnRole.HIGH, index);
      }
    }
    for (ColumnRole role : ColumnRole.values()) {
      if (role.getLabelType() != null) {
        appendColumn(columns, "", role.getLabelType(), role, -1);
      }
    }
    return new AnswerShape(columns, mode == AnswerMode.BEST_EFFORT && allowsBounds);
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

  public List<ResultColumn> getDescriptions() {
    return columns.stream().map(Column::description).toList();
  }

  /**
   * A query's own {@code _answer} is part of the stored label of an earlier answer, which must not
   * pass for that of this one. Without it, a name such as {@code _status} is the user's own.
   */
  private static void renameStoredLabel(List<Column> columns) {
    if (!hasColumn(columns, ColumnRole.ANSWER.getColumnSuffix())) {
      return;
    }
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (LABEL_NAMES.contains(column.description().name())) {
        String name = createUniqueName(columns, column.description().name(), index);
        columns.set(
            index,
            new Column(new ResultColumn(name, column.description().type()), column.role(), index));
      }
    }
  }

  private static void appendColumn(
      List<Column> columns, String prefix, DataType type, ColumnRole role, int outputIndex) {
    String name =
        createUniqueName(
            columns,
            prefix + role.getColumnSuffix(),
            outputIndex < 0 ? columns.size() : outputIndex);
    columns.add(new Column(new ResultColumn(name, type), role, outputIndex));
  }

  /** Appends the 1-based position of {@code index} to a name that one of {@code columns} has. */
  private static String createUniqueName(List<Column> columns, String preferredName, int index) {
    String name = preferredName;
    while (hasColumn(columns, name)) {
      name += "_" + (index + 1);
    }
    return name;
  }

  private static boolean hasColumn(List<Column> columns, String name) {
    return columns.stream().anyMatch(column -> column.description().name().equals(name));
  }

  /** Returns the indexes of the outputs that have a column for an end of their interval. */
  BitSet findBoundedOutputs() {
    BitSet indexes = new BitSet();
    columns.stream()
        .filter(column -> column.role() == ColumnRole.LOW || column.role() == ColumnRole.HIGH)
        .forEach(column -> indexes.set(column.outputIndex()));
    return indexes;
  }
}
