/** Measures the coverage and width of intervals on seeded samples, in one process. */
@NullMarked
package dev.cohash.system.coverage;

import org.jspecify.annotations.NullMarked;
