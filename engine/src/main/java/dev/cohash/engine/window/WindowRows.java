package dev.cohash.engine.window;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatherBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * The sorted input of a window.
 *
 * @param expressions what each column of {@code columns} holds; literals are not stored
 * @param peerFinder returns the runs of equal partition and order keys
 */
record WindowRows(
    ColumnSource columns,
    int rowCount,
    List<Expression> expressions,
    List<SortKey> orderBy,
    Runs partitions,
    Supplier<Runs> peerFinder) {
  Runs getPeers() {
    return peerFinder.get();
  }

  Vector getColumn(Expression expression) {
    if (expression instanceof Literal literal) {
      VectorBuilder value = new VectorBuilder(literal.type());
      value.appendValue(literal.value());
      return new GatherBuffer().gatherRows(value.build(), new int[rowCount], rowCount);
    }
    return columns.getColumn(expressions.indexOf(expression));
  }
}
