/** Failure detection and the heartbeats of a cell. */
@NullMarked
package dev.cohash.rpc.membership;

import org.jspecify.annotations.NullMarked;
