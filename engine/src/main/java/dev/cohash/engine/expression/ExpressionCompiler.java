package dev.cohash.engine.expression;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import java.util.List;

/** Compiles expressions over the columns in {@code layout} to vectorized evaluators. */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static Projection compileProjection(
      List<? extends Expression> expressions, List<Variable> layout) {
    throw new UnsupportedOperationException();
  }

  public static RowPredicate compilePredicate(Expression condition, List<Variable> layout) {
    throw new UnsupportedOperationException();
  }
}
