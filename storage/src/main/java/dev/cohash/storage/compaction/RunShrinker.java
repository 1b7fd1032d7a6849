package dev.cohash.storage.compaction;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import com.google.common.collect.Sets;
import dev.cohash.common.type.DataType;
import dev.cohash.storage.bucket.OrdinalMap;
import dev.cohash.storage.compaction.RewrittenRun.RewrittenSegment;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyHashIndex;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Rewrites one run without its garbage, and leaves the later runs as they are. Their join indexes
 * hold ordinals of the parent tables, so only the other tables lose their deleted rows. A deleted
 * row of a parent table stays as a tombstone: it keeps its primary key, and repeats the other
 * values of the deleted row before it, which takes no bits in a block of tombstones. See
 * journal/single-run-compaction.md.
 */
final class RunShrinker implements RunRewrite {
  private final PartitionSnapshot base;
  private final int runIndex;
  private final DataFileWriter file;
  private final Scratch scratch;
  private final Set<Integer> parentTableIds;
  private final Map<Integer, RewrittenSegment> segments = new HashMap<>();
  private final Extent extent;

  /** {@code scratch} must stay open. */
  RunShrinker(PartitionSnapshot base, int runIndex, DataFileWriter file, Scratch scratch) {
    this.base = base;
    this.runIndex = runIndex;
    this.file = file;
    this.scratch = scratch;
    parentTableIds = RunGarbage.findParentTableIds(base);
    Map<Integer, Integer> starts = RunMerger.countOrdinals(base.getRuns().subList(0, runIndex));
    extent =
        file.writeExtent(
            output -> {
              RunWriter run = new RunWriter(output);
              for (Segment segment : base.getRuns().get(runIndex).getSegments()) {
                int start = starts.getOrDefault(segment.getTableId(), 0);
                base.findTable(segment.getTableId())
                    .ifPresent(table -> writeSegment(table, segment, start, run));
              }
              if (!run.isEmpty()) {
                run.finishRun();
              }
            });
  }

  /** A batch may have stored the first children of a table whose ordinals this changes. */
  @Override
  public boolean canRebase(PartitionSnapshot latest) {
    return RunRewrite.isSuccessor(base, latest)
        && parentTableIds.containsAll(RunGarbage.findParentTableIds(latest));
  }

  @Override
  public PartitionVersion rebaseVersion(PartitionSnapshot latest) {
    PartitionVersion version = latest.getVersion();
    List<Extent> runs = new ArrayList<>(version.runs());
    Map<Extent, List<Extent>> patches = new LinkedHashMap<>(version.patches());
    Extent oldRun = runs.remove(runIndex);
    patches.remove(oldRun);
    if (extent.length() > 0) {
      runs.add(runIndex, extent);
      patches.put(
          extent,
          new RewrittenRun(extent, base, List.of(oldRun), segments)
              .writeLaterPatches(latest, file, scratch));
    }
    Map<Integer, List<Extent>> deletions = new TreeMap<>(version.deletions());
    List<Run> otherRuns = new ArrayList<>(latest.getRuns());
    otherRuns.remove(runIndex);
    deletions
        .keySet()
        .retainAll(Sets.union(segments.keySet(), RunMerger.countOrdinals(otherRuns).keySet()));
    deletions.replaceAll(
        (tableId, sets) -> {
          RewrittenSegment segment = segments.get(tableId);
          return segment == null || countRemovedRows(segment) == 0
              ? sets
              : latest
                  .getDeletionLog(tableId)
                  .translateOrdinals(
                      segment.firstOrdinal(), ordinal -> translateOrdinal(segment, ordinal), file);
        });
    return new PartitionVersion(
        version.partitionIndex(),
        version.state(),
        runs,
        patches,
        deletions,
        version.statistics(),
        version.rootKeys());
  }

  private static int countRemovedRows(RewrittenSegment segment) {
    return segment.map().getEnd() - segment.map().getStart() - segment.rowCount();
  }

  private static int translateOrdinal(RewrittenSegment segment, int ordinal) {
    return ordinal < segment.map().getEnd()
        ? segment.map().getTarget(ordinal)
        : ordinal - countRemovedRows(segment);
  }

  private void writeSegment(TableSnapshot table, Segment segment, int start, RunWriter run) {
    TableLayout layout = table.readLayout();
    int end = start + segment.getRowCount();
    boolean keepsOrdinals = parentTableIds.contains(layout.tableId());
    OrdinalMap map = new OrdinalMap(start, end, scratch);
    try (Scratch tableScratch = scratch.openNested()) {
      IntArray ordinals =
          (keepsOrdinals ? table.restoreDeletedRows() : table)
              .listLiveRows(start, end, tableScratch);
      int[] block = new int[BLOCK_ROW_COUNT];
      for (int first = 0; first < ordinals.getLength(); first += block.length) {
        int count = Math.min(block.length, ordinals.getLength() - first);
        ordinals.copyTo(first, count, block);
        map.setTargets(block, count, start + first);
      }
      int[] bucketStarts = segment.listBucketStarts();
      for (int index = 0; !keepsOrdinals && index < bucketStarts.length; index++) {
        bucketStarts[index] -= table.getDeletedRows().countRows(start, start + bucketStarts[index]);
      }
      IntArray valueRows =
          keepsOrdinals ? chooseValueRows(table, start, end, bucketStarts, tableScratch) : ordinals;
      run.writeSortedSegment(
          layout,
          ordinals.getLength(),
          bucketStarts,
          keepsOrdinals ? table.getDeletedRows().countRows(start, end) : 0,
          index ->
              index == TableLayout.KEY_INDEX_COLUMN
                  ? KeyHashIndex.buildIndex(
                      layout, table, ordinals, row -> map.getTarget(row) - start, tableScratch)
                  : openColumn(
                      layout, table, index, isKeyColumn(layout, index) ? ordinals : valueRows));
      segments.put(
          layout.tableId(), new RewrittenSegment(layout, map, start, ordinals.getLength()));
    }
  }

  /** Deleted children in later runs still read the key of a tombstone, within their own bounds. */
  private static boolean isKeyColumn(TableLayout layout, int columnIndex) {
    boolean refersToParent =
        columnIndex == TableLayout.PARENT_COLUMN || layout.parentKey().contains(columnIndex);
    return refersToParent
        ? !Collections.disjoint(layout.parentKey(), layout.primaryKey())
        : layout.primaryKey().contains(columnIndex);
  }

  private static RunWriter.ColumnSource openColumn(
      TableLayout layout, TableSnapshot table, int columnIndex, IntArray ordinals) {
    if (columnIndex == TableLayout.PARENT_COLUMN) {
      return ColumnSources.gatherColumn(table, columnIndex, DataType.INTEGER, ordinals);
    }
    DataType type = layout.types().get(columnIndex);
    return layout.erasedColumns().contains(columnIndex)
        ? ColumnSources.createNulls(type)
        : ColumnSources.gatherColumn(table, columnIndex, type, ordinals);
  }

  /**
   * Returns for each row the ordinal whose values it gets: its own, or that of the first of the
   * consecutive deleted rows in its bucket. That keeps the rows sorted and in their buckets.
   */
  private static IntArray chooseValueRows(
      TableSnapshot table, int start, int end, int[] bucketStarts, Scratch scratch) {
    IntArray valueRows = scratch.allocateInts(end - start);
    boolean[] isLive = new boolean[BLOCK_ROW_COUNT];
    int nextBucket = 0;
    int repeatedOrdinal = -1;
    for (int row = 0; row < end - start; row++) {
      if (row % BLOCK_ROW_COUNT == 0) {
        var _ =
            table.flagLiveRows(start + row, Math.min(BLOCK_ROW_COUNT, end - start - row), isLive);
      }
      for (; nextBucket < bucketStarts.length && bucketStarts[nextBucket] <= row; nextBucket++) {
        repeatedOrdinal = -1;
      }
      int ordinal =
          (isLive[row % BLOCK_ROW_COUNT] || repeatedOrdinal < 0) ? start + row : repeatedOrdinal;
      valueRows.setValue(row, ordinal);
      repeatedOrdinal = isLive[row % BLOCK_ROW_COUNT] ? -1 : ordinal;
    }
    return valueRows;
  }
}
