/** Replicates the state machine with Apache Ratis, over the cluster's transport. */
@NullMarked
package dev.cohash.metadata.raft;

import org.jspecify.annotations.NullMarked;
