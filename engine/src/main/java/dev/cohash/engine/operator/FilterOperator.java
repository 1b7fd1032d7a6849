package dev.cohash.engine.operator;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.RowPredicate;
import java.util.List;

/** Applies conjuncts in order; each reads only the rows that the earlier ones accepted. */
public final class FilterOperator extends ForwardingOperator {
  private final Operator input;
  private final RowPredicate[] predicates;
  private final RowSelection selection = new RowSelection();

  public FilterOperator(Operator input, List<Variable> layout, List<Expression> conjuncts) {
    this.input = input;
    predicates =
        conjuncts.stream()
            .map(conjunct -> ExpressionCompiler.compilePredicate(conjunct, layout))
            .toArray(RowPredicate[]::new);
  }

  @Override
  public void openCursor() {
    input.openCursor();
  }

  @Override
  public int nextChunk() {
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      int selectedCount = filterChunk(rowCount);
      if (selectedCount > 0) {
        return selectedCount;
      }
    }
    return 0;
  }

  @Override
  protected Operator getDelegate() {
    return input;
  }

  private int filterChunk(int inputRowCount) {
    int rowCount = inputRowCount;
    for (RowPredicate predicate : predicates) {
      predicate.selectRows(input, rowCount, selection);
      int selectedCount = selection.getRowCount();
      if (selectedCount == 0) {
        return 0;
      }
      if (selectedCount < rowCount) {
        input.retainRows(selection);
        rowCount = selectedCount;
      }
    }
    return rowCount;
  }
}
