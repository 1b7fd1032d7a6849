/**
 * Computes the manifest statistics of deltas and replicas. A <i>family</i> is a root row and all of
 * its descendants in one partition.
 */
@NullMarked
package dev.cohash.storage.statistics;

import org.jspecify.annotations.NullMarked;
