/** The transaction of a session: its batch, schema changes, temporary tables and resends. */
@NullMarked
package dev.cohash.coordinator.transaction;

import org.jspecify.annotations.NullMarked;
