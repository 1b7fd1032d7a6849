/** Vectorized functions of text. */
@NullMarked
package dev.cohash.engine.expression.text;

import org.jspecify.annotations.NullMarked;
