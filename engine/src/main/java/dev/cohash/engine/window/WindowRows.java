package dev.cohash.engine.window;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import java.util.List;

/**
 * The sorted input of a window.
 *
 * @param expressions what each column of {@code batch} holds
 * @param peers runs of equal partition and order keys
 */
record WindowRows(
    Batch batch, List<Expression> expressions, List<SortKey> orderBy, Runs partitions, Runs peers) {
  int getRowCount() {
    return batch.rowCount();
  }

  Vector getColumn(Expression expression) {
    return batch.columns().get(expressions.indexOf(expression));
  }
}
