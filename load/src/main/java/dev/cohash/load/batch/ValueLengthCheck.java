package dev.cohash.load.batch;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.copy.CopyParser;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses to store a value that is too long for COPY, so that every export loads back. */
public final class ValueLengthCheck {
  private ValueLengthCheck() {}

  /**
   * Returns the text columns that {@code changes} fill from {@code source}. It exempts those that
   * it copies from a table, since releases up to 0.2.0 stored longer values.
   */
  public static List<Integer> listLimitedColumns(PlanNode source, List<RowChange> changes) {
    List<Variable> outputs = source.getOutputs();
    return changes.stream()
        .filter(change -> change.kind() != RowChange.Kind.DELETE)
        .map(change -> Lists.transform(change.outputIndexes(), outputs::get))
        .flatMap(
            columns ->
                IntStream.range(0, columns.size())
                    .filter(
                        index ->
                            columns.get(index).type().kind().isString()
                                && !isStoredColumn(source, columns.get(index)))
                    .boxed())
        .distinct()
        .toList();
  }

  /** Checks the {@code columnIndexes} of {@code rows}, which have all columns of {@code table}. */
  public static void checkRows(Table table, List<Integer> columnIndexes, Batch rows) {
    for (int columnIndex : columnIndexes) {
      for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
        if (rows.getValue(rowIndex, columnIndex) instanceof String value
            && CopyParser.exceedsFieldLimit(value)) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a value for column \"%s\" of table \"%s\" has more than %d characters"
                  .formatted(
                      table.columns().get(columnIndex).name(),
                      table.name(),
                      CopyParser.MAX_FIELD_CHARS),
              "Shorten the value, or divide it among several rows.");
        }
      }
    }
  }

  private static boolean isStoredColumn(PlanNode node, Variable output) {
    return switch (node) {
      case PlanNode.Scan scan -> scan.outputs().contains(output);
      case PlanNode.Project project ->
          project.assignments().stream()
              .anyMatch(
                  assignment ->
                      assignment.output().equals(output)
                          && assignment.expression() instanceof Variable input
                          && isStoredColumn(project.input(), input));
      default -> node.getInputs().stream().anyMatch(input -> isStoredColumn(input, output));
    };
  }
}
