package dev.cohash.engine.scan;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.storage.table.ValueBounds;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Evaluates a predicate of one column for values within given bounds. An error counts as true. */
final class BoundsEvaluator {
  private static final int MAX_ENUMERATED_VALUE_COUNT = 128;

  private final Supplier<Node> predicate;

  /** Successive blocks of a column in random order mostly have the same bounds. */
  private ValueBounds lastBounds = new ValueBounds(0, -1, false);

  private boolean lastResult;

  BoundsEvaluator(Expression predicate, Variable column) {
    this.predicate =
        Suppliers.memoize(() -> ExpressionCompiler.compileNode(predicate, List.of(column)));
  }

  static boolean canEnumerate(ValueBounds bounds) {
    return bounds.min() > bounds.max()
        || Long.compareUnsigned(bounds.max() - bounds.min(), MAX_ENUMERATED_VALUE_COUNT) < 0;
  }

  /** Tests all values, and NULL if it may occur. Requires {@link #canEnumerate}. */
  boolean acceptsAnyValue(ValueBounds bounds) {
    if (!bounds.equals(lastBounds)) {
      long[] values =
          new long[bounds.min() > bounds.max() ? 0 : (int) (bounds.max() - bounds.min()) + 1];
      Arrays.setAll(values, index -> bounds.min() + index);
      lastResult =
          (values.length > 0
                  && acceptsAnyRow(new LongVector(values, null, bounds.min(), bounds.max())))
              || (bounds.mayHaveNulls()
                  && acceptsAnyRow(new LongVector(new long[1], new boolean[] {true}, 0, 0)));
      lastBounds = bounds;
    }
    return lastResult;
  }

  /** Tests the least and the greatest value. */
  boolean acceptsAnyEnd(ValueBounds bounds) {
    return bounds.min() <= bounds.max()
        && acceptsAnyRow(
            new LongVector(
                new long[] {bounds.min(), bounds.max()}, null, bounds.min(), bounds.max()));
  }

  private boolean acceptsAnyRow(LongVector values) {
    Node node = predicate.get();
    int rowCount = values.values().length;
    node.cursor.bindRows(_ -> values, rowCount);
    LongVector results = (LongVector) node.evaluateRows();
    for (int row = 0; row < rowCount; row++) {
      if (results.values()[row] == 1 && !results.isNull(row)) {
        return true;
      }
    }
    return node.getErrors() != null;
  }
}
