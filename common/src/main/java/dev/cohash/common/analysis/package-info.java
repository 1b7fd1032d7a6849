/** Derives properties of plans and predicates, for the planner, the estimator and the engine. */
@NullMarked
package dev.cohash.common.analysis;

import org.jspecify.annotations.NullMarked;
