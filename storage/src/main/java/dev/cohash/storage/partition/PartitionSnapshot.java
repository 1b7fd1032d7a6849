package dev.cohash.storage.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.SharedDictionaries;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.DeletedRows;
import dev.cohash.storage.table.DeletionSet;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One partition at one content id. Immutable and thread-safe. It needs no closing: its files stay
 * mapped while it is reachable, whatever is applied, compacted or dropped meanwhile.
 */
public final class PartitionSnapshot {
  private static final SnapshotContext EMPTY_CONTEXT =
      new SnapshotContext(
          new SharedDictionaries(0), Set.of(), (_, _, _) -> {}, new BucketPolicy(Long.MAX_VALUE));

  /**
   * For a smaller partition, system calls would cost more than page faults and 64-bit checksums.
   */
  private static final long MIN_EXPLICITLY_LOADED_SIZE = 1 << 20;

  private final PartitionVersion version;
  private final boolean loadsPages;
  private final SnapshotContext context;
  private final List<Run> runs = new ArrayList<>();

  /** The runs and their patches. */
  private final Map<Extent, Run> runsByExtent = new HashMap<>();

  /** By run. */
  private final Map<Extent, List<Segment>> patchedSegments = new HashMap<>();

  private final Map<Extent, DeletionSet> deletionSets = new HashMap<>();
  private final Map<Integer, TableSnapshot> tables = new HashMap<>();
  private volatile @Nullable PartitionStatistics statistics;
  private volatile @Nullable CorruptDataException corruption;
  private volatile @Nullable RootKeys completeRootKeys;

  /** Opens {@code version}, reusing the extents that {@code related} has already opened. */
  public PartitionSnapshot(
      PartitionVersion version, SnapshotContext context, @Nullable PartitionSnapshot related) {
    this.version = version;
    this.loadsPages = version.getByteCount() >= MIN_EXPLICITLY_LOADED_SIZE;
    this.context = context;
    Map<Integer, List<Segment>> segmentsByTableId = new HashMap<>();
    for (Extent extent :
        Iterables.concat(version.runs(), Iterables.concat(version.patches().values()))) {
      Run run = related == null ? null : related.runsByExtent.get(extent);
      runsByExtent.put(
          extent, run == null ? openRun(version.partitionIndex(), extent, context) : run);
    }
    for (Extent extent : version.runs()) {
      runs.add(runsByExtent.get(extent));
      List<Segment> segments =
          related != null && related.version.getPatches(extent).equals(version.getPatches(extent))
              ? related.patchedSegments.get(extent)
              : null;
      segments =
          segments == null ? applyPatches(runs.getLast(), version.getPatches(extent)) : segments;
      patchedSegments.put(extent, segments);
      for (Segment segment : segments) {
        segmentsByTableId
            .computeIfAbsent(segment.getTableId(), _ -> new ArrayList<>())
            .add(segment);
      }
    }
    for (Extent extent : Iterables.concat(version.deletions().values())) {
      DeletionSet set = related == null ? null : related.deletionSets.get(extent);
      deletionSets.put(extent, set == null ? openDeletionSet(extent) : set);
    }
    segmentsByTableId.keySet().forEach(tableId -> openTable(tableId, segmentsByTableId, related));
  }

  /** Returns a partition without rows, whose content id is 0. */
  public static PartitionSnapshot createEmpty(int partitionIndex) {
    return createEmpty(partitionIndex, EMPTY_CONTEXT);
  }

  public static PartitionSnapshot createEmpty(int partitionIndex, SnapshotContext context) {
    return new PartitionSnapshot(
        new PartitionVersion(
            partitionIndex,
            new ReplicaState(0, 0),
            List.of(),
            Map.of(),
            Map.of(),
            null,
            RootKeys.EMPTY),
        context,
        null);
  }

  /** Opens {@code successor}, a version that was derived from this one. */
  public PartitionSnapshot openSuccessor(PartitionVersion successor) {
    return new PartitionSnapshot(successor, context, this);
  }

  public int getPartitionIndex() {
    return version.partitionIndex();
  }

  public long getContentId() {
    return version.state().contentId();
  }

  /** Returns the stored rows of all tables, deleted ones included. */
  public long getRowCount() {
    long rowCount = 0;
    for (TableSnapshot table : tables.values()) {
      rowCount += table.getOrdinalCount();
    }
    return rowCount;
  }

  /**
   * Returns whether the partition has runs and all are in bucket order. All rows under a root key
   * that is not split are then in the bucket of that key, and every row below the children of the
   * root is in the bucket of its parent. Two replicas of one version may differ in this property.
   */
  public boolean isBucketed() {
    return !runs.isEmpty() && runs.getLast().isBucketed();
  }

  /**
   * Returns whether the partition awaits its conversion to bucket order, and the store has the keys
   * for {@link #readRootKeys}. Reads no data.
   */
  public boolean canComputeBuckets() {
    return !isBucketed()
        && getBucketPolicy().isLarge(this, 0)
        && getTables().entrySet().stream()
            .allMatch(
                entry ->
                    tables.containsKey(entry.getValue().getSegment(0).getParentTableId())
                        || version.rootKeys().keysByTableId().containsKey(entry.getKey())
                        || getBucketPolicy()
                            .getDistributionKeys()
                            .columnIndexesByTableId()
                            .containsKey(entry.getKey()));
  }

  /** Returns {@link BucketPolicy#completeRootKeys}, whose first call may scan the root tables. */
  public RootKeys readRootKeys() {
    RootKeys result = completeRootKeys;
    if (result == null) {
      result = getBucketPolicy().completeRootKeys(this);
      completeRootKeys = result;
    }
    return result;
  }

  private PartitionStatistics readStoredStatistics() {
    PartitionStatistics result = statistics;
    if (result == null) {
      Extent extent = version.statistics();
      result =
          extent == null
              ? PartitionStatistics.EMPTY
              : StatisticsCodec.readStatistics(readFrame(extent));
      statistics = result;
    }
    return result;
  }

  /** Returns whether a table whose statistics count no removed row shows no value of one. */
  public boolean hasCompleteRemovedCounts() {
    Extent extent = version.statistics();
    return extent == null || StatisticsCodec.hasCompleteRemovedCounts(readFrame(extent));
  }

  public boolean hasStatisticsOfDroppedTable() {
    return !context.droppedTableIds().isEmpty()
        && readStoredStatistics().tables().keySet().stream().anyMatch(this::isTableDropped);
  }

  public PartitionStatistics getStatistics() {
    PartitionStatistics result = readStoredStatistics();
    // The next version's statistics derive from these, so a dropped table leaves them with the next
    // batch.
    return !hasStatisticsOfDroppedTable()
        ? result
        : new PartitionStatistics(
            ImmutableMap.copyOf(Maps.filterKeys(result.tables(), id -> !isTableDropped(id))));
  }

  /** Returns a table, which is empty if this partition has none of its rows. */
  public TableSnapshot getTable(int tableId) {
    return findTable(tableId)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "the table with id %d was dropped".formatted(tableId)));
  }

  /** Like {@link #getTable}, but empty for a dropped table. Any thread may drop one at any time. */
  public Optional<TableSnapshot> findTable(int tableId) {
    CorruptDataException knownCorruption = corruption;
    if (knownCorruption != null) {
      throw knownCorruption;
    }
    // Compaction removes such rows without changing the content id, so they must not read as
    // absent.
    if (isTableDropped(tableId)) {
      return Optional.empty();
    }
    runsByExtent.values().forEach(Run::verifyDirectoryPages);
    return Optional.of(tables.getOrDefault(tableId, TableSnapshot.EMPTY));
  }

  /**
   * Returns a table for a query that reads {@code columnIndexes}. A purge erases a dropped column
   * without changing the content id, so a query that began before the drop must not read it as
   * NULL.
   */
  public TableSnapshot getTable(int tableId, List<Integer> columnIndexes) {
    TableSnapshot table = getTable(tableId);
    for (int columnIndex : columnIndexes) {
      // Each segment inherits the erased columns of the earlier ones.
      if (table.getSegmentCount() > 0
          && table.getSegment(table.getSegmentCount() - 1).isErased(columnIndex)) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column %d of the table with id %d was dropped and purged during the query"
                .formatted(columnIndex + 1, tableId));
      }
    }
    return table;
  }

  public boolean isTableDropped(int tableId) {
    return context.droppedTableIds().contains(tableId);
  }

  /** Returns whether compaction removed rows of a table that the exporting store had dropped. */
  public boolean lacksRows(int tableId) {
    TableSnapshot table = tables.getOrDefault(tableId, TableSnapshot.EMPTY);
    return table.getLiveRowCount() != getStatistics().getTable(tableId).rowCount();
  }

  /** Returns the tables that have rows and are not dropped, by id. */
  public Map<Integer, TableSnapshot> getTables() {
    Map<Integer, TableSnapshot> result = new TreeMap<>(tables);
    result.keySet().removeIf(this::isTableDropped);
    return result;
  }

  /** Returns the layouts of {@link #getTables}, parents first. */
  public List<TableLayout> readLayouts() {
    return getTables().values().stream()
        .map(TableSnapshot::readLayout)
        .sorted(Comparator.comparingInt(TableLayout::depth))
        .toList();
  }

  public DeletionLog getDeletionLog(int tableId) {
    List<Extent> extents = version.deletions().getOrDefault(tableId, List.of());
    return new DeletionLog(extents, extents.stream().map(deletionSets::get).toList());
  }

  public BucketPolicy getBucketPolicy() {
    return context.bucketPolicy();
  }

  public PartitionVersion getVersion() {
    return version;
  }

  /** Returns the runs without their patches. */
  public List<Run> getRuns() {
    return runs;
  }

  public List<Segment> getPatchedSegments(Extent run) {
    return requireNonNull(patchedSegments.get(run));
  }

  public Segment getPatchSegment(Extent patch) {
    return requireNonNull(runsByExtent.get(patch)).getSegments().getFirst();
  }

  /** Returns the run that has a segment of a table. */
  public Extent findRun(int tableId, int segmentIndex) {
    return IntStream.range(0, runs.size())
        .filter(
            index ->
                runs.get(index).getSegments().stream()
                    .anyMatch(segment -> segment.getTableId() == tableId))
        .skip(segmentIndex)
        .mapToObj(version.runs()::get)
        .findFirst()
        .orElseThrow();
  }

  /** Reads every byte, and throws {@link CorruptDataException} if any is damaged. */
  public void verifyChecksums() {
    verifyExtents(_ -> true);
  }

  /** Like {@link #verifyChecksums}, for the extents that {@code filter} accepts. */
  public void verifyExtents(Predicate<Extent> filter) {
    for (Extent extent : Iterables.filter(version.listExtents(), filter::test)) {
      Run run = runsByExtent.get(extent);
      if (run != null) {
        run.verifyChecksums();
      } else {
        readFrame(extent);
      }
    }
  }

  /** Makes every later {@link #getTable} fail, for the readers that still hold this snapshot. */
  public void markCorrupt(CorruptDataException exception) {
    corruption = exception;
  }

  private List<Segment> applyPatches(Run run, List<Extent> patches) {
    List<Segment> segments = new ArrayList<>(run.getSegments());
    for (Extent extent : patches) {
      Segment patch = getPatchSegment(extent);
      segments.replaceAll(
          segment ->
              segment.getTableId() == patch.getTableId() ? segment.applyPatch(patch) : segment);
    }
    return segments;
  }

  private Run openRun(int partitionIndex, Extent extent, SnapshotContext context) {
    return new Run(
        extent.getMemory(),
        loadsPages,
        extent,
        context.dictionaries(),
        createListener(partitionIndex, extent, context));
  }

  /** Static, so that a listener does not keep its first snapshot reachable. */
  private static Consumer<CorruptDataException> createListener(
      int partitionIndex, Extent extent, SnapshotContext context) {
    return exception ->
        context.corruptionListener().handleCorruption(partitionIndex, extent, exception);
  }

  private DeletionSet openDeletionSet(Extent extent) {
    PageChecksums pages =
        PageChecksums.computeChecksums(
            loadsPages,
            extent.getMemory(),
            0,
            extent,
            createListener(version.partitionIndex(), extent, context));
    DeletionSet set = new DeletionSet(readFrame(extent), pages);
    // The set has read the frame after its verification.
    readFrame(extent);
    return set;
  }

  /** An unchanged table keeps its instance, by which readers cache what they derive from it. */
  private @Nullable TableSnapshot openTable(
      int tableId,
      Map<Integer, List<Segment>> segmentsByTableId,
      @Nullable PartitionSnapshot related) {
    List<Segment> segments = segmentsByTableId.get(tableId);
    if (segments != null && !tables.containsKey(tableId)) {
      DeletedRows deletedRows = new DeletedRows(getDeletionLog(tableId).sets(), new Bitmap());
      TableSnapshot parent =
          openTable(segments.getFirst().getParentTableId(), segmentsByTableId, related);
      TableSnapshot table = new TableSnapshot(segments, deletedRows, parent);
      TableSnapshot known = related == null ? null : related.tables.get(tableId);
      tables.put(tableId, known != null && known.hasSameSources(table) ? known : table);
    }
    return tables.get(tableId);
  }

  private MemorySegment readFrame(Extent extent) {
    try {
      return extent.readFrame();
    } catch (CorruptDataException exception) {
      context.corruptionListener().handleCorruption(version.partitionIndex(), extent, exception);
      throw exception;
    }
  }
}
