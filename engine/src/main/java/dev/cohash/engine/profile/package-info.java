/** Measures the rows, CPU time and memory of each operator, for EXPLAIN ANALYZE. */
@NullMarked
package dev.cohash.engine.profile;

import org.jspecify.annotations.NullMarked;
