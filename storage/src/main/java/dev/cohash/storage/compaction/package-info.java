/** Merges runs and reclaims files, without changing content ids. */
@NullMarked
package dev.cohash.storage.compaction;

import org.jspecify.annotations.NullMarked;
