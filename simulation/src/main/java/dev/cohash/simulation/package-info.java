/** A deterministic clock and network on which tests run the production state machines. */
@NullMarked
package dev.cohash.simulation;

import org.jspecify.annotations.NullMarked;
