package dev.cohash.sql.statement;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import java.util.List;

/**
 * A CHECK constraint. {@code isViolated} is never NULL, and reads {@code columns}, which are all of
 * the table's.
 */
public record BoundCheck(String name, Expression isViolated, List<Variable> columns) {}
