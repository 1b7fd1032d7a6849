/** The role of a session: what it may do, and the statements that change roles. */
@NullMarked
package dev.cohash.coordinator.role;

import org.jspecify.annotations.NullMarked;
