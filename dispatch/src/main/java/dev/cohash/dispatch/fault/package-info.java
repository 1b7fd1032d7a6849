/** Injects delays and pauses into nodes that allow it. */
@NullMarked
package dev.cohash.dispatch.fault;

import org.jspecify.annotations.NullMarked;
