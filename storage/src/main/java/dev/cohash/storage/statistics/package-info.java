/**
 * Computes the manifest statistics of deltas and replicas. {@link
 * dev.cohash.common.manifest.TableStatistics} defines a family.
 */
@NullMarked
package dev.cohash.storage.statistics;

import org.jspecify.annotations.NullMarked;
