/** Vectorized expressions and operators. */
@NullMarked
package dev.cohash.engine;

import org.jspecify.annotations.NullMarked;
