package dev.cohash.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.copy.CopyParser;
import java.util.List;

/** Refuses to store a value that is too long for COPY, so that every export loads back. */
public final class ValueLengthCheck {
  private ValueLengthCheck() {}

  /**
   * Checks the {@code rows} that {@code source} computed for {@code table}. It exempts the values
   * that it copies from a table, since releases up to 0.2.0 stored longer ones.
   */
  public static void checkRows(Table table, PlanNode source, Batch rows) {
    List<Variable> outputs = source.getOutputs();
    for (int columnIndex = 0; columnIndex < outputs.size(); columnIndex++) {
      Variable output = outputs.get(columnIndex);
      if (!output.type().kind().isString() || isStoredColumn(source, output)) {
        continue;
      }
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
