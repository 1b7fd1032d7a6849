/** The cluster state: nodes, cells and the assignment of partitions to them. */
@NullMarked
package dev.cohash.rpc.cluster;

import org.jspecify.annotations.NullMarked;
