/** A node's side of the query protocol: tasks, reports and held results. */
@NullMarked
package dev.cohash.dispatch.node;

import org.jspecify.annotations.NullMarked;
