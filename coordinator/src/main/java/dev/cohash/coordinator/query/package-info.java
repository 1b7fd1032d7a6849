/** Plans and runs the queries of a session, by their deadline. */
@NullMarked
package dev.cohash.coordinator.query;

import org.jspecify.annotations.NullMarked;
