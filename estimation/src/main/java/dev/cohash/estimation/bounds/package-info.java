/**
 * Carries uncertainty through a plan, by rewriting it to compute bounds beside each estimate. The
 * rewritten plan runs on the ordinary engine, on the coordinator or on the data nodes.
 */
@NullMarked
package dev.cohash.estimation.bounds;

import org.jspecify.annotations.NullMarked;
