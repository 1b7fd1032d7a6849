/** Assigns rows to buckets, and writes segments in bucket order. */
@NullMarked
package dev.cohash.storage.bucket;

import org.jspecify.annotations.NullMarked;
