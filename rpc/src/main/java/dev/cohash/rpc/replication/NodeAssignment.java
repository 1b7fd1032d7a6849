package dev.cohash.rpc.replication;

import dev.cohash.common.access.Revocation;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node must know, as of one revision of the metadata. It describes a state, not
 * a change, so a node may miss or receive any number of them.
 *
 * @param revision increases with every change of the metadata
 * @param replicas in ascending order of partition index, so the replicated tables come first
 * @param nodes the addresses of all peers and holders
 * @param tableIds the tables that are not dropped, including those of open transactions
 * @param lastTableId the highest table id ever assigned
 * @param lastStagingId the highest staging id ever assigned
 * @param retainedStagingIds batches that are open, or committed and possibly still needed
 * @param restoreSource the index file of the backup that is being restored, or null
 * @param revocations those after the version of the request, or all recent ones for a new process.
 *     The node keeps them for {@link ListRevocations}.
 */
public record NodeAssignment(
    MetadataVersion version,
    long revision,
    List<ReplicaAssignment> replicas,
    CopyAssignment copies,
    List<NodeInfo> nodes,
    Set<Integer> tableIds,
    DistributionKeys distributionKeys,
    int lastTableId,
    long lastStagingId,
    Set<Long> retainedStagingIds,
    @Nullable String restoreSource,
    List<Revocation> revocations) {

  /** Returns the assignment, at revision 0, of a node that has yet to hear from a coordinator. */
  public static NodeAssignment createEmpty(MetadataVersion version) {
    return new NodeAssignment(
        version,
        0,
        List.of(),
        CopyAssignment.EMPTY,
        List.of(),
        Set.of(),
        DistributionKeys.NONE,
        0,
        0,
        Set.of(),
        null,
        List.of());
  }

  public Optional<NodeInfo> findNode(int nodeId) {
    return nodes.stream().filter(node -> node.id() == nodeId).findFirst();
  }

  /** Returns whether a batch has ended and its deltas are unneeded. */
  public boolean isBatchReleased(long stagingId) {
    return stagingId <= lastStagingId && !retainedStagingIds.contains(stagingId);
  }

  /** Returns whether a table was dropped, as opposed to created after this revision. */
  public boolean isTableDropped(int tableId) {
    return tableId <= lastTableId && !tableIds.contains(tableId);
  }
}
