/** Runs a distributed plan in rounds and bounds its result when partitions are missing. */
@NullMarked
package dev.cohash.estimation;

import org.jspecify.annotations.NullMarked;
