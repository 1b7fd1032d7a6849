/** The run-time parameters of a session, and their values. */
@NullMarked
package dev.cohash.coordinator.settings;

import org.jspecify.annotations.NullMarked;
