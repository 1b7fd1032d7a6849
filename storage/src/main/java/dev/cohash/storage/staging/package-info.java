/** Keeps deltas on stable storage until their batch is applied or discarded. */
@NullMarked
package dev.cohash.storage.staging;

import org.jspecify.annotations.NullMarked;
