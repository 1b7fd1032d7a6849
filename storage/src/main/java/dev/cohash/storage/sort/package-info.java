/** Sorts row indexes by bucket and key, in scratch memory. */
@NullMarked
package dev.cohash.storage.sort;

import org.jspecify.annotations.NullMarked;
