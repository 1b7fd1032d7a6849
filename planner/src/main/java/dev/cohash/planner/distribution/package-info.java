/** Decides what runs in the partitions, and inserts Gather and Broadcast. */
@NullMarked
package dev.cohash.planner.distribution;

import org.jspecify.annotations.NullMarked;
