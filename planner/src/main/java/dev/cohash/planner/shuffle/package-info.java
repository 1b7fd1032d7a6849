/**
 * Moves the large operators above a Gather to the nodes, behind hash and range exchanges. It plans
 * while the exchanges run, so that samples decide range counts, boundaries and heavy keys.
 */
@NullMarked
package dev.cohash.planner.shuffle;

import org.jspecify.annotations.NullMarked;
