/** Immutable views of the cluster. */
@NullMarked
package dev.cohash.metadata.cluster;

import org.jspecify.annotations.NullMarked;
