/** Closed-form bounds of aggregates over uncertain rows. */
@NullMarked
package dev.cohash.estimation.bounds.aggregate;

import org.jspecify.annotations.NullMarked;
