package dev.cohash.load.step;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictingKeys;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.WriteRun;
import dev.cohash.load.routing.ReadVersionCheck;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.rpc.load.WriteTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A step whose deltas the nodes have built from the rows of one load version. The coordinator has
 * only their receipts. The nodes check the deltas again if a concurrent batch may have invalidated
 * them.
 */
final class NodeStep implements BatchStep {
  private final LoadContext context;
  private final Table table;
  private final Set<RowChange.Kind> kinds;
  private final boolean hasDistinctKeys;
  private final LongSupplier stagingIdSupplier;
  private final long readVersion;
  private final Set<Object> splitParentKeys;

  /** By attempt index, so that no staging id ever has two versions of a partition's deltas. */
  private final List<Long> stagingIds = new ArrayList<>();

  private final SortedMap<Integer, StagedDeltas> deltas = new TreeMap<>();
  private KeyRanges keys = KeyRanges.EMPTY;
  private KeyRanges parentKeys = KeyRanges.EMPTY;
  private long deletionCount;
  private long stagedRevision;
  private long checkedVersion;

  /**
   * By partition index, the negated statistics of the removed rows; null before the first check.
   */
  private @Nullable Map<Integer, PartitionStatistics> removals;

  /** {@code kinds} are those of the changes in the deltas. Precedes the first job. */
  NodeStep(
      LoadContext context,
      Table table,
      Set<RowChange.Kind> kinds,
      boolean hasDistinctKeys,
      ClusterState readState,
      LongSupplier stagingIdSupplier) {
    this.stagingIdSupplier = stagingIdSupplier;
    this.context = context;
    this.table = table;
    this.kinds = kinds;
    this.hasDistinctKeys = hasDistinctKeys;
    readVersion = readState.getLoadVersion();
    splitParentKeys = listSplitParentKeys(table, readState);
    checkedVersion = readVersion;
    stagedRevision = context.metadata().getRevision();
  }

  /** Any thread may call it. */
  synchronized long getStagingId(int attemptIndex) {
    while (stagingIds.size() <= attemptIndex) {
      stagingIds.add(stagingIdSupplier.getAsLong());
    }
    return stagingIds.get(attemptIndex);
  }

  /**
   * Adds the deltas of {@code receipts} once enough nodes have them. Fails with 40001, and adds
   * none, if that takes longer than {@code copyTimeout}.
   */
  void addReceipts(List<WriteReceipt> receipts, Duration copyTimeout) {
    List<StagedDeltas> staged = new ArrayList<>();
    ListMultimap<Long, StagedDeltas> uncopied = ArrayListMultimap.create();
    List<WriteReceipt.Partition> partitions =
        receipts.stream().flatMap(receipt -> receipt.partitions().stream()).toList();
    for (WriteReceipt.Partition partition : partitions) {
      if (partition.deltaCount() > 0) {
        (partition.holderNodeIds().size() > 1 ? staged : uncopied.get(partition.stagingId()))
            .add(StagedDeltas.fromReceipt(partition));
      }
    }
    LoadContext copyContext = context.withAvailabilityTimeout(copyTimeout);
    uncopied
        .asMap()
        .forEach(
            (stagingId, group) -> staged.addAll(completeCopies(copyContext, stagingId, group)));
    staged.forEach(partition -> deltas.put(partition.partitionIndex(), partition));
    deletionCount += partitions.stream().mapToLong(WriteReceipt.Partition::deletionCount).sum();
    for (WriteReceipt receipt : receipts) {
      keys = keys.computeUnion(receipt.keys());
      parentKeys = parentKeys.computeUnion(receipt.parentKeys());
    }
  }

  boolean isEmpty() {
    return deltas.isEmpty();
  }

  /**
   * Returns whether the step inserts a key that {@code writtenKeys} cover, and that any partition
   * may have.
   */
  boolean mayRepeatRemoteKeys(KeyRanges writtenKeys) {
    return kinds.contains(RowChange.Kind.INSERT)
        && !table.hasColocatedKey()
        && keys.overlapsWith(writtenKeys);
  }

  @Override
  public CheckedStep checkStep(ClusterState committed, Supplier<ClusterState> base) {
    LoadContext.checkTableUnchanged(table, committed.catalog());
    if (committed.getLoadVersion() < readVersion) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the transaction wrote table \"%s\" at load version %d, and cannot read those rows at version %d"
              .formatted(table.name(), readVersion, committed.getLoadVersion()),
          "Use RESET cohash.load_version, or commit the writes first.");
    }
    completeCopies();
    Set<Integer> deletedIds =
        deletionCount == 0 ? Set.of() : committed.catalog().listCascadingTableIds(table);
    if (removals == null
        || listWritesSince(checkedVersion, committed).stream()
            .anyMatch(write -> isAffectedBy(write, deletedIds, committed.catalog()))) {
      try {
        removals = validateDeltas(committed.catalog(), base);
      } catch (SqlException e) {
        // A parent that is no longer in the partition may have moved to another.
        throw removals != null && e.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION
            ? KeyViolations.createConcurrentViolation(e)
            : e;
      }
    }
    checkedVersion = committed.getLoadVersion();
    Map<Integer, PartitionStatistics> removed = removals;
    List<StagedDeltas> netDeltas =
        deltas.values().stream()
            .map(
                staged ->
                    staged.applyUpdate(
                        new PartitionDelta(
                            staged.partitionIndex(),
                            staged
                                .statistics()
                                .merge(
                                    removed.getOrDefault(
                                        staged.partitionIndex(), PartitionStatistics.EMPTY)),
                            staged.holderNodeIds())))
            .toList();
    return new CheckedStep(
        getStagingId(0), netDeltas, stagedRevision, listTableWrites(deletedIds), Map.of());
  }

  @Override
  public WriteSet getWriteSet() {
    return new WriteSet(Set.of(table.id()), kinds.equals(Set.of(RowChange.Kind.INSERT)));
  }

  @Override
  public long getRowCount() {
    return deltas.values().stream().mapToLong(staged -> staged.statistics().countRows()).sum();
  }

  @Override
  public void close() {
    stagingIds.forEach(context.metadata()::abortBatch);
  }

  private void completeCopies() {
    long revision = context.metadata().getRevision();
    Multimaps.index(deltas.values(), StagedDeltas::stagingId)
        .asMap()
        .forEach(
            (stagingId, group) ->
                completeCopies(context, stagingId, group)
                    .forEach(held -> deltas.put(held.partitionIndex(), held)));
    stagedRevision = revision;
  }

  /** Returns {@code group} with its new holders. */
  private List<StagedDeltas> completeCopies(
      LoadContext copyContext, long stagingId, Collection<StagedDeltas> group) {
    Map<Integer, StagedDeltas> stagedByPartition =
        Maps.uniqueIndex(group, StagedDeltas::partitionIndex);
    return DeltaStager.completeCopies(copyContext, stagingId, group, stagedRevision)
        .stageDeltas()
        .stream()
        .map(held -> requireNonNull(stagedByPartition.get(held.partitionIndex())).applyUpdate(held))
        .toList();
  }

  private List<TableWrite> listWritesSince(long loadVersion, ClusterState state) {
    return getWriteSet()
        .listConcurrentWrites(
            context.metadata(), state.catalog(), loadVersion, state.getLoadVersion());
  }

  private boolean isAffectedBy(TableWrite write, Set<Integer> deletedIds, Catalog catalog) {
    return write.removesRows()
        || catalog.getTable(write.tableId()).referencesAny(deletedIds)
        || (write.tableId() == table.id()
            && (table.primaryKey().isEmpty()
                ? deletionCount > 0
                : write.keys().overlapsWith(keys)));
  }

  /** A cascade deletes rows whose keys are unknown, and so may be any that were written. */
  private List<TableWrite> listTableWrites(Set<Integer> deletedIds) {
    return Stream.concat(
            Stream.of(
                new TableWrite(
                    table.id(),
                    keys,
                    deletionCount > 0,
                    TableWrite.NO_READ_VERSION,
                    parentKeys,
                    KeyRanges.ALL,
                    false)),
            deletedIds.stream()
                .filter(id -> id != table.id())
                .map(
                    id ->
                        new TableWrite(
                            id,
                            context.getWrittenKeys(id),
                            true,
                            TableWrite.NO_READ_VERSION,
                            KeyRanges.EMPTY,
                            KeyRanges.ALL,
                            false)))
        .toList();
  }

  /**
   * Fails if the deltas violate a key or conflict with a batch up to {@code base}; returns the
   * removals.
   */
  private Map<Integer, PartitionStatistics> validateDeltas(
      Catalog catalog, Supplier<ClusterState> base) {
    // The writers have found each parent themselves.
    List<ForeignKey> foreignKeys =
        getRowCount() == 0
            ? List.of()
            : catalog.getTable(table.id()).foreignKeys().stream()
                .filter(key -> removals != null || !LocalConstraints.isParentKey(table, key))
                .toList();
    if (getWriteSet().isAppendOnly() && table.primaryKey().isEmpty() && foreignKeys.isEmpty()) {
      return Map.of();
    }
    ClusterState state = base.get();
    List<TableWrite> writes = listWritesSince(readVersion, state);
    checkConcurrentWrites(writes, state);
    List<WriteTask.Reference> references =
        foreignKeys.stream()
            .map(
                key ->
                    new WriteTask.Reference(key, state.catalog().getTable(key.referencedTableId())))
            .toList();
    ConflictingKeys conflictingKeys =
        ReadVersionCheck.collectConflicts(
            table,
            deletionCount > 0,
            state.catalog(),
            tableId ->
                writes.stream()
                    .filter(write -> write.tableId() == tableId)
                    .filter(
                        write ->
                            tableId != table.id()
                                || table.primaryKey().isEmpty()
                                || write.keys().overlapsWith(keys))
                    .toList());
    Map<Integer, PartitionStatistics> measured =
        new WriteRun(
                context,
                state,
                "the keys of table \"%s\" cannot be checked".formatted(table.name()))
            .checkDeltas(
                new WriteTask.CheckDeltas(
                    StagedDeltas.listRanges(deltas.values(), context),
                    table,
                    removals == null && !hasDistinctKeys,
                    references,
                    conflictingKeys));
    checkRemovals(measured, state);
    return Map.copyOf(measured);
  }

  /** Fails on the conflicts that no partition can rule out by itself. */
  private void checkConcurrentWrites(List<TableWrite> writes, ClusterState state) {
    // The children of a key that was split since may be in any partition.
    boolean hasNewSplitKeys = !splitParentKeys.containsAll(listSplitParentKeys(table, state));
    Predicate<TableWrite> isConflict =
        write ->
            mayRepeatRemoteKeys(write.keys())
                || (hasNewSplitKeys && keys.overlapsWith(write.keys()));
    if ((deletionCount > 0 && !new LocalConstraints(table, state).isLocallyReferenced())
        || writes.stream().filter(write -> write.tableId() == table.id()).anyMatch(isConflict)) {
      throw KeyViolations.createConcurrentWriteError(table);
    }
  }

  /**
   * A replica removes all descendants of a deleted row, so those of a restricting key are
   * violations.
   */
  private void checkRemovals(Map<Integer, PartitionStatistics> measured, ClusterState state) {
    Set<Integer> deletedIds = state.catalog().listCascadingTableIds(table);
    Map<Integer, Long> counts = countRemovedRows(measured);
    for (Table other : state.catalog().tables()) {
      if (counts.containsKey(other.id()) && !deletedIds.contains(other.id())) {
        throw KeyViolations.createRestrictedDeletion(
            state.catalog().getTable(other.findParentKey().orElseThrow().referencedTableId()),
            "a deleted key",
            other);
      }
    }
    counts.keySet().retainAll(deletedIds);
    if (removals != null
        && !counts.equals(Maps.filterKeys(countRemovedRows(removals), deletedIds::contains))) {
      throw KeyViolations.createConcurrentWriteError(table);
    }
  }

  /**
   * Returns whether the first check has found each row that a table without a primary key is to
   * lose.
   */
  boolean hasFoundDeletedRows() {
    return !table.primaryKey().isEmpty()
        || countRemovedRows(requireNonNull(removals)).getOrDefault(table.id(), 0L) == deletionCount;
  }

  /** Returns the positive counts by table id. */
  private static Map<Integer, Long> countRemovedRows(Map<Integer, PartitionStatistics> removals) {
    Map<Integer, Long> counts = new HashMap<>();
    removals
        .values()
        .forEach(
            partition ->
                partition
                    .tables()
                    .forEach(
                        (tableId, removed) ->
                            counts.merge(tableId, -removed.rowCount(), Long::sum)));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private static Set<Object> listSplitParentKeys(Table table, ClusterState state) {
    return table
        .findParentKey()
        .flatMap(
            key ->
                state.manifest().findSplitKeys(state.catalog().getTable(key.referencedTableId())))
        .map(splitKeys -> splitKeys.getRowsByKey().keySet())
        .orElse(Set.of());
  }
}
