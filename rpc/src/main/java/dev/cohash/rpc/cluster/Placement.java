package dev.cohash.rpc.cluster;

import dev.cohash.common.manifest.PartitionEntry;
import java.util.List;

/**
 * Assigns partitions to nodes and nodes to cells.
 *
 * @param version increases with every change; 0 until the initial nodes have registered
 * @param replicationFactor the configured count; a smaller cluster has one replica per node
 * @param cells the node ids of each cell; every node is in exactly one
 * @param partitions by partition index
 */
public record Placement(
    long version,
    int replicationFactor,
    List<List<Integer>> cells,
    List<PartitionPlacement> partitions) {

  /** The placement of a cluster whose initial nodes have not all registered. */
  public static final Placement UNASSIGNED = new Placement(0, 0, List.of(), List.of());

  public Placement {
    cells = cells.stream().map(List::copyOf).toList();
    partitions = List.copyOf(partitions);
  }

  public boolean isAssigned() {
    return version > 0;
  }

  /** Returns the nodes that serve a partition: every node for the replicated tables. */
  public List<Integer> getReplicaNodeIds(int partitionIndex) {
    return partitionIndex == PartitionEntry.REPLICATED_PARTITION_INDEX
        ? getNodeIds()
        : partitions.get(partitionIndex).nodeIds();
  }

  /** Returns the ids of all nodes, cell by cell. */
  public List<Integer> getNodeIds() {
    return cells.stream().flatMap(List::stream).toList();
  }

  /** Returns the index of the cell of a node, or -1 if it is in none. Takes linear time. */
  public int findCellIndex(int nodeId) {
    for (int cellIndex = 0; cellIndex < cells.size(); cellIndex++) {
      if (cells.get(cellIndex).contains(nodeId)) {
        return cellIndex;
      }
    }
    return -1;
  }

  /** Returns how many distinct nodes must have staged a delta before its batch commits. */
  public int getRequiredCopyCount() {
    return Math.min(2, cells.stream().mapToInt(List::size).sum());
  }
}
