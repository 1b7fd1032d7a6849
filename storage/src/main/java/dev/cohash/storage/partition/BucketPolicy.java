package dev.cohash.storage.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.bucket.RootKeys.RootKey;
import dev.cohash.storage.key.KeyHashReader;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which runs of a store are written in bucket order. Such a run follows only others of its
 * kind, because its rows take their buckets from their parents. See journal/bucket-order.md.
 */
public final class BucketPolicy {
  /** Tests lower the threshold with this system property. */
  private static final String MIN_ROW_COUNT_PROPERTY = "cohash.minBucketedRowCount";

  private static final long MIN_ROW_COUNT = 1 << 20;

  /** A run of this many rows is rewritten only to purge deleted rows, or into bucket order. */
  private static final long SEALED_ROW_COUNT = 1 << 23;

  private final long minRowCount;
  private final long sealedRowCount;
  private final AtomicReference<DistributionKeys> distributionKeys =
      new AtomicReference<>(DistributionKeys.NONE);

  /** A partition changes to bucket order at {@code minRowCount} rows, over all its tables. */
  public BucketPolicy(long minRowCount) {
    this(minRowCount, SEALED_ROW_COUNT);
  }

  public BucketPolicy(long minRowCount, long sealedRowCount) {
    this.minRowCount = minRowCount;
    this.sealedRowCount = sealedRowCount;
  }

  public long getSealedRowCount() {
    return sealedRowCount;
  }

  public static long getDefaultMinRowCount() {
    return Long.getLong(MIN_ROW_COUNT_PROPERTY, MIN_ROW_COUNT);
  }

  /** Returns whether {@code keys} differ from the previous ones. */
  public boolean setDistributionKeys(DistributionKeys keys) {
    return !distributionKeys.getAndSet(keys).equals(keys);
  }

  /** Returns the first run that must be rewritten in bucket order, or the run count. */
  public int findFirstUnorderedRun(PartitionSnapshot snapshot) {
    List<Run> runs = snapshot.getRuns();
    if (!isLarge(snapshot, 0)) {
      return runs.size();
    }
    int validRunCount = countRunsInBucketOrder(snapshot);
    if (validRunCount == runs.size()) {
      return validRunCount;
    }
    Set<Integer> rootTableIds =
        new HashSet<>(snapshot.getVersion().rootKeys().keysByTableId().keySet());
    rootTableIds.addAll(getDistributionKeys().columnIndexesByTableId().keySet());
    return hasAllRoots(rootTableIds, snapshot.readLayouts()) ? validRunCount : runs.size();
  }

  /** Counts the leading runs that have buckets, none of which have collapsed. */
  private static int countRunsInBucketOrder(PartitionSnapshot snapshot) {
    RootKeys rootKeys = snapshot.getVersion().rootKeys();
    Map<Integer, List<Integer>> hashColumnsByTableId =
        snapshot.readLayouts().stream()
            .filter(layout -> !layout.erasedColumns().isEmpty())
            .collect(Collectors.toMap(TableLayout::tableId, rootKeys::listHashColumns));
    Predicate<Segment> isCollapsed =
        segment ->
            segment.hasCollapsedBuckets(
                hashColumnsByTableId.getOrDefault(segment.getTableId(), List.of()));
    return (int)
        snapshot.getRuns().stream()
            .takeWhile(run -> run.isBucketed() && run.getSegments().stream().noneMatch(isCollapsed))
            .count();
  }

  /**
   * Returns whether a partition belongs in bucket order once it has {@code addedRowCount} more
   * rows.
   */
  public boolean isLarge(PartitionSnapshot snapshot, long addedRowCount) {
    return snapshot.getRowCount() + addedRowCount >= minRowCount
        || snapshot.getRuns().stream().anyMatch(Run::isBucketed);
  }

  /** Returns whether all root tables among {@code layouts} are in {@code rootTableIds}. */
  public static boolean hasAllRoots(Set<Integer> rootTableIds, Collection<TableLayout> layouts) {
    return layouts.stream()
        .allMatch(layout -> layout.hasParent() || rootTableIds.contains(layout.tableId()));
  }

  /**
   * Returns the root keys of {@code snapshot}, with those of the tables that format version 1
   * wrote. In these, a root row outside the partition of its key is the copy of a split key.
   */
  public RootKeys completeRootKeys(PartitionSnapshot snapshot) {
    RootKeys stored = snapshot.getVersion().rootKeys();
    return stored.merge(
        inferRootKeys(
            snapshot.getPartitionIndex(),
            Maps.filterKeys(snapshot.getTables(), id -> !stored.keysByTableId().containsKey(id))));
  }

  /** Returns the keys of the root tables among rows that format version 1 wrote. */
  public RootKeys inferRootKeys(int partitionIndex, Map<Integer, TableSnapshot> rowsByTableId) {
    DistributionKeys keys = getDistributionKeys();
    Map<Integer, RootKey> inferred = new HashMap<>();
    rowsByTableId.forEach(
        (tableId, table) -> {
          List<Integer> columnIndexes = keys.columnIndexesByTableId().get(tableId);
          if (columnIndexes != null) {
            Set<Long> splitHashes = new HashSet<>();
            KeyHashReader.scanLiveRows(
                table,
                columnIndexes,
                (_, hash) -> {
                  if (PartitionHash.getPartition(hash, keys.partitionCount()) != partitionIndex) {
                    splitHashes.add(hash);
                  }
                });
            inferred.put(tableId, new RootKey(columnIndexes, splitHashes));
          }
        });
    return new RootKeys(inferred);
  }

  public DistributionKeys getDistributionKeys() {
    return requireNonNull(distributionKeys.get());
  }
}
