package dev.cohash.storage.delta;

import static com.google.common.base.Preconditions.checkState;

import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.storage.bucket.BucketAssigner;
import dev.cohash.storage.bucket.OrdinalMap;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.bucket.SegmentSorter;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyJoin;
import dev.cohash.storage.key.KeySet;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.partition.StatisticsCodec;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Turns the deltas of one batch into the next version of one partition, which has at most one more
 * run for each step.
 */
public final class DeltaApplier {
  private final PartitionSnapshot base;
  private final DeltaSet deltas;
  private final Scratch scratch;
  private final RootKeyUpdate keyUpdate;
  private final RowRemoval removal;
  private final UpdatePlan plan;
  private final Map<Integer, Bitmap> deletedRows;

  /** The new rows of each table written so far, with their final ordinals. */
  private final Map<Integer, KeyJoin.Target> writtenTables = new HashMap<>();

  private DeltaApplier(PartitionSnapshot base, DeltaSet deltas, Scratch scratch) {
    this.base = base;
    this.deltas = deltas;
    this.scratch = scratch;
    keyUpdate = new RootKeyUpdate(base, deltas.findRootKeys(base));
    removal = new RowRemoval(base, deltas, scratch);
    plan = UpdatePlan.createPlan(base, deltas, removal, keyUpdate, scratch);
    deletedRows = plan.computeDeletedRows();
  }

  /**
   * Writes to {@code file} the version of {@code base} after all {@code steps}, of which there is
   * at least one. A step reads the runs of its predecessors from temporary files. Each page is
   * verified as it is read, because its values may get a new checksum.
   */
  public static PartitionVersion applySteps(
      PartitionSnapshot base,
      List<DeltaSet> steps,
      ReplicaState state,
      Scratch scratch,
      DataFileWriter file) {
    return PageChecksums.runRead(() -> writeSteps(base, steps, state, scratch, file));
  }

  private static PartitionVersion writeSteps(
      PartitionSnapshot base,
      List<DeltaSet> steps,
      ReplicaState state,
      Scratch scratch,
      DataFileWriter file) {
    PartitionSnapshot snapshot = base;
    Set<DataFile> temporaryFiles = new HashSet<>();
    for (DeltaSet step : steps.subList(0, steps.size() - 1)) {
      try (Scratch stepScratch = scratch.openNested();
          DataFileWriter temporary = scratch.createDataFile()) {
        PartitionVersion version =
            new DeltaApplier(snapshot, step, stepScratch).writeVersion(state, temporary);
        temporaryFiles.add(temporary.finishFile());
        snapshot = snapshot.openSuccessor(version);
      }
    }
    return new DeltaApplier(snapshot, steps.getLast(), scratch)
        .writeVersion(state, file)
        .replaceExtents(
            extent ->
                temporaryFiles.contains(extent.file())
                    ? file.writeExtent(output -> output.writeMemory(extent.getMemory()))
                    : extent);
  }

  private PartitionVersion writeVersion(ReplicaState state, DataFileWriter file) {

    RootKeys rootKeys = keyUpdate.computeKeys(removal);
    PartitionStatistics statistics =
        base.getStatistics().merge(deltas.getStatistics().merge(removal.computeStatistics()));
    if (plan.hasDisplacedRows()) {
      deltas.addRun(scratch.writeTemporaryFile(plan::writeDisplacedRows), "a temporary file");
    }
    List<Extent> runs = new ArrayList<>(base.getVersion().runs());
    List<TableLayout> layouts = chooseLayouts();
    if (!layouts.isEmpty()) {
      runs.add(file.writeExtent(output -> writeRun(layouts, rootKeys, output)));
    }
    Map<Integer, List<Extent>> deletions = new TreeMap<>(base.getVersion().deletions());
    deletedRows.forEach(
        (tableId, rows) ->
            deletions.put(tableId, base.getDeletionLog(tableId).appendRows(rows, file)));
    Extent statisticsExtent =
        file.writeFrame(
            output ->
                StatisticsCodec.writeReplicaStatistics(
                    output, statistics, base.hasCompleteRemovedCounts()));
    return new PartitionVersion(
        base.getPartitionIndex(),
        state,
        runs,
        writePatches(file),
        deletions,
        statisticsExtent,
        rootKeys);
  }

  /**
   * Returns the patches of the new version. One is omitted once later ones have all its columns.
   */
  private Map<Extent, List<Extent>> writePatches(DataFileWriter file) {
    Map<Extent, List<Extent>> patchesByRun = new LinkedHashMap<>(base.getVersion().patches());
    for (RowComparison.Patch patch : plan.getPatches()) {
      Extent run = base.findRun(patch.getTableId(), patch.segmentIndex());
      List<Extent> patches = new ArrayList<>(patchesByRun.getOrDefault(run, List.of()));
      Set<Integer> replacedColumns = new HashSet<>(patch.columnIndexes());
      for (Extent older : base.getVersion().getPatches(run).reversed()) {
        Segment segment = base.getPatchSegment(older);
        if (segment.getTableId() == patch.getTableId()
            && !replacedColumns.addAll(segment.listStoredColumns())) {
          patches.remove(older);
        }
      }
      try (Scratch patchScratch = scratch.openNested()) {
        patches.add(
            file.writeExtent(output -> patch.comparison().writePatch(patch, patchScratch, output)));
      }
      patchesByRun.put(run, patches);
    }
    return patchesByRun;
  }

  /**
   * Returns the layouts of the tables with new rows, parents first. A stored sort order prevails.
   */
  private List<TableLayout> chooseLayouts() {
    List<TableLayout> layouts = new ArrayList<>();
    for (int tableId : deltas.getTableIds()) {
      TableSnapshot newRows = selectNewRows(tableId);
      if (newRows.getLiveRowCount() > 0 && !base.isTableDropped(tableId)) {
        TableSnapshot stored = base.getTable(tableId);
        checkState(
            (long) stored.getOrdinalCount() + newRows.getOrdinalCount() <= Integer.MAX_VALUE,
            "table %s has no ordinals left until compaction removes its deleted rows",
            tableId);
        layouts.add(
            stored.getOrdinalCount() == 0
                ? newRows.readLayout()
                : stored.readLayout().addColumns(newRows.readLayout()));
      }
    }
    layouts.sort(Comparator.comparingInt(TableLayout::depth));
    return layouts;
  }

  private void writeRun(List<TableLayout> layouts, RootKeys rootKeys, ByteOutput output) {
    long newRowCount =
        layouts.stream()
            .mapToLong(layout -> selectNewRows(layout.tableId()).getLiveRowCount())
            .sum();
    boolean isBucketed =
        (base.isBucketed() || base.getRuns().isEmpty())
            && base.getBucketPolicy().isLarge(base, newRowCount)
            && BucketPolicy.hasAllRoots(rootKeys.keysByTableId().keySet(), layouts);
    BucketAssigner assigner = isBucketed ? new BucketAssigner(base.getRuns()) : null;
    RunWriter run = new RunWriter(output);
    for (TableLayout layout : layouts) {
      TableSnapshot newRows = selectNewRows(layout.tableId());
      OrdinalMap map = new OrdinalMap(0, newRows.getOrdinalCount(), scratch);
      try (Scratch tableScratch = scratch.openNested()) {
        IntArray ordinals = newRows.listLiveRows(0, newRows.getOrdinalCount(), tableScratch);
        IntArray parents =
            layout.hasParent()
                ? resolveParents(layout, newRows, ordinals, tableScratch)
                : tableScratch.allocateInts(0);
        boolean storesPadding =
            !layout.omittedKeySources().isEmpty()
                && KeyJoin.hasPaddedValues(newRows, layout.parentKey(), listParentTargets(layout));
        new SegmentSorter(
                storesPadding ? layout.storeParentKey() : layout, newRows, ordinals, parents)
            .writeSegment(
                run,
                assigner,
                rootKeys,
                base.getTable(layout.tableId()).getOrdinalCount(),
                map,
                tableScratch);
      }
      writtenTables.put(layout.tableId(), new KeyJoin.Target(newRows, map::getTarget));
    }
    run.finishRun();
  }

  private List<KeyJoin.Target> listParentTargets(TableLayout layout) {
    List<KeyJoin.Target> targets = new ArrayList<>();
    KeyJoin.Target newParents = writtenTables.get(layout.parentTableId());
    if (newParents != null) {
      targets.add(newParents);
    }
    TableSnapshot oldParents = base.getTable(layout.parentTableId());
    Bitmap deletedParents = deletedRows.getOrDefault(layout.parentTableId(), new Bitmap());
    targets.add(new KeyJoin.Target(oldParents.deleteRows(deletedParents), ordinal -> ordinal));
    return targets;
  }

  /** Returns the final parent ordinal of each of {@code ordinals}, which ascend. */
  private IntArray resolveParents(
      TableLayout layout, TableSnapshot newRows, IntArray ordinals, Scratch tableScratch) {
    IntArray parents =
        KeyJoin.findOrdinals(newRows, layout.parentKey(), listParentTargets(layout), tableScratch);
    for (int index = 0; index < ordinals.getLength(); index++) {
      int ordinal = ordinals.getValue(index);
      parents.setValue(index, parents.getValue(ordinal));
      if (parents.getValue(index) == KeySet.ABSENT) {
        throw new IllegalStateException(
            "new row %d of table %d has no parent in table %d of partition %d"
                .formatted(
                    ordinal, layout.tableId(), layout.parentTableId(), base.getPartitionIndex()));
      }
    }
    return parents.sliceRange(0, ordinals.getLength());
  }

  private TableSnapshot selectNewRows(int tableId) {
    return deltas.selectNewRows(tableId).deleteRows(plan.getAbsorbedUpserts(tableId));
  }
}
