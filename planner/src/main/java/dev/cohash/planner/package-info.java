/** Optimizes a logical plan and splits it between partitions and the coordinator. */
@NullMarked
package dev.cohash.planner;

import org.jspecify.annotations.NullMarked;
