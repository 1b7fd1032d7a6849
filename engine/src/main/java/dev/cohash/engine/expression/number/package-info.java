/** Vectorized numeric functions. */
@NullMarked
package dev.cohash.engine.expression.number;

import org.jspecify.annotations.NullMarked;
