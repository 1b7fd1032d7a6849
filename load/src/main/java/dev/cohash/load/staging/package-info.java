/** Encodes routed rows as deltas, and sends them to their replicas. */
@NullMarked
package dev.cohash.load.staging;

import org.jspecify.annotations.NullMarked;
