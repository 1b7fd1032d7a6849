/** The root of the query tree: admission, samples, aggregator choice and range merges. */
@NullMarked
package dev.cohash.dispatch.coordinator;

import org.jspecify.annotations.NullMarked;
