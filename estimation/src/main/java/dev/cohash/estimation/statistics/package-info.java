/**
 * Estimates aggregates from the partitions that answered. The partition is the sampling unit, and
 * journal/estimator.md derives and measures each term of the intervals.
 */
@NullMarked
package dev.cohash.estimation.statistics;

import org.jspecify.annotations.NullMarked;
