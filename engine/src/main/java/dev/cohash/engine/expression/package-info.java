/** Compiles scalar expressions to graphs of vectorized kernels and lookup tables. */
@NullMarked
package dev.cohash.engine.expression;

import org.jspecify.annotations.NullMarked;
