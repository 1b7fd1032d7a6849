/** What a coordinator reports about itself: system views, the query log and metrics. */
@NullMarked
package dev.cohash.coordinator.monitoring;

import org.jspecify.annotations.NullMarked;
