/** Measures how often the intervals of approximate answers contain the true values. */
@NullMarked
package dev.cohash.bench.coverage;

import org.jspecify.annotations.NullMarked;
