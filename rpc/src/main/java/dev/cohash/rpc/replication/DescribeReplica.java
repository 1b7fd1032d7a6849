package dev.cohash.rpc.replication;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.Request;

/** Asks for the latest content of a node's replica, whatever its assignment says. */
public record DescribeReplica(int partitionIndex) implements Request<DescribeReplica.Description> {
  /** The content id of {@code entry} is 0 if the node has no replica. */
  public record Description(PartitionEntry entry, long loadVersion) {
    public static final Description ABSENT = new Description(PartitionEntry.EMPTY, 0);
  }
}
