/** The definitions of the scalar functions, on one row of boxed values. */
@NullMarked
package dev.cohash.engine.expression.scalar;

import org.jspecify.annotations.NullMarked;
