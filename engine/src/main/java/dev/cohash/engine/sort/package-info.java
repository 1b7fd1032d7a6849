/** Sorting and top-N. */
@NullMarked
package dev.cohash.engine.sort;

import org.jspecify.annotations.NullMarked;
