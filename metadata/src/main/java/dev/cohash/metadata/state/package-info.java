/** The deterministic state machine that the coordinators replicate. */
@NullMarked
package dev.cohash.metadata.state;

import org.jspecify.annotations.NullMarked;
