/** Vectorized functions of timestamps. */
@NullMarked
package dev.cohash.engine.expression.temporal;

import org.jspecify.annotations.NullMarked;
