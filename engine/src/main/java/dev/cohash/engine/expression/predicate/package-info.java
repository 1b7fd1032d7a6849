/** Vectorized comparisons and boolean connectives. */
@NullMarked
package dev.cohash.engine.expression.predicate;

import org.jspecify.annotations.NullMarked;
