package dev.cohash.node.load;

import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.FindContents;
import dev.cohash.rpc.load.FindKeys;
import dev.cohash.rpc.load.FindRows;
import dev.cohash.rpc.load.MeasureRemovals;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.load.ScanRows;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyLookup;
import dev.cohash.storage.key.RowIndex;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers a loader's questions about stored rows, from replicas at the requested content ids. */
public final class KeyLookupService {
  private static final int MAX_PAGE_ROW_COUNT = 1 << 16;
  private static final long MAX_PAGE_BYTES = 8 << 20;

  private KeyLookupService() {}

  /** {@code awaitVersion} completes when the node has applied a load version, or cannot soon. */
  public static void registerHandler(
      Transport transport, ReplicaStore store, LongFunction<CompletableFuture<?>> awaitVersion) {
    transport.registerBlockingHandler(
        FindKeys.class,
        request -> {
          awaitVersion.apply(request.loadVersion()).join();
          return store.readSnapshots(() -> findKeys(store, request));
        });
    transport.registerBlockingHandler(
        MeasureRemovals.class,
        request -> {
          awaitVersion.apply(request.loadVersion()).join();
          return store.readSnapshots(() -> measureRemovals(store, request));
        });
    transport.registerBlockingHandler(
        FindRows.class,
        request -> {
          awaitVersion.apply(request.loadVersion()).join();
          return store.readSnapshots(() -> findRows(store, request));
        });
    transport.registerBlockingHandler(
        FindContents.class,
        request -> {
          awaitVersion.apply(request.loadVersion()).join();
          return store.readSnapshots(() -> findContents(store, request));
        });
    long processId = new SecureRandom().nextLong();
    transport.registerBlockingHandler(
        ScanRows.class,
        request -> {
          awaitVersion.apply(request.loadVersion()).join();
          return store.readSnapshots(() -> scanRows(store, request, processId));
        });
  }

  private static FindContents.Response findContents(ReplicaStore store, FindContents request) {
    return new FindContents.Response(
        request.partitions().stream()
            .filter(
                content ->
                    store.findSnapshot(content.partitionIndex(), content.contentId()).isEmpty())
            .map(PartitionContent::partitionIndex)
            .toList());
  }

  private static FindRows.Response findRows(ReplicaStore store, FindRows request) {
    Map<Integer, int[]> rowIndexes = new HashMap<>();
    try (Scratch scratch = store.openScratch()) {
      RowIndex index = RowIndex.indexRows(request.rows(), request.columnIndexes(), scratch);
      for (PartitionContent partition : request.partitions()) {
        store
            .findSnapshot(partition.partitionIndex(), partition.contentId())
            .ifPresent(
                snapshot -> {
                  BitSet matches = new BitSet();
                  index.findMatches(
                      snapshot.getTable(request.tableId()), (rowIndex, _) -> matches.set(rowIndex));
                  rowIndexes.put(partition.partitionIndex(), matches.stream().toArray());
                });
      }
    }
    return new FindRows.Response(rowIndexes);
  }

  private static ScanRows.Response scanRows(ReplicaStore store, ScanRows request, long processId) {
    PartitionContent partition = request.partition();
    PartitionSnapshot snapshot =
        store.findSnapshot(partition.partitionIndex(), partition.contentId()).orElse(null);
    boolean isDisputed =
        store.getDisputedPartitions().containsPartition(partition.partitionIndex());
    if (snapshot == null || isDisputed) {
      return new ScanRows.Response(Map.of(), isDisputed);
    }
    long layoutId = processId + snapshot.getVersion().runs().hashCode();
    ScanRows.Cursor cursor =
        Objects.requireNonNullElse(request.cursor(), new ScanRows.Cursor(layoutId, 0));
    if (cursor.layoutId() != layoutId) {
      return new ScanRows.Response(Map.of(), false);
    }
    int tableId = request.output().tableId();
    TableSnapshot table = snapshot.getTable(tableId);
    int ordinalCount = Math.min(MAX_PAGE_ROW_COUNT, table.getOrdinalCount() - cursor.ordinal());
    OutputRows rows = selectLiveRows(request.output(), table, cursor.ordinal(), ordinalCount);
    while (ordinalCount > 1 && rows.measureBytes() > MAX_PAGE_BYTES) {
      ordinalCount /= 2;
      rows = selectLiveRows(request.output(), table, cursor.ordinal(), ordinalCount);
    }
    int endOrdinal = cursor.ordinal() + ordinalCount;
    return new ScanRows.Response(
        Map.of(
            partition.partitionIndex(),
            new ScanRows.Page(
                rows.readRows(),
                endOrdinal < table.getOrdinalCount()
                    ? new ScanRows.Cursor(layoutId, endOrdinal)
                    : null,
                List.copyOf(snapshot.getVersion().rootKeys().getSplitHashes(tableId)))),
        false);
  }

  private static OutputRows selectLiveRows(
      FindKeys.Output output, TableSnapshot table, int firstOrdinal, int ordinalCount) {
    int[] ordinals = new int[ordinalCount];
    return new OutputRows(
        output, table, ordinals, table.selectLiveRows(firstOrdinal, ordinalCount, ordinals));
  }

  private static FindKeys.Response findKeys(ReplicaStore store, FindKeys request) {
    List<FindKeys.PartitionResult> results = new ArrayList<>();
    List<Integer> disputedIndexes = new ArrayList<>();
    long remainingByteCount = request.maxOutputByteCount();
    for (FindKeys.Probe probe : request.probes()) {
      KeyLookup lookup = new KeyLookup(probe.keys());
      for (PartitionContent partition : probe.partitions()) {
        PartitionSnapshot snapshot =
            store.findSnapshot(partition.partitionIndex(), partition.contentId()).orElse(null);
        if (snapshot == null) {
          continue;
        }
        KeyLookup.Matches matches =
            lookup.findRows(
                snapshot.getTable(request.tableId()),
                request.keyColumns(),
                Objects.requireNonNullElse(request.padding(), KeyPadding.NONE),
                probe.maxMatchCount());
        boolean hasMatches = matches.ordinals().length > 0;
        if (request.outputs().stream()
                .anyMatch(output -> output.isForRepair() || (output.isCopied() && hasMatches))
            && store.getDisputedPartitions().containsPartition(partition.partitionIndex())) {
          disputedIndexes.add(partition.partitionIndex());
          continue;
        }
        List<OutputRows> outputs = locateOutputs(snapshot, matches.ordinals(), request);
        long byteCount = outputs.stream().mapToLong(OutputRows::measureBytes).sum();
        boolean isOversized = byteCount > remainingByteCount;
        remainingByteCount -= isOversized ? 0 : byteCount;
        results.add(
            new FindKeys.PartitionResult(
                partition.partitionIndex(),
                matches.keyRowIndexes(),
                isOversized ? List.of() : outputs.stream().map(OutputRows::readRows).toList(),
                matches.truncated(),
                isOversized));
      }
    }
    return new FindKeys.Response(results, disputedIndexes);
  }

  private static List<OutputRows> locateOutputs(
      PartitionSnapshot snapshot, int[] matchedOrdinals, FindKeys request) {
    int count = matchedOrdinals.length;
    int[] ordinals = matchedOrdinals;
    List<OutputRows> outputs = new ArrayList<>();
    int tableId = request.tableId();
    for (FindKeys.Output output : request.outputs()) {
      if (output.tableId() != tableId) {
        ordinals = new ParentReader().gatherRows(snapshot.getTable(tableId), ordinals, count);
        tableId = output.tableId();
      }
      outputs.add(new OutputRows(output, snapshot.getTable(tableId), ordinals, count));
    }
    return outputs;
  }

  /**
   * The rows of one output, which are the first {@code count} {@code ordinals} of {@code table}.
   */
  private record OutputRows(
      FindKeys.Output output, TableSnapshot table, int[] ordinals, int count) {
    long measureBytes() {
      return openReaders()
          .mapToLong(
              reader ->
                  (long) Long.BYTES * count
                      + reader.measureBytes(table, index -> ordinals[index], count))
          .sum();
    }

    Batch readRows() {
      return new Batch(
          output.types(),
          openReaders().map(reader -> reader.gatherRows(table, ordinals, count)).toList(),
          count);
    }

    private Stream<ColumnReader> openReaders() {
      return IntStream.range(0, output.types().size())
          .mapToObj(
              index ->
                  new ColumnReader(output.columnIndexes().get(index), output.types().get(index)));
    }
  }

  private static MeasureRemovals.Response measureRemovals(
      ReplicaStore store, MeasureRemovals request) {
    Map<Integer, Long> contentIds = new HashMap<>();
    request
        .partitions()
        .forEach(partition -> contentIds.put(partition.partitionIndex(), partition.contentId()));
    return new MeasureRemovals.Response(
        store.computeRemovedStatistics(request.stagingId(), contentIds));
  }
}
