/** The results of reading the cluster's state and health. */
@NullMarked
package dev.cohash.metadata.cluster;

import org.jspecify.annotations.NullMarked;
