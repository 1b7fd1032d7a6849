package dev.cohash.node.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Striped;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.DeltaRange;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the tasks that read staged deltas, and first fetches those that this node lacks. */
final class DeltaInspector {
  /**
   * Partitions that are inspected together share files and syncs, but cannot use several cores. So
   * a writer starts with one, and takes this many times more until the scheduler ends it.
   */
  private static final int GROWTH_FACTOR = 4;

  /** Returns the statistics of those of the partitions that the store has, with their deltas. */
  private interface Inspection {
    Map<Integer, PartitionStatistics> inspectDeltas(long stagingId, Map<Integer, Long> contentIds);
  }

  private final ReplicaStore store;
  private final Transport transport;

  /** By staging id, since every writer of a task needs the same replicated tables. */
  private final Striped<Lock> replicatedLocks = Striped.lazyWeakLock(1024);

  DeltaInspector(ReplicaStore store, Transport transport) {
    this.store = store;
    this.transport = transport;
  }

  /** Returns, by partition index, the negated statistics of the rows that the deltas remove. */
  Map<Integer, PartitionStatistics> checkDeltas(
      WriteTask.CheckDeltas task,
      PartitionSnapshot replicated,
      Supplier<@Nullable PartitionSnapshot> steps) {
    return inspectSteps(
        Maps.uniqueIndex(task.deltas(), DeltaRange::partitionIndex),
        steps,
        (stagingId, contentIds) ->
            store.inspectStep(
                stagingId,
                contentIds,
                (base, step, scratch) ->
                    new DeltaCheck(task, replicated, base, step, scratch).checkDeltas()));
  }

  /** Returns empty statistics for each partition that has its private version. */
  Map<Integer, PartitionStatistics> applyPrivately(
      WriteTask.ApplyPrivately task,
      PartitionSnapshot replicated,
      Supplier<@Nullable PartitionSnapshot> steps) {
    Map<Integer, DeltaRange> ranges = Maps.uniqueIndex(task.deltas(), DeltaRange::partitionIndex);
    Map<Integer, PartitionStatistics> results = new HashMap<>();
    DeltaRange replicatedRange = ranges.get(PartitionEntry.REPLICATED_PARTITION_INDEX);
    if (replicatedRange != null) {
      Lock lock = replicatedLocks.get(replicatedRange.stagingId());
      lock.lock();
      try {
        results.putAll(inspectPartitions(ranges, List.of(replicated), this::createVersions));
      } finally {
        lock.unlock();
      }
    }
    results.putAll(inspectSteps(ranges, steps, this::createVersions));
    return results;
  }

  private Map<Integer, PartitionStatistics> createVersions(
      long stagingId, Map<Integer, Long> contentIds) {
    store.createPrivateVersions(stagingId, contentIds);
    return Maps.transformValues(
        Maps.filterEntries(
            contentIds,
            entry ->
                store
                    .findSnapshot(
                        entry.getKey(),
                        PartitionEntry.computePrivateContentId(entry.getValue(), stagingId))
                    .isPresent()),
        _ -> PartitionStatistics.EMPTY);
  }

  private Map<Integer, PartitionStatistics> inspectSteps(
      Map<Integer, DeltaRange> ranges,
      Supplier<@Nullable PartitionSnapshot> steps,
      Inspection inspection) {
    Map<Integer, PartitionStatistics> results = new HashMap<>();
    List<PartitionSnapshot> group = new ArrayList<>();
    int groupSize = 1;
    for (PartitionSnapshot partition; (partition = steps.get()) != null; ) {
      if (ranges.containsKey(partition.getPartitionIndex())) {
        group.add(partition);
      }
      if (group.size() == groupSize) {
        results.putAll(inspectPartitions(ranges, group, inspection));
        group.clear();
        groupSize *= GROWTH_FACTOR;
      }
    }
    results.putAll(inspectPartitions(ranges, group, inspection));
    return results;
  }

  /** Fails with 08006, which makes the query tree ask another replica, unless all have a result. */
  private Map<Integer, PartitionStatistics> inspectPartitions(
      Map<Integer, DeltaRange> ranges, List<PartitionSnapshot> partitions, Inspection inspection) {
    List<DeltaRange> selected = new ArrayList<>();
    Map<Long, Map<Integer, Long>> contentIdsByStagingId = new HashMap<>();
    for (PartitionSnapshot partition : partitions) {
      DeltaRange range = requireNonNull(ranges.get(partition.getPartitionIndex()));
      selected.add(range);
      contentIdsByStagingId
          .computeIfAbsent(range.stagingId(), _ -> new HashMap<>())
          .put(range.partitionIndex(), partition.getContentId());
    }
    new DeltaCopier(store, transport).fetchMissingDeltas(selected);
    Map<Integer, PartitionStatistics> results = new HashMap<>();
    contentIdsByStagingId.forEach(
        (stagingId, contentIds) -> results.putAll(inspection.inspectDeltas(stagingId, contentIds)));
    if (results.size() < partitions.size()) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE,
          "the node has dropped the version or the deltas of a partition");
    }
    return results;
  }
}
