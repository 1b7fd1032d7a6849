/** Bounds of aggregates over estimated groups, from replicates of those groups. */
@NullMarked
package dev.cohash.estimation.bounds.replicate;

import org.jspecify.annotations.NullMarked;
