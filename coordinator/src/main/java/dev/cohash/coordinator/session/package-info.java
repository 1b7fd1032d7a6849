/** Client sessions, and the execution of their statements. */
@NullMarked
package dev.cohash.coordinator.session;

import org.jspecify.annotations.NullMarked;
