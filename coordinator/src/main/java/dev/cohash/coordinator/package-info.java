/** The coordinator process: sessions and monitoring. */
@NullMarked
package dev.cohash.coordinator;

import org.jspecify.annotations.NullMarked;
