/** Computes the initial placement and the moves that repair or rebalance it. */
@NullMarked
package dev.cohash.metadata.placement;

import org.jspecify.annotations.NullMarked;
