/** Client sessions: settings, transactions and the execution of statements. */
@NullMarked
package dev.cohash.coordinator.session;

import org.jspecify.annotations.NullMarked;
