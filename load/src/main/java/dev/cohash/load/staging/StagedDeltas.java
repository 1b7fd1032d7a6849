package dev.cohash.load.staging;

import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.load.context.LoadContext;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.DeltaRange;
import dev.cohash.rpc.load.WriteReceipt;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** All deltas of one partition under one staging id, which {@code holderNodeIds} have staged. */
public record StagedDeltas(
    long stagingId,
    int partitionIndex,
    int deltaCount,
    long byteCount,
    PartitionStatistics statistics,
    List<Integer> holderNodeIds) {
  public static StagedDeltas fromReceipt(WriteReceipt.Partition receipt) {
    return new StagedDeltas(
        receipt.stagingId(),
        receipt.partitionIndex(),
        receipt.deltaCount(),
        receipt.byteCount(),
        receipt.statistics(),
        receipt.holderNodeIds());
  }

  /** Returns a range with all deltas for each element of {@code staged}. */
  public static List<DeltaRange> listRanges(Collection<StagedDeltas> staged, LoadContext context) {
    return staged.stream()
        .map(deltas -> deltas.selectRange(0, deltas.deltaCount, context))
        .toList();
  }

  /** Returns these deltas with the statistics and the holders of {@code delta}. */
  public StagedDeltas applyUpdate(PartitionDelta delta) {
    return new StagedDeltas(
        stagingId,
        partitionIndex,
        deltaCount,
        byteCount,
        delta.statistics(),
        delta.holderNodeIds());
  }

  public PartitionDelta toPartitionDelta() {
    return new PartitionDelta(partitionIndex, statistics, holderNodeIds);
  }

  /**
   * Returns some of the deltas, with the live holders and then the live replicas as their sources.
   */
  public DeltaRange selectRange(int firstDeltaIndex, int selectedCount, LoadContext context) {
    ClusterState state = context.metadata().getLastKnownState();
    List<Address> sources =
        Stream.concat(
                holderNodeIds.stream(),
                state.placement().getReplicaNodeIds(partitionIndex).stream())
            .distinct()
            .filter(nodeId -> context.nodes().isUp(nodeId) && state.nodes().containsKey(nodeId))
            .limit(2L * state.placement().replicationFactor())
            .map(nodeId -> state.getNode(nodeId).getAddress())
            .toList();
    return new DeltaRange(stagingId, partitionIndex, firstDeltaIndex, selectedCount, sources);
  }
}
