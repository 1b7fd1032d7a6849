package dev.cohash.node.replication;

import com.google.common.collect.ListMultimap;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.storage.ApplyOutcome;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** Brings the disk as close to an assignment as local data allows. Blocks. */
record AssignmentApplier(
    ReplicaStorage storage, BacklogIndex backlogIndex, NodeAssignment assignment) {
  private record Batch(long stagingId, Map<Integer, Long> newContentIds) {}

  /**
   * Empties a disk without an identity, unless its content shows that it is this cluster's: a
   * replica has a content id of the assignment, and no assigned table is marked as dropped. Another
   * cluster's marks would delete rows here and on peers, and its replicas could survive a discard.
   */
  void quarantineForeignData() {
    Map<Integer, Long> contentIds = storage.getContentIds();
    Set<Integer> droppedTableIds = storage.getDroppedTableIds();
    boolean hasCommittedContent =
        ReplicaProgress.compareReplicas(assignment, contentIds).stream()
            .anyMatch(
                replica ->
                    contentIds.containsKey(replica.getPartitionIndex()) && !replica.needsCopy());
    if (hasCommittedContent && Collections.disjoint(droppedTableIds, assignment.tableIds())) {
      return;
    }
    if (!contentIds.isEmpty() || !droppedTableIds.isEmpty()) {
      LoggerFactory.getLogger(AssignmentApplier.class)
          .warn(
              "The data directory has no identity, and its content does not match this cluster; moving {} replicas to corrupt-partition-*",
              contentIds.size());
      backlogIndex.retainEntries(_ -> false);
      storage.quarantineReplicas();
    }
    // An earlier pass may have failed to store the change.
    storage.syncReplicas();
  }

  /**
   * Applies the staged deltas in commit order, except to {@code skippedPartitionIndexes}, without
   * syncing. Returns whether every replica can now serve the assignment's version. A partition to
   * which a delta cannot be applied is passed to {@code failureListener}, and delays no other.
   *
   * @param replayDeltas by partition index, the next deltas of replicas that precede the pending
   *     ones
   */
  boolean applyStagedDeltas(
      ListMultimap<Integer, PendingDelta> replayDeltas,
      Set<Integer> skippedPartitionIndexes,
      IntConsumer failureListener) {
    dropDiscardedReplicas(skippedPartitionIndexes);
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    List<ReplicaProgress> replicas =
        ReplicaProgress.compareReplicas(assignment, storage.getContentIds());
    for (ReplicaProgress progress : replicas) {
      for (PendingDelta delta :
          progress.needsCopy()
              ? replayDeltas.get(progress.getPartitionIndex())
              : progress.remainingDeltas()) {
        batches
            .computeIfAbsent(
                delta.loadVersion(), _ -> new Batch(delta.stagingId(), new TreeMap<>()))
            .newContentIds()
            .put(
                progress.getPartitionIndex(),
                PartitionEntry.computeContentId(delta.previousContentId(), delta.stagingId()));
      }
    }
    releaseReservations(batches.values());
    Set<Integer> blockedIndexes = new HashSet<>(skippedPartitionIndexes);
    batches.forEach(
        (loadVersion, batch) -> {
          batch.newContentIds().keySet().removeAll(blockedIndexes);
          if (batch.newContentIds().isEmpty()) {
            return;
          }
          storage
              .applyBatch(
                  batch.stagingId(), loadVersion, batch.newContentIds(), assignment::isTableDropped)
              .forEach(
                  (partitionIndex, outcome) -> {
                    if (outcome != ApplyOutcome.APPLIED) {
                      blockedIndexes.add(partitionIndex);
                    }
                    if (outcome == ApplyOutcome.FAILED) {
                      failureListener.accept(partitionIndex);
                    }
                  });
        });
    return blockedIndexes.isEmpty() && replicas.stream().noneMatch(ReplicaProgress::needsCopy);
  }

  /** A committed batch that this node only holds for other replicas needs no further space. */
  private void releaseReservations(Collection<Batch> unappliedBatches) {
    Set<Long> unappliedIds =
        unappliedBatches.stream().map(Batch::stagingId).collect(Collectors.toSet());
    Set<Long> heldIds =
        assignment.copies().heldDeltas().values().stream()
            .flatMap(List::stream)
            .map(PendingDelta::stagingId)
            .collect(Collectors.toSet());
    storage.releaseReservations(
        id ->
            !unappliedIds.contains(id) && (heldIds.contains(id) || assignment.isBatchReleased(id)));
  }

  /** Empties the replicas that predate a discard, so that the discard's delta applies to them. */
  private void dropDiscardedReplicas(Set<Integer> skippedPartitionIndexes) {
    Set<Integer> partitionIndexes =
        ReplicaProgress.compareReplicas(assignment, storage.getContentIds()).stream()
            .filter(progress -> progress.needsCopy() && progress.replica().startsWithDiscard())
            .map(ReplicaProgress::getPartitionIndex)
            .filter(index -> !skippedPartitionIndexes.contains(index))
            .collect(Collectors.toCollection(TreeSet::new));
    if (!partitionIndexes.isEmpty()) {
      storage.dropPartitions(partitionIndexes);
    }
  }

  /**
   * Keeps the backlogs of {@code retainedIndexes}, and every batch of {@code unlistedIndexes},
   * partitions whose backlog entries are missing.
   */
  void dropReleasedBatches(BitSet retainedIndexes, Set<Integer> unlistedIndexes) {
    Set<Long> backlogIds = backlogIndex.listStagingIds(retainedIndexes);
    SqlException failure = null;
    for (long id : storage.listStagingIds()) {
      if (assignment.isBatchReleased(id)
          && !backlogIds.contains(id)
          && unlistedIndexes.stream().allMatch(index -> storage.getDeltaCount(id, index) == 0)) {
        try {
          storage.dropStagedBatch(id);
        } catch (SqlException exception) {
          // Dropping a later batch may free the space that this one needs for its sync.
          failure = exception;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Deletes dropped tables, and the given replicas. */
  void dropUnassignedData(Set<Integer> retiredPartitionIndexes) {
    storage.releaseTableIdsAfter(assignment.lastTableId());
    Set<Integer> droppedTableIds =
        storage.getTableIds().stream()
            .filter(assignment::isTableDropped)
            .collect(Collectors.toCollection(TreeSet::new));
    if (!droppedTableIds.isEmpty()) {
      storage.dropTables(droppedTableIds);
    }
    if (!retiredPartitionIndexes.isEmpty()) {
      storage.dropPartitions(retiredPartitionIndexes);
    }
  }
}
