/** Queries the replicas about stored rows, with failover and hedging. */
@NullMarked
package dev.cohash.load.request;

import org.jspecify.annotations.NullMarked;
