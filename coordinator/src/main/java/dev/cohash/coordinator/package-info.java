/** The coordinator process: sessions, admission and query dispatch. */
@NullMarked
package dev.cohash.coordinator;

import org.jspecify.annotations.NullMarked;
