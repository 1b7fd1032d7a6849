/** Kernels for numerics whose scale varies by row, such as quotients and logarithms. */
@NullMarked
package dev.cohash.engine.decimal;

import org.jspecify.annotations.NullMarked;
