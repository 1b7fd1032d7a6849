/** The root of the query tree: node health, admission, planned samples and dispatch to cells. */
@NullMarked
package dev.cohash.coordinator.dispatch;

import org.jspecify.annotations.NullMarked;
