/** Columns of values, and batches of columns. */
@NullMarked
package dev.cohash.common.vector;

import org.jspecify.annotations.NullMarked;
