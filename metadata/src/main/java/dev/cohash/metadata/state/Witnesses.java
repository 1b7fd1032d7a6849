package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The nodes whose disks prove that a log lacks no acknowledged change. A write quorum stores each
 * version before it is acknowledged, and a starting coordinator compares its log with a read
 * quorum, which intersects every write quorum. See journal/witnesses.md.
 *
 * @param catalogVersion that of the last proposal or operator's change, or 0
 * @param proposedNodeIds they replace {@code nodeIds} once a write quorum has stored {@code
 *     catalogVersion}; empty if there is no proposal
 * @param acceptedProcessIds the node processes that were running when an operator accepted the log,
 *     and so count with an empty disk
 */
public record Witnesses(
    long catalogVersion,
    Set<Integer> nodeIds,
    Set<Integer> proposedNodeIds,
    Set<Long> acceptedProcessIds) {
  public Witnesses {
    nodeIds = ImmutableSortedSet.copyOf(nodeIds);
    proposedNodeIds = ImmutableSortedSet.copyOf(proposedNodeIds);
    acceptedProcessIds = ImmutableSortedSet.copyOf(acceptedProcessIds);
  }

  /** Returns whether at least half of {@code nodeIds} satisfy {@code nodeFilter}. */
  public boolean hasWriteQuorum(Predicate<Integer> nodeFilter) {
    return nodeIds.stream().filter(nodeFilter).count() >= computeWriteQuorumSize();
  }

  public int computeWriteQuorumSize() {
    return Math.ceilDiv(nodeIds.size(), 2);
  }

  /**
   * Returns whether more than half of {@code nodeIds} satisfy {@code nodeFilter}, and of {@code
   * proposedNodeIds} too, since a later log may have activated them.
   */
  public boolean hasReadQuorum(Predicate<Integer> nodeFilter) {
    return hasMajority(nodeIds, nodeFilter)
        && (proposedNodeIds.isEmpty() || hasMajority(proposedNodeIds, nodeFilter));
  }

  /** Returns the current and the proposed witnesses. */
  public Set<Integer> listAllNodeIds() {
    return Sets.union(nodeIds, proposedNodeIds);
  }

  /** A change that the nodes must store gets {@code nextVersion} as its catalog version. */
  Witnesses applyChange(Command.ChangeWitnesses change, long nextVersion) {
    return switch (change) {
      case Command.RecordWitnesses() -> this;
      case Command.ProposeWitnesses(long expectedVersion, List<Integer> ids) ->
          expectedVersion == catalogVersion
              ? new Witnesses(nextVersion, nodeIds, Set.copyOf(ids), acceptedProcessIds)
              : this;
      case Command.ActivateWitnesses(long expectedVersion) ->
          expectedVersion == catalogVersion && !proposedNodeIds.isEmpty()
              ? new Witnesses(catalogVersion, proposedNodeIds, Set.of(), acceptedProcessIds)
              : this;
      case Command.DropWitness(int nodeId, _) ->
          listAllNodeIds().contains(nodeId)
              ? new Witnesses(
                  nextVersion,
                  removeUnlessLast(nodeIds, nodeId),
                  removeUnlessLast(proposedNodeIds, nodeId),
                  acceptedProcessIds)
              : this;
      case Command.ReplaceWitnesses(
              long expectedVersion,
              _,
              List<Integer> ids,
              List<Long> processIds,
              _) ->
          expectedVersion == catalogVersion
              ? new Witnesses(nextVersion, Set.copyOf(ids), Set.of(), Set.copyOf(processIds))
              : this;
    };
  }

  private static Set<Integer> removeUnlessLast(Set<Integer> ids, int nodeId) {
    return ids.size() == 1 ? ids : Sets.difference(ids, Set.of(nodeId));
  }

  private static boolean hasMajority(Set<Integer> ids, Predicate<Integer> nodeFilter) {
    return ids.stream().filter(nodeFilter).count() > ids.size() / 2;
  }
}
