package dev.cohash.common.plan;

/** Defines {@code output}. If {@code expression} is that same variable, it passes through. */
public record Assignment(Variable output, Expression expression) {}
