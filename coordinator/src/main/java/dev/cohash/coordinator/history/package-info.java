/** Who may read the load history, and how a commit of files is checked against it. */
@NullMarked
package dev.cohash.coordinator.history;

import org.jspecify.annotations.NullMarked;
