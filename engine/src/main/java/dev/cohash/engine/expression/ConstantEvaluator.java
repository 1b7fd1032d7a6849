package dev.cohash.engine.expression;

import dev.cohash.common.expression.Expression;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions that have no variables. */
public final class ConstantEvaluator {
  private ConstantEvaluator() {}

  /** Returns the boxed value of {@code expression}. */
  public static @Nullable Object evaluateConstant(Expression expression) {
    throw new UnsupportedOperationException();
  }
}
