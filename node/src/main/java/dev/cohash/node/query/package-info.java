/** Executes dispatched tasks with the engine on the replica store, and warms that path up. */
@NullMarked
package dev.cohash.node.query;

import org.jspecify.annotations.NullMarked;
