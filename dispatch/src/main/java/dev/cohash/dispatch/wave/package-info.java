/** Decides when each query runs, on how much of the data, and which of its answers is returned. */
@NullMarked
package dev.cohash.dispatch.wave;

import org.jspecify.annotations.NullMarked;
