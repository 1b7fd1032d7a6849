/** Vectorized evaluation of scalar expressions. */
@NullMarked
package dev.cohash.engine.expression;

import org.jspecify.annotations.NullMarked;
