/** Serves the query protocol: schedules and executes partitions, and aggregates the cell. */
@NullMarked
package dev.cohash.node.query;

import org.jspecify.annotations.NullMarked;
