/**
 * Estimates aggregates from the sampling units that were counted, which are partitions or sets of
 * their buckets. docs/internals/estimation.md derives each term of the intervals.
 */
@NullMarked
package dev.cohash.estimation.statistics;

import org.jspecify.annotations.NullMarked;
