/** The operator contract, and the operators that keep no more than a chunk of rows. */
@NullMarked
package dev.cohash.engine.operator;

import org.jspecify.annotations.NullMarked;
