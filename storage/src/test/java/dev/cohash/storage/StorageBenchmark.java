package dev.cohash.storage;

import static dev.cohash.storage.RetailRows.CATALOG;
import static dev.cohash.storage.RetailRows.CUSTOMERS;
import static dev.cohash.storage.RetailRows.LINES;
import static dev.cohash.storage.RetailRows.MONEY;
import static dev.cohash.storage.RetailRows.ORDERS;
import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import com.google.common.io.MoreFiles;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ParentReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads {@link RetailRows} into one store and times writing and reading, in CPU time of one thread.
 * Arguments: an unused directory, the partition count, the batch count and the orders per
 * partition.
 */
final class StorageBenchmark {
  private interface BlockRead {
    Object readBlock(PartitionSnapshot snapshot, int start, int count);
  }

  private record Workload(int tableId, BlockRead read) {}

  private static final int MAX_DELTA_ORDER_COUNT = 50_000;

  private final Map<String, Long> nanosByPhase = new LinkedHashMap<>();
  private final TestLoader loader = new TestLoader();
  private final Path directory;
  private final int partitionCount;
  private long lineCount;
  private long deltaByteCount;

  private StorageBenchmark(Path directory, int partitionCount) {
    this.directory = directory;
    this.partitionCount = partitionCount;
  }

  public static void main(String[] arguments) throws IOException {
    StorageBenchmark benchmark =
        new StorageBenchmark(
            Files.createDirectory(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
    benchmark.loadBatches(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    benchmark.timeReads();
    MoreFiles.deleteRecursively(benchmark.directory);
  }

  private void loadBatches(int batchCount, int orderCount) throws IOException {
    List<RetailRows> generators =
        IntStream.range(0, partitionCount)
            .mapToObj(seed -> new RetailRows(seed, orderCount))
            .toList();
    DeltaEncoder encoder = new DeltaEncoder(CATALOG);
    try (ReplicaStore store = new ReplicaStore(directory, new Disk())) {
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        Map<Integer, List<Delta>> deltas = new HashMap<>();
        for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
          List<Delta> list = deltas.computeIfAbsent(partitionIndex, _ -> new ArrayList<>());
          for (int remaining = orderCount / batchCount;
              remaining > 0;
              remaining -= MAX_DELTA_ORDER_COUNT) {
            Map<Integer, Batch> rows =
                generators
                    .get(partitionIndex)
                    .generateOrders(Math.min(remaining, MAX_DELTA_ORDER_COUNT));
            timePhase("encode", () -> list.add(encoder.encodeDelta(rows)));
            lineCount += rows.get(LINES).rowCount();
            deltaByteCount += list.getLast().bytes().length;
          }
        }
        timePhase("stage and apply", () -> loader.loadBatch(store, deltas));
        timePhase("compact", store::compactReplicas);
      }
      System.gc();
      System.out.printf(
          "heap after loading: %.1f MiB%n",
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1048576.0);
    }
    nanosByPhase.forEach(
        (phase, nanos) ->
            System.out.printf("%s: %.0f ns/line%n", phase, (double) nanos / lineCount));
    try (Stream<Path> files = Files.list(directory.resolve("data"))) {
      long[] sizes = files.mapToLong(file -> file.toFile().length()).toArray();
      System.out.printf(
          "%d lines, %d files, %.2f bytes/line stored, %.2f in deltas%n",
          lineCount,
          sizes.length,
          (double) Arrays.stream(sizes).sum() / lineCount,
          (double) deltaByteCount / lineCount);
    }
  }

  private void timeReads() {
    long startNanos = System.nanoTime();
    try (ReplicaStore store = new ReplicaStore(directory, new Disk())) {
      System.out.printf("restart: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
      List<PartitionSnapshot> snapshots =
          IntStream.range(0, partitionCount)
              .mapToObj(index -> loader.getSnapshot(store, index))
              .toList();
      System.out.printf(
          "%.1f runs/partition%n",
          snapshots.stream()
              .mapToInt(snapshot -> snapshot.getRuns().size())
              .average()
              .orElseThrow());
      Map<String, Workload> workloads = createWorkloads();
      Map<String, List<Double>> timings = new LinkedHashMap<>();
      for (long round = 0; round < Math.max(9, 300_000_000 / lineCount); round++) {
        workloads.forEach(
            (name, workload) ->
                timings
                    .computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(timeWorkload(snapshots, workload)));
      }
      timings.forEach(
          (name, nanos) -> {
            List<Double> warm =
                nanos.subList(nanos.size() / 3, nanos.size()).stream().sorted().toList();
            System.out.printf(
                "%-28s %6.2f ns/row (worst %.2f)%n",
                name, warm.get(warm.size() / 2), warm.getLast());
          });
    }
  }

  private static Map<String, Workload> createWorkloads() {
    Map<String, Workload> workloads = new LinkedHashMap<>();
    ParentReader parents = new ParentReader();
    workloads.put("scan 4 bits", scanColumn(LINES, 3, DataType.INTEGER));
    workloads.put("scan 16 bits", scanColumn(LINES, 4, MONEY));
    workloads.put("scan double", scanColumn(LINES, 6, DataType.DOUBLE));
    workloads.put("scan text", scanColumn(ORDERS, 3, DataType.TEXT));
    workloads.put(
        "scan join index",
        new Workload(
            LINES,
            (snapshot, start, count) -> parents.readRange(snapshot.getTable(LINES), start, count)));
    workloads.put("scan line's order key", scanColumn(LINES, 0, DataType.BIGINT));
    workloads.put("scan order's customer key", scanColumn(ORDERS, 1, DataType.BIGINT));
    workloads.put("gather every 4th row", sampleColumn(4));
    workloads.put("gather every 50th row", sampleColumn(50));
    workloads.put("join line to order date", joinColumn(LINES, ORDERS, 2, DataType.DATE));
    workloads.put("join order to customer text", joinColumn(ORDERS, CUSTOMERS, 1, DataType.TEXT));
    return workloads;
  }

  private static Workload scanColumn(int tableId, int columnIndex, DataType type) {
    ColumnReader reader = new ColumnReader(columnIndex, type);
    return new Workload(
        tableId,
        (snapshot, start, count) -> reader.readRange(snapshot.getTable(tableId), start, count));
  }

  /** Its time is per row scanned, not per row gathered. */
  private static Workload sampleColumn(int stride) {
    ColumnReader reader = new ColumnReader(4, MONEY);
    int[] ordinals = new int[BLOCK_ROW_COUNT];
    return new Workload(
        LINES,
        (snapshot, start, count) -> {
          for (int index = 0; index < count / stride; index++) {
            ordinals[index] = start + index * stride;
          }
          return reader.gatherRows(snapshot.getTable(LINES), ordinals, count / stride);
        });
  }

  private static Workload joinColumn(
      int tableId, int parentTableId, int columnIndex, DataType type) {
    ParentReader parents = new ParentReader();
    ColumnReader reader = new ColumnReader(columnIndex, type);
    return new Workload(
        tableId,
        (snapshot, start, count) ->
            reader.gatherRows(
                snapshot.getTable(parentTableId),
                parents.readRange(snapshot.getTable(tableId), start, count),
                count));
  }

  private static double timeWorkload(List<PartitionSnapshot> snapshots, Workload workload) {
    long startNanos = getCpuNanos();
    long rowCount = 0;
    for (PartitionSnapshot snapshot : snapshots) {
      int ordinalCount = snapshot.getTable(workload.tableId).getOrdinalCount();
      for (int start = 0; start < ordinalCount; start += BLOCK_ROW_COUNT) {
        workload.read.readBlock(snapshot, start, Math.min(BLOCK_ROW_COUNT, ordinalCount - start));
      }
      rowCount += ordinalCount;
    }
    return (double) (getCpuNanos() - startNanos) / rowCount;
  }

  private void timePhase(String phase, Runnable work) {
    long startNanos = getCpuNanos();
    work.run();
    nanosByPhase.merge(phase, getCpuNanos() - startNanos, Long::sum);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
