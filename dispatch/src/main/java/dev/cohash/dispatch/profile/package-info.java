/** Summarizes, on the coordinator, where the time of each round of a query has gone. */
@NullMarked
package dev.cohash.dispatch.profile;

import org.jspecify.annotations.NullMarked;
