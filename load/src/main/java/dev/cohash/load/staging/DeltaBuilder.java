package dev.cohash.load.staging;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.TaskWindow;
import dev.cohash.load.routing.BatchRouter;
import dev.cohash.load.routing.RowRole;
import dev.cohash.load.spool.ColumnPacker;
import dev.cohash.load.spool.PageSizes;
import dev.cohash.load.spool.RowGroups;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.metadata.state.StateLimits;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Turns routed rows into encoded deltas by an external distribution sort. Rows are first spooled by
 * bucket, a range of partitions; each bucket is then read back and encoded, so that a partition's
 * parents and children usually share one delta whatever the size of the batch.
 */
public final class DeltaBuilder implements BatchRouter.RowSink, AutoCloseable {
  /** The unencoded bytes that one task holds before it emits deltas. */
  public static final int MAX_PENDING_BYTES = 16 << 20;

  private static final int MAX_BUCKET_COUNT = 512;

  /** The spooled deltas of one partition, and the statistics of them all. */
  public record PartitionDeltas(
      List<SpoolFile.Extent> extents, PartitionStatistics statistics, boolean removesRows) {
    PartitionDeltas merge(PartitionDeltas other) {
      List<SpoolFile.Extent> merged = new ArrayList<>(extents);
      merged.addAll(other.extents);
      return new PartitionDeltas(
          merged, statistics.merge(other.statistics), removesRows || other.removesRows);
    }
  }

  /**
   * Rows of one table and bucket. Their last column is the offset of their partition in the bucket.
   */
  private record Slice(Target target, List<DataType> types, int rowCount, SpoolFile.Extent extent) {
    /** Returns about the size of the rows in the heap. */
    long estimateByteCount() {
      return Math.max(extent.length(), (long) Long.BYTES * types.size() * rowCount);
    }
  }

  private record Target(int tableId, RowRole role) {}

  private final LoadContext context;
  private final Catalog catalog;
  private final SpoolFile sliceSpool;
  private final int partitionsPerBucket;
  private final List<List<Slice>> buckets = new ArrayList<>();
  private final Map<Integer, Batch> splitRowsByTableId = new HashMap<>();
  private long statisticsByteCount;

  public DeltaBuilder(LoadContext context, Catalog catalog, long batchBytes) {
    this.context = context;
    this.catalog = catalog;
    int partitionCount = catalog.partitionCount() - REPLICATED_PARTITION_INDEX;
    int bucketCount =
        Math.clamp(2 * batchBytes / MAX_PENDING_BYTES, context.parallelism(), MAX_BUCKET_COUNT);
    partitionsPerBucket = Math.ceilDiv(partitionCount, bucketCount);
    while (buckets.size() * partitionsPerBucket < partitionCount) {
      buckets.add(new ArrayList<>());
    }
    sliceSpool = new SpoolFile(context.spoolDirectory());
  }

  /** Adds the rows whose entry in {@code partitions} is not ABSENT. Thread-safe. */
  @Override
  public void addRows(int tableId, RowRole role, Batch source, int[] partitions) {
    List<PageSizes.Range> pages = PageSizes.divideRows(source, Integer.MAX_VALUE);
    if (pages.size() <= 1) {
      addPage(tableId, role, source, partitions);
      return;
    }
    for (PageSizes.Range page : pages) {
      addPage(
          tableId,
          role,
          source.selectRows(page.listRowIndexes()),
          Arrays.copyOfRange(partitions, page.start(), page.end()));
    }
  }

  private void addPage(int tableId, RowRole role, Batch source, int[] partitions) {
    int[] bucketIndexes = new int[partitions.length];
    long[] offsets = new long[partitions.length];
    for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
      int position = partitions[rowIndex] - REPLICATED_PARTITION_INDEX;
      bucketIndexes[rowIndex] = Math.floorDiv(position, partitionsPerBucket);
      offsets[rowIndex] = Math.floorMod(position, partitionsPerBucket);
    }
    List<DataType> types = new ArrayList<>(source.types());
    List<Vector> columns = new ArrayList<>(source.columns());
    types.add(DataType.INTEGER);
    columns.add(new LongVector(offsets, null, 0, partitionsPerBucket));
    RowGroups groups = RowGroups.groupRows(bucketIndexes, buckets.size());
    int[] starts = groups.starts();
    ColumnPacker packer = new ColumnPacker(partitions.length * columns.size() * Integer.BYTES);
    int[] byteOffsets = new int[starts.length];
    for (int bucketIndex = 0; bucketIndex < buckets.size(); bucketIndex++) {
      for (int index = 0; !groups.isGroupEmpty(bucketIndex) && index < columns.size(); index++) {
        packer.packColumn(
            types.get(index),
            columns.get(index),
            groups.rowIndexes(),
            starts[bucketIndex],
            starts[bucketIndex + 1]);
      }
      byteOffsets[bucketIndex + 1] = packer.getByteCount();
    }
    SpoolFile.Extent extent = packer.writeColumns(sliceSpool);
    Target target = new Target(tableId, role);
    synchronized (buckets) {
      for (int bucketIndex = 0; bucketIndex < buckets.size(); bucketIndex++) {
        if (!groups.isGroupEmpty(bucketIndex)) {
          buckets
              .get(bucketIndex)
              .add(
                  new Slice(
                      target,
                      types,
                      starts[bucketIndex + 1] - starts[bucketIndex],
                      extent.selectRange(byteOffsets[bucketIndex], byteOffsets[bucketIndex + 1])));
        }
      }
    }
  }

  @Override
  public void setSplitRows(int tableId, Batch rows) {
    splitRowsByTableId.put(tableId, rows);
  }

  /** Encodes all rows into {@code deltaSpool}, and returns the deltas by partition index. */
  public SortedMap<Integer, PartitionDeltas> encodeDeltas(SpoolFile deltaSpool) {
    SortedMap<Integer, PartitionDeltas> deltas = new TreeMap<>();
    try (TaskWindow<Map<Integer, PartitionDeltas>> tasks =
        new TaskWindow<>(
            context.cpuExecutor(),
            context.getWindowSize(),
            encoded ->
                encoded.forEach(
                    (partitionIndex, added) -> addDeltas(deltas, partitionIndex, added)))) {
      for (int bucketIndex = 0; bucketIndex < buckets.size(); bucketIndex++) {
        int firstPartition = bucketIndex * partitionsPerBucket + REPLICATED_PARTITION_INDEX;
        for (List<Slice> slices : splitBucket(buckets.get(bucketIndex))) {
          context.checkCancellation();
          tasks.submitTask(() -> encodeSlices(firstPartition, slices, deltaSpool));
        }
      }
      tasks.finishTasks();
    }
    return deltas;
  }

  @Override
  public void close() {
    sliceSpool.close();
  }

  private void addDeltas(
      Map<Integer, PartitionDeltas> deltas, int partitionIndex, PartitionDeltas added) {
    PartitionDeltas previous = deltas.get(partitionIndex);
    PartitionDeltas merged = previous == null ? added : previous.merge(added);
    deltas.put(partitionIndex, merged);
    statisticsByteCount +=
        StateLimits.estimateBytes(merged.statistics())
            - (previous == null ? 0 : StateLimits.estimateBytes(previous.statistics()));
    StateLimits.LOCAL.checkBatchStatistics(statisticsByteCount);
  }

  private static List<List<Slice>> splitBucket(List<Slice> slices) {
    List<List<Slice>> runs = new ArrayList<>();
    long runBytes = MAX_PENDING_BYTES;
    for (Slice slice : slices) {
      if (runBytes + slice.estimateByteCount() > MAX_PENDING_BYTES) {
        runs.add(new ArrayList<>());
        runBytes = 0;
      }
      runs.getLast().add(slice);
      runBytes += slice.estimateByteCount();
    }
    return runs;
  }

  private Map<Integer, PartitionDeltas> encodeSlices(
      int firstPartition, List<Slice> slices, SpoolFile deltaSpool) {
    Map<Target, List<Batch>> batchesByTable = new HashMap<>();
    slices.forEach(
        slice ->
            batchesByTable
                .computeIfAbsent(slice.target(), _ -> new ArrayList<>())
                .add(
                    ColumnPacker.unpackColumns(
                        slice.types(), slice.rowCount(), sliceSpool.readBytes(slice.extent()))));
    Map<Integer, Map<Target, Batch>> tablesByPartition = new HashMap<>();
    batchesByTable.forEach(
        (target, batches) -> {
          Batch slice = Batch.concatenateBatches(batches.getFirst().types(), batches);
          long[] offsets = ((LongVector) slice.columns().getLast()).values();
          RowGroups groups =
              RowGroups.groupRows(
                  Arrays.stream(offsets, 0, slice.rowCount()).mapToInt(Math::toIntExact).toArray(),
                  partitionsPerBucket);
          Batch rows =
              slice.selectColumns(IntStream.range(0, slice.columns().size() - 1).boxed().toList());
          for (int offset = 0; offset < partitionsPerBucket; offset++) {
            if (!groups.isGroupEmpty(offset)) {
              tablesByPartition
                  .computeIfAbsent(firstPartition + offset, _ -> new HashMap<>())
                  .put(target, rows.selectRows(groups.getGroup(offset)));
            }
          }
        });
    DeltaEncoder encoder = new DeltaEncoder(catalog, splitRowsByTableId);
    Map<Integer, PartitionDeltas> deltas = new HashMap<>();
    tablesByPartition.forEach(
        (partitionIndex, tables) ->
            deltas.put(partitionIndex, encodePartition(encoder, tables, deltaSpool)));
    return deltas;
  }

  private static PartitionDeltas encodePartition(
      DeltaEncoder encoder, Map<Target, Batch> tables, SpoolFile deltaSpool) {
    Map<Integer, Batch> rows = new HashMap<>();
    Map<Integer, Batch> deletedKeys = new HashMap<>();
    Set<Integer> upsertedTableIds = new HashSet<>();
    Set<Integer> truncatedTableIds = new HashSet<>();
    tables.forEach(
        (target, batch) -> {
          switch (target.role()) {
            case INSERTED, UPSERTED -> rows.put(target.tableId(), batch);
            case DELETED_KEY -> deletedKeys.put(target.tableId(), batch);
            case TRUNCATION -> truncatedTableIds.add(target.tableId());
          }
          if (target.role() == RowRole.UPSERTED) {
            upsertedTableIds.add(target.tableId());
          }
        });
    Delta delta = encoder.encodeDelta(rows, upsertedTableIds, deletedKeys, truncatedTableIds);
    return new PartitionDeltas(
        List.of(deltaSpool.appendBytes(ByteBuffer.wrap(delta.bytes()))),
        delta.statistics(),
        tables.keySet().stream().anyMatch(target -> target.role() != RowRole.INSERTED));
  }
}
