/** Runs the hash and range exchanges of a query. See docs/joins.md. */
@NullMarked
package dev.cohash.execution.shuffle;

import org.jspecify.annotations.NullMarked;
