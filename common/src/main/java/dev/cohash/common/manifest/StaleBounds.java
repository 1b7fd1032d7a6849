package dev.cohash.common.manifest;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Role;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The statistics that contain values which were removed before a role got access to their table, or
 * by the batch that added them. Such a role gets no bounds from them, until a replica has measured
 * the remaining rows.
 *
 * @param roleIdsByTableId the restricted roles; the id of {@link Role#PUBLIC} stands for all
 * @param changesByPartition the content id to measure, and the statistics of the later batches for
 *     each stale table of the partition
 * @param knowsAllRemovals whether every table that may contain removed values says so in its
 *     statistics; false before format version 6, see {@link #suspectRemovals}
 */
public record StaleBounds(
    Map<Integer, Set<Long>> roleIdsByTableId,
    Map<Integer, PartitionEntry> changesByPartition,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean knowsAllRemovals) {
  public static final StaleBounds NONE = new StaleBounds(Map.of(), Map.of(), true);

  public StaleBounds {
    roleIdsByTableId =
        ImmutableSortedMap.copyOf(
            Maps.transformValues(roleIdsByTableId, ids -> ImmutableSortedSet.copyOf(ids)));
    changesByPartition = ImmutableSortedMap.copyOf(changesByPartition);
  }

  /** Returns the ids of the tables whose statistics may contain removed values. */
  public static Set<Integer> listAffectedTableIds(Manifest manifest) {
    Set<Integer> tableIds = new TreeSet<>();
    for (int index : listPartitionIndexes(manifest)) {
      tableIds.addAll(listAffectedTableIds(manifest.getEntry(index)));
    }
    return tableIds;
  }

  private static Set<Integer> listAffectedTableIds(PartitionEntry entry) {
    return Maps.filterValues(entry.statistics().tables(), TableStatistics::mayContainRemovedValues)
        .keySet();
  }

  /**
   * Returns {@code manifest} with each table counted as having lost a row, and due for a
   * measurement, unless it {@link #knowsAllRemovals}. Formats 1 and 2 did not count removed rows,
   * and formats 3 and 4 erased the mark of that when they verified a table's sums. No role loses a
   * bound, until its access grows.
   */
  public static Manifest suspectRemovals(Manifest manifest) {
    StaleBounds bounds = manifest.resolveStaleBounds();
    if (bounds.knowsAllRemovals) {
      return manifest;
    }
    Map<Integer, PartitionEntry> entries = new HashMap<>();
    for (int index : listPartitionIndexes(manifest)) {
      PartitionEntry entry = manifest.getEntry(index);
      entries.put(
          index,
          new PartitionEntry(
              entry.contentId(),
              new PartitionStatistics(
                  ImmutableSortedMap.copyOf(
                      Maps.transformValues(
                          entry.statistics().tables(), TableStatistics::countRemoval)))));
    }
    Manifest suspected = manifest.replaceEntries(entries);
    return suspected.withStaleBounds(
        bounds
            .restrictRoles(suspected, Maps.toMap(listAffectedTableIds(suspected), _ -> Set.of()))
            .withKnownRemovals(true));
  }

  public StaleBounds withKnownRemovals(boolean areKnown) {
    return new StaleBounds(roleIdsByTableId, changesByPartition, areKnown);
  }

  /** Returns the bounds of a manifest whose history of privileges is unknown. */
  public static StaleBounds restrictAllRoles(Manifest manifest) {
    return NONE.restrictAllRoles(manifest, listPartitionIndexes(manifest), _ -> true);
  }

  /** Restricts every role in {@code partitionIndexes}, for the table ids that are selected. */
  public StaleBounds restrictAllRoles(
      Manifest manifest, Collection<Integer> partitionIndexes, Predicate<Integer> isSelected) {
    Map<Integer, Set<Long>> addedRoleIds = new HashMap<>();
    for (int index : partitionIndexes) {
      listAffectedTableIds(manifest.getEntry(index)).stream()
          .filter(isSelected)
          .forEach(tableId -> addedRoleIds.put(tableId, Set.of(Role.PUBLIC.id())));
    }
    return restartMeasurements(manifest, partitionIndexes, addedRoleIds);
  }

  /** Restricts the roles in {@code addedRoleIds}, whose access to a table id has just grown. */
  public StaleBounds restrictRoles(Manifest manifest, Map<Integer, Set<Long>> addedRoleIds) {
    return restartMeasurements(manifest, listPartitionIndexes(manifest), addedRoleIds);
  }

  /** Makes the current content of {@code partitionIndexes} the one to measure. */
  public StaleBounds restartMeasurements(Manifest manifest, Collection<Integer> partitionIndexes) {
    return restartMeasurements(manifest, partitionIndexes, Map.of());
  }

  private StaleBounds restartMeasurements(
      Manifest manifest, Collection<Integer> partitionIndexes, Map<Integer, Set<Long>> addedIds) {
    Map<Integer, PartitionEntry> changes = new HashMap<>(changesByPartition);
    for (int index : partitionIndexes) {
      PartitionEntry entry = manifest.getEntry(index);
      Set<Integer> tableIds =
          Sets.intersection(
              listAffectedTableIds(entry), Sets.union(listTableIds(index), addedIds.keySet()));
      changes.put(
          index,
          new PartitionEntry(
              entry.contentId(),
              new PartitionStatistics(Maps.toMap(tableIds, _ -> TableStatistics.EMPTY))));
    }
    Map<Integer, Set<Long>> roleIds = new HashMap<>(roleIdsByTableId);
    addedIds.forEach((tableId, ids) -> roleIds.merge(tableId, ids, Sets::union));
    return removeEmptyEntries(roleIds, changes);
  }

  /** Adds the statistics of a batch, by partition index. */
  public StaleBounds addChanges(Map<Integer, PartitionStatistics> batchStatistics) {
    Map<Integer, PartitionEntry> changes = new HashMap<>(changesByPartition);
    batchStatistics.forEach(
        (index, statistics) ->
            changes.computeIfPresent(
                index,
                (_, entry) ->
                    new PartitionEntry(
                        entry.contentId(),
                        entry.statistics().merge(statistics.retainTables(listTableIds(index))))));
    return new StaleBounds(roleIdsByTableId, changes, knowsAllRemovals);
  }

  public StaleBounds retainTables(Set<Integer> tableIds) {
    Map<Integer, PartitionEntry> changes = new HashMap<>(changesByPartition);
    changes.replaceAll(
        (_, entry) ->
            new PartitionEntry(entry.contentId(), entry.statistics().retainTables(tableIds)));
    return removeEmptyEntries(new HashMap<>(roleIdsByTableId), changes);
  }

  public StaleBounds removePartitions(Set<Integer> partitionIndexes) {
    Map<Integer, PartitionEntry> changes = new HashMap<>(changesByPartition);
    changes.keySet().removeAll(partitionIndexes);
    return removeEmptyEntries(new HashMap<>(roleIdsByTableId), changes);
  }

  /** Returns {@code manifest} without the bounds that one of {@code roleIds} must not learn. */
  public Manifest hideBounds(Manifest manifest, List<Long> roleIds) {
    Set<Integer> tableIds =
        Set.copyOf(
            Maps.filterValues(
                    roleIdsByTableId,
                    ids -> ids.contains(Role.PUBLIC.id()) || !Collections.disjoint(ids, roleIds))
                .keySet());
    if (tableIds.isEmpty()) {
      return manifest;
    }
    Map<Integer, PartitionEntry> entries = new HashMap<>();
    for (int index : changesByPartition.keySet()) {
      PartitionEntry entry = manifest.getEntry(index);
      Map<Integer, TableStatistics> tables = new TreeMap<>(entry.statistics().tables());
      for (int tableId : Sets.intersection(listTableIds(index), tableIds)) {
        tables.computeIfPresent(tableId, (_, table) -> PurgedStatistics.eraseBounds(table));
      }
      entries.put(index, new PartitionEntry(entry.contentId(), new PartitionStatistics(tables)));
    }
    return manifest.replaceEntries(entries);
  }

  public Set<Integer> listTableIds(int partitionIndex) {
    return changesByPartition
        .getOrDefault(partitionIndex, PartitionEntry.EMPTY)
        .statistics()
        .tables()
        .keySet();
  }

  private static List<Integer> listPartitionIndexes(Manifest manifest) {
    return IntStream.range(PartitionEntry.REPLICATED_PARTITION_INDEX, manifest.partitions().size())
        .boxed()
        .toList();
  }

  private StaleBounds removeEmptyEntries(
      Map<Integer, Set<Long>> roleIds, Map<Integer, PartitionEntry> changes) {
    changes.values().removeIf(entry -> entry.statistics().tables().isEmpty());
    Set<Integer> tableIds = new HashSet<>();
    changes.values().forEach(entry -> tableIds.addAll(entry.statistics().tables().keySet()));
    roleIds.keySet().retainAll(tableIds);
    return new StaleBounds(roleIds, changes, knowsAllRemovals);
  }
}
