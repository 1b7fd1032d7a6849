/** Starts, signals and stops the processes of a cluster on one machine. */
@NullMarked
package dev.cohash.launcher;

import org.jspecify.annotations.NullMarked;
