/** Keeps the nodes informed of commits, and restores the replica count. */
@NullMarked
package dev.cohash.metadata.repair;

import org.jspecify.annotations.NullMarked;
