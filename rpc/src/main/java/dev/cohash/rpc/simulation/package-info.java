/** A deterministic clock and network on which tests run the production state machines. */
@NullMarked
package dev.cohash.rpc.simulation;

import org.jspecify.annotations.NullMarked;
