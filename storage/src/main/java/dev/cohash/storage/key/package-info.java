/** Hashes keys, and finds stored rows by key. */
@NullMarked
package dev.cohash.storage.key;

import org.jspecify.annotations.NullMarked;
