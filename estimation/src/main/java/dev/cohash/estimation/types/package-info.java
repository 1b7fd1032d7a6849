/**
 * Decides which values of an approximate answer have a sound estimator. Every rule yields the
 * bounded type unless it recognizes its input.
 */
@NullMarked
package dev.cohash.estimation.types;

import org.jspecify.annotations.NullMarked;
