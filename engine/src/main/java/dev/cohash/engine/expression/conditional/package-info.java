/** Vectorized CASE, and the row count check of scalar subqueries. */
@NullMarked
package dev.cohash.engine.expression.conditional;

import org.jspecify.annotations.NullMarked;
