/** Encodes the changes of a batch to one partition, and applies them. */
@NullMarked
package dev.cohash.storage.delta;

import org.jspecify.annotations.NullMarked;
