/** Measures the speed of loading and the bytes that the data takes. */
@NullMarked
package dev.cohash.bench.load;

import org.jspecify.annotations.NullMarked;
