/** Cuts a plan into fragments at its Gather nodes, and runs them in rounds within the deadline. */
@NullMarked
package dev.cohash.estimation.round;

import org.jspecify.annotations.NullMarked;
