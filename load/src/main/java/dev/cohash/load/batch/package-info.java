/** The uncommitted rows and deletions of a batch, and their visibility to its own queries. */
@NullMarked
package dev.cohash.load.batch;

import org.jspecify.annotations.NullMarked;
