package dev.cohash.storage.compaction;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import com.google.common.collect.Maps;
import dev.cohash.storage.bucket.BucketAssigner;
import dev.cohash.storage.bucket.OrdinalMap;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.bucket.SegmentSorter;
import dev.cohash.storage.compaction.RewrittenRun.RewrittenSegment;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges the last runs of a partition into one, or into several of bounded size. Rows of earlier
 * runs keep their ordinals, and no such row has its parent in a later run, so the earlier runs stay
 * as they are.
 *
 * <p>The merge holds no lock. {@link #rebaseVersion} then carries over the batches applied
 * meanwhile, by merging their runs too and translating their ordinals.
 */
final class RunMerger implements RunRewrite {
  /** The translation of one table's ordinals so far. */
  private static final class Renumbering {
    private final int keptCount;
    private final List<OrdinalMap> maps = new ArrayList<>();
    private int newCount;

    Renumbering(int keptCount) {
      this.keptCount = keptCount;
      this.newCount = keptCount;
    }

    int getOldCount() {
      return maps.isEmpty() ? keptCount : maps.getLast().getEnd();
    }

    void translateOrdinals(int[] ordinals, int count) {
      for (int index = 0; index < count; index++) {
        ordinals[index] = translateOrdinal(ordinals[index]);
      }
    }

    int translateOrdinal(int ordinal) {
      for (int index = maps.size() - 1; index >= 0; index--) {
        if (ordinal >= maps.get(index).getStart()) {
          return maps.get(index).getTarget(ordinal);
        }
      }
      return ordinal;
    }
  }

  private final PartitionSnapshot base;
  private final Map<Integer, Set<Integer>> droppedColumns;
  private final DataFileWriter file;
  private final Scratch scratch;
  private final List<Extent> keptExtents;
  private final List<RewrittenRun> newRuns = new ArrayList<>();
  private final Map<Integer, Renumbering> renumberings = new HashMap<>();

  /** Null unless all of {@code runs} are in bucket order, and the next may be. */
  private @Nullable BucketAssigner assigner;

  /**
   * Merges the runs of {@code base} from {@code firstRunIndex}, and erases {@code droppedColumns},
   * which are indexes by table id. {@code scratch} must stay open.
   */
  RunMerger(
      PartitionSnapshot base,
      int firstRunIndex,
      Map<Integer, Set<Integer>> droppedColumns,
      DataFileWriter file,
      Scratch scratch) {
    this.base = base;
    this.droppedColumns = droppedColumns;
    this.file = file;
    this.scratch = scratch;
    this.keptExtents = base.getVersion().runs().subList(0, firstRunIndex);
    List<Run> keptRuns = base.getRuns().subList(0, firstRunIndex);
    if (base.getBucketPolicy().isLarge(base, 0) && keptRuns.stream().allMatch(Run::isBucketed)) {
      assigner = new BucketAssigner(keptRuns);
    }
    countOrdinals(keptRuns)
        .forEach((tableId, count) -> renumberings.put(tableId, new Renumbering(count)));
    mergeRuns(base, firstRunIndex);
  }

  @Override
  public boolean canRebase(PartitionSnapshot latest) {
    return RunRewrite.isSuccessor(base, latest);
  }

  @Override
  public PartitionVersion rebaseVersion(PartitionSnapshot latest) {
    mergeRuns(latest, base.getRuns().size());
    PartitionVersion version = latest.getVersion();
    Map<Integer, List<Extent>> deletions = new TreeMap<>();
    for (int tableId : latest.getTables().keySet()) {
      Renumbering renumbering = getRenumbering(tableId);
      deletions.put(
          tableId,
          latest
              .getDeletionLog(tableId)
              .translateOrdinals(renumbering.keptCount, renumbering::translateOrdinal, file));
    }
    List<Extent> runs = new ArrayList<>(keptExtents);
    Map<Extent, List<Extent>> patches =
        new LinkedHashMap<>(Maps.toMap(keptExtents, version::getPatches));
    for (RewrittenRun run : newRuns) {
      runs.add(run.extent());
      patches.put(run.extent(), run.writeLaterPatches(latest, file, scratch));
    }
    return new PartitionVersion(
        version.partitionIndex(),
        version.state(),
        runs,
        patches,
        deletions,
        version.statistics(),
        latest.getBucketPolicy().completeRootKeys(latest));
  }

  private void mergeRuns(PartitionSnapshot snapshot, int firstRunIndex) {
    RootKeys rootKeys = snapshot.getBucketPolicy().completeRootKeys(snapshot);
    int startRunIndex = firstRunIndex;
    for (int endRunIndex : CompactionPolicy.groupRuns(snapshot, firstRunIndex)) {
      writeRun(snapshot, startRunIndex, endRunIndex, rootKeys);
      startRunIndex = endRunIndex;
    }
  }

  /** Merges the runs {@code [startRunIndex, endRunIndex)} into one. */
  private void writeRun(
      PartitionSnapshot snapshot, int startRunIndex, int endRunIndex, RootKeys rootKeys) {
    Map<Integer, Integer> ends = countOrdinals(snapshot.getRuns().subList(0, endRunIndex));
    Map<Integer, RewrittenSegment> segments = new HashMap<>();
    List<TableLayout> layouts =
        snapshot.readLayouts().stream()
            .filter(
                layout ->
                    ends.getOrDefault(layout.tableId(), 0)
                        > getRenumbering(layout.tableId()).getOldCount())
            .map(
                layout ->
                    layout.eraseColumns(droppedColumns.getOrDefault(layout.tableId(), Set.of())))
            .toList();
    if (!BucketPolicy.hasAllRoots(rootKeys.keysByTableId().keySet(), layouts)) {
      assigner = null;
    }
    Extent extent =
        file.writeExtent(
            output -> {
              RunWriter run = new RunWriter(output);
              for (TableLayout layout : layouts) {
                segments.put(
                    layout.tableId(),
                    mergeTable(
                        layout,
                        snapshot.getTable(layout.tableId()),
                        ends.getOrDefault(layout.tableId(), 0),
                        rootKeys,
                        run));
              }
              if (!run.isEmpty()) {
                run.finishRun();
              }
            });
    if (extent.length() > 0) {
      newRuns.add(
          new RewrittenRun(
              extent,
              snapshot,
              snapshot.getVersion().runs().subList(startRunIndex, endRunIndex),
              segments));
    }
  }

  private RewrittenSegment mergeTable(
      TableLayout layout, TableSnapshot table, int end, RootKeys rootKeys, RunWriter run) {
    Renumbering renumbering = getRenumbering(layout.tableId());
    int start = renumbering.getOldCount();
    OrdinalMap map = new OrdinalMap(start, end, scratch);
    try (Scratch tableScratch = scratch.openNested()) {
      int liveCount = end - start - table.getDeletedRows().countRows(start, end);
      IntArray ordinals = tableScratch.allocateInts(liveCount);
      IntArray parents = tableScratch.allocateInts(layout.hasParent() ? liveCount : 0);
      Renumbering parentRenumbering = getRenumbering(layout.parentTableId());
      ParentReader reader = new ParentReader();
      int[] block = new int[Math.min(end - start, BLOCK_ROW_COUNT)];
      for (int first = start, offset = 0; first < end; first += block.length) {
        int count = table.selectLiveRows(first, Math.min(block.length, end - first), block);
        ordinals.copyFrom(block, offset, count);
        if (layout.hasParent()) {
          int[] oldParents = reader.gatherRows(table, block, count);
          parentRenumbering.translateOrdinals(oldParents, count);
          parents.copyFrom(oldParents, offset, count);
        }
        offset += count;
      }
      new SegmentSorter(layout, table, ordinals, parents)
          .writeSegment(run, assigner, rootKeys, renumbering.newCount, map, tableScratch);
      renumbering.maps.add(map);
      renumbering.newCount += liveCount;
      return new RewrittenSegment(layout, map, renumbering.newCount - liveCount, liveCount);
    }
  }

  /** Returns the rows of {@code runs} by table id. */
  static Map<Integer, Integer> countOrdinals(List<Run> runs) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (Run run : runs) {
      for (Segment segment : run.getSegments()) {
        counts.merge(segment.getTableId(), segment.getRowCount(), Integer::sum);
      }
    }
    return counts;
  }

  private Renumbering getRenumbering(int tableId) {
    return renumberings.computeIfAbsent(tableId, _ -> new Renumbering(0));
  }
}
