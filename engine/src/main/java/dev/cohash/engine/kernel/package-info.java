/** The inner loops that the JIT does not vectorize by itself, in scalar and SIMD form. */
@NullMarked
package dev.cohash.engine.kernel;

import org.jspecify.annotations.NullMarked;
