package dev.cohash.storage.compaction;

import dev.cohash.storage.bucket.OrdinalMap;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A run that compaction has written from {@code sourceRuns} of {@code base}.
 *
 * @param segments by table id
 */
record RewrittenRun(
    Extent extent,
    PartitionSnapshot base,
    List<Extent> sourceRuns,
    Map<Integer, RewrittenSegment> segments) {
  /** {@code map} leads to the {@code rowCount} new ordinals from {@code firstOrdinal}. */
  record RewrittenSegment(TableLayout layout, OrdinalMap map, int firstOrdinal, int rowCount) {
    IntArray listOldOrdinals(Scratch scratch) {
      IntArray ordinals = scratch.allocateInts(rowCount);
      for (int ordinal = map.getStart(); ordinal < map.getEnd(); ordinal++) {
        if (map.getTarget(ordinal) != OrdinalMap.UNMAPPED) {
          ordinals.setValue(map.getTarget(ordinal) - firstOrdinal, ordinal);
        }
      }
      return ordinals;
    }
  }

  /**
   * Returns patches of this run for the columns that batches have patched in the source runs
   * between the base and {@code latest}. Discarding the run instead could go on forever.
   */
  List<Extent> writeLaterPatches(PartitionSnapshot latest, DataFileWriter file, Scratch scratch) {
    Map<Integer, Set<Integer>> columnsByTableId = new HashMap<>();
    for (Extent run : sourceRuns) {
      for (Extent patch : latest.getVersion().getPatches(run)) {
        if (!base.getVersion().getPatches(run).contains(patch)) {
          Segment segment = latest.getPatchSegment(patch);
          columnsByTableId
              .computeIfAbsent(segment.getTableId(), _ -> new TreeSet<>())
              .addAll(segment.listStoredColumns());
        }
      }
    }
    List<Extent> patches = new ArrayList<>();
    columnsByTableId.forEach(
        (tableId, columnIndexes) -> {
          RewrittenSegment segment = segments.get(tableId);
          TableSnapshot table = latest.findTable(tableId).orElse(null);
          if (segment == null || segment.rowCount == 0 || table == null) {
            return;
          }
          TableLayout layout = segment.layout.addColumns(table.readLayout());
          columnIndexes.removeAll(layout.erasedColumns());
          try (Scratch tableScratch = scratch.openNested()) {
            IntArray ordinals = segment.listOldOrdinals(tableScratch);
            RunWriter.SegmentSource columns =
                index ->
                    ColumnSources.gatherColumn(table, index, layout.types().get(index), ordinals);
            patches.add(
                file.writeExtent(
                    output ->
                        RunWriter.writePatch(
                            output, layout, segment.rowCount, columnIndexes, columns)));
          }
        });
    return patches;
  }
}
