/** Assigns each row to a partition, and enforces primary and foreign keys. */
@NullMarked
package dev.cohash.load.routing;

import org.jspecify.annotations.NullMarked;
