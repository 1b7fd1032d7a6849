/** Checksummed byte streams, mapped files and off-heap scratch memory. */
@NullMarked
package dev.cohash.storage.file;

import org.jspecify.annotations.NullMarked;
