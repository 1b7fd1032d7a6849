package dev.cohash.common.plan;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;

/** Defines {@code output}. If {@code expression} is that same variable, it passes through. */
public record Assignment(Variable output, Expression expression) {}
