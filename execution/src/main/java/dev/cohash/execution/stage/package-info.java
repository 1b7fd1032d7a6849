/** Runs the stages of a query, and moves rows through the exchanges between them. */
@NullMarked
package dev.cohash.execution.stage;

import org.jspecify.annotations.NullMarked;
