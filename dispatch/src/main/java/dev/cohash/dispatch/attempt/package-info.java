/**
 * Requests partitions from peers, with hedging and deduplication, on coordinators and aggregators
 * alike.
 */
@NullMarked
package dev.cohash.dispatch.attempt;

import org.jspecify.annotations.NullMarked;
