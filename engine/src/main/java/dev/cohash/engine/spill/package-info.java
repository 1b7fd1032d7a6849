/**
 * Runs joins, groupings, sorts and windows whose state exceeds the memory. Each first runs in a
 * spillable account. If that overflows, it is discarded, its input is divided into spill files, and
 * it is replaced by a sequence of plans over those files, which may be divided in turn.
 */
@NullMarked
package dev.cohash.engine.spill;

import org.jspecify.annotations.NullMarked;
