package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.MemoryReplicaStorage.Replica;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Keeps its own record of what committed, and checks the disks and the metadata against it. */
final class HistoryChecker {
  /** {@code key} is null if only the batch id can detect a repetition. */
  record Batch(String batchId, Long key, Map<Integer, List<String>> deltas) {}

  /**
   * {@code requiredCopyCount} is how many copies of the batch must exist, given the disks lost so
   * far.
   */
  private static final class Commit {
    final long stagingId;
    final long contentId;
    final List<String> allDeltas;
    int requiredCopyCount;

    Commit(long stagingId, long contentId, List<String> allDeltas, int requiredCopyCount) {
      this.stagingId = stagingId;
      this.contentId = contentId;
      this.allDeltas = allDeltas;
      this.requiredCopyCount = requiredCopyCount;
    }
  }

  private final Map<Integer, MemoryReplicaStorage> disks;
  private final Map<Long, Batch> stagedBatches = new HashMap<>();
  private final Map<Integer, List<Commit>> commitsByPartition = new TreeMap<>();
  private final Map<String, Long> versionsByBatchId = new HashMap<>();
  private final Map<Long, Long> versionsByKey = new HashMap<>();
  private final Set<Long> stagingIdsAtDiskLoss = new HashSet<>();
  private final Map<Integer, Integer> commitCountsBeforeMove = new HashMap<>();
  private List<PartitionPlacement> partitions = List.of();
  private final Set<Replica> discardedReplicas = new HashSet<>();
  private long lastDiscardVersion;
  private boolean isDiskLost;
  private long loadVersion;
  private long checkedWriteCount = -1;
  private long checkedZoneChangeCount = -1;

  HistoryChecker(Map<Integer, MemoryReplicaStorage> disks) {
    this.disks = disks;
  }

  void recordStaging(long stagingId, Batch batch) {
    stagedBatches.put(stagingId, batch);
  }

  boolean hasKey(Long key, long atVersion) {
    return versionsByKey.getOrDefault(key, Long.MAX_VALUE) <= atVersion;
  }

  /** Records the commit, if any, that the latest log entry made. */
  void recordState(MetadataState state) {
    state.losses().forEach(this::recordDiscard);
    checkMoves(state);
    for (int index : commitsByPartition.keySet()) {
      TableStatistics table =
          state.manifest().getEntry(index).statistics().getTable(Fixtures.TABLE_ID);
      assertThat(table.maxFamilyRowCount()).isPositive();
      assertThat(table.getColumn(0).maxFamilyAbsoluteSum()).isGreaterThanOrEqualTo(index);
    }
    if (state.getLoadVersion() == loadVersion) {
      return;
    }
    assertThat(state.getLoadVersion()).isEqualTo(++loadVersion);
    long stagingId =
        state.staging().pendingDeltas().values().stream()
            .map(List::getLast)
            .filter(delta -> delta.loadVersion() == loadVersion)
            .mapToLong(PendingDelta::stagingId)
            .findFirst()
            .orElseThrow();
    Batch batch = stagedBatches.get(stagingId);
    assertThat(versionsByBatchId.put(batch.batchId(), loadVersion))
        .as("earlier commit of the id")
        .isNull();
    if (batch.key() != null) {
      assertThat(versionsByKey.put(batch.key(), loadVersion))
          .as("earlier commit of the key")
          .isNull();
    }
    batch
        .deltas()
        .forEach(
            (index, deltas) -> {
              List<Commit> commits =
                  commitsByPartition.computeIfAbsent(index, _ -> new ArrayList<>());
              List<String> allDeltas =
                  new ArrayList<>(commits.isEmpty() ? List.of() : commits.getLast().allDeltas);
              allDeltas.addAll(deltas);
              PartitionEntry entry = state.manifest().getEntry(index);
              int copyCount = stagingIdsAtDiskLoss.contains(stagingId) ? 1 : 2;
              commits.add(new Commit(stagingId, entry.contentId(), allDeltas, copyCount));
              assertThat(entry.statistics().getTable(Fixtures.TABLE_ID).rowCount())
                  .isEqualTo(commits.size());
            });
    checkedWriteCount = -1;
  }

  boolean hasDiscardAfter(long version) {
    return lastDiscardVersion > version;
  }

  /** Forgets the commits of a partition that the latest log entry discarded. */
  private void recordDiscard(int partitionIndex, PartitionLoss loss) {
    if (loss.loadVersion() > loadVersion) {
      lastDiscardVersion = loss.loadVersion();
      commitsByPartition
          .getOrDefault(partitionIndex, List.of())
          .forEach(
              commit -> discardedReplicas.add(new Replica(commit.contentId, commit.allDeltas)));
      commitsByPartition.remove(partitionIndex);
      commitCountsBeforeMove.remove(partitionIndex);
    }
  }

  /** Checks that a node enters service only with all that had committed when its move began. */
  private void checkMoves(MetadataState state) {
    List<PartitionPlacement> next = state.placement().partitions();
    for (int index = 0; index < partitions.size(); index++) {
      List<Commit> commits = commitsByPartition.getOrDefault(index, List.of());
      for (int nodeId : next.get(index).nodeIds()) {
        if (!partitions.get(index).nodeIds().contains(nodeId) && !isDiskLost) {
          assertThat(countAppliedCommits(disks.get(nodeId).getReplica(index), commits))
              .as("commits on new replica %d", nodeId)
              .isGreaterThanOrEqualTo(commitCountsBeforeMove.getOrDefault(index, 0));
        }
      }
      if (!partitions.get(index).isMoving()) {
        commitCountsBeforeMove.put(index, commits.size());
      }
    }
    partitions = next;
  }

  boolean isDiskLost() {
    return isDiskLost;
  }

  void checkAcknowledgement(String batchId, long acknowledgedVersion) {
    assertThat(versionsByBatchId.get(batchId))
        .as("version of %s", batchId)
        .isEqualTo(acknowledgedVersion);
  }

  /** Lowers the expected copy count of everything that exists, because a disk is being lost. */
  void recordDiskLoss() {
    isDiskLost = true;
    stagingIdsAtDiskLoss.addAll(stagedBatches.keySet());
    commitsByPartition
        .values()
        .forEach(commits -> commits.forEach(commit -> commit.requiredCopyCount = 1));
  }

  /** Expects two copies of everything again; the cluster has converged. */
  void recordRecovery() {
    isDiskLost = false;
    stagingIdsAtDiskLoss.clear();
    commitsByPartition
        .values()
        .forEach(commits -> commits.forEach(commit -> commit.requiredCopyCount = 2));
    checkedWriteCount = -1;
  }

  /**
   * Checks P4 if anything changed: replicas are committed versions, and no copy is released early.
   */
  void checkDisks() {
    long writeCount = countWrites();
    if (writeCount != checkedWriteCount) {
      checkedWriteCount = writeCount;
      commitsByPartition.forEach(this::checkPartition);
    }
  }

  /** Checks, if anything changed, that each commit is on the disks of members in two zones. */
  void checkZones(MetadataState state) {
    long changeCount = state.revision() + countWrites();
    if (changeCount == checkedZoneChangeCount) {
      return;
    }
    checkedZoneChangeCount = changeCount;
    commitsByPartition.forEach(
        (partitionIndex, commits) -> {
          String[] zones = new String[commits.size()];
          BitSet separatedIndexes = new BitSet();
          for (NodeInfo node : state.membership().nodes().values()) {
            findStoredCommits(disks.get(node.id()), partitionIndex, commits)
                .forEach(
                    index -> {
                      if (zones[index] == null) {
                        zones[index] = node.location().zone();
                      } else if (!zones[index].equals(node.location().zone())) {
                        separatedIndexes.set(index);
                      }
                    });
          }
          int index = separatedIndexes.nextClearBit(0);
          if (index < commits.size()) {
            throw new AssertionError(
                "commit %d of partition %d is only in %s"
                    .formatted(index, partitionIndex, zones[index]));
          }
        });
  }

  private long countWrites() {
    return disks.values().stream().mapToLong(MemoryReplicaStorage::getWriteCount).sum();
  }

  /** Returns the indexes of the commits that a disk has applied or staged. */
  private IntStream findStoredCommits(
      MemoryReplicaStorage disk, int partitionIndex, List<Commit> commits) {
    int appliedCount = countAppliedCommits(disk.getReplica(partitionIndex), commits);
    return IntStream.range(0, commits.size())
        .filter(
            index ->
                index < appliedCount
                    || disk.getDeltaCount(commits.get(index).stagingId, partitionIndex) > 0);
  }

  private void checkPartition(int partitionIndex, List<Commit> commits) {
    int[] copyCounts = new int[commits.size()];
    for (MemoryReplicaStorage disk : disks.values()) {
      findStoredCommits(disk, partitionIndex, commits).forEach(index -> copyCounts[index]++);
    }
    for (int index = 0; index < commits.size(); index++) {
      if (copyCounts[index] < commits.get(index).requiredCopyCount) {
        throw new AssertionError(
            "commit %d of partition %d has %d copies"
                .formatted(index, partitionIndex, copyCounts[index]));
      }
    }
  }

  private int countAppliedCommits(Replica replica, List<Commit> commits) {
    if (replica.contentId() == 0 || discardedReplicas.contains(replica)) {
      return 0;
    }
    for (int index = commits.size() - 1; index >= 0; index--) {
      Commit commit = commits.get(index);
      if (commit.contentId == replica.contentId() && commit.allDeltas.equals(replica.deltas())) {
        return index + 1;
      }
    }
    throw new AssertionError(replica + " is not a committed version");
  }
}
