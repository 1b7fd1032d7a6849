/** Adds to a stage the statistics that intervals need, and turns its result into bounded rows. */
@NullMarked
package dev.cohash.estimation.round;

import org.jspecify.annotations.NullMarked;
