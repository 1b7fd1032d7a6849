/** Assigns the rows of a batch to the ranges of an exchange. */
@NullMarked
package dev.cohash.engine.partition;

import org.jspecify.annotations.NullMarked;
