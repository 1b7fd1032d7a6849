/** Maps keys to consecutive group ids, for aggregation, DISTINCT and hash joins. */
@NullMarked
package dev.cohash.engine.group;

import org.jspecify.annotations.NullMarked;
