/** Grouped aggregation. */
@NullMarked
package dev.cohash.engine.aggregate;

import org.jspecify.annotations.NullMarked;
