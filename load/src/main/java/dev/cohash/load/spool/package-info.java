/** Keeps rows in temporary files, so that the disk instead of the heap bounds a batch. */
@NullMarked
package dev.cohash.load.spool;

import org.jspecify.annotations.NullMarked;
