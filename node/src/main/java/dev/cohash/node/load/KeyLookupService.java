package dev.cohash.node.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.FindKeys;
import dev.cohash.rpc.load.MeasureRemovals;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.key.KeyLookup;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Answers a loader's questions about stored rows, from replicas at the requested content ids. */
public final class KeyLookupService {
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
  }

  private static FindKeys.Response findKeys(ReplicaStore store, FindKeys request) {
    List<FindKeys.PartitionResult> results = new ArrayList<>();
    for (FindKeys.Probe probe : request.probes()) {
      KeyLookup lookup = new KeyLookup(probe.keys());
      for (PartitionContent partition : probe.partitions()) {
        store
            .findSnapshot(partition.partitionIndex(), partition.contentId())
            .ifPresent(
                snapshot ->
                    results.add(searchPartition(snapshot, lookup, probe.maxMatchCount(), request)));
      }
    }
    return new FindKeys.Response(results);
  }

  private static FindKeys.PartitionResult searchPartition(
      PartitionSnapshot snapshot, KeyLookup lookup, int maxMatchCount, FindKeys request) {
    KeyLookup.Matches matches =
        lookup.findRows(snapshot.getTable(request.tableId()), request.keyColumns(), maxMatchCount);
    int count = matches.ordinals().length;
    int[] ordinals = matches.ordinals();
    List<Batch> outputs = new ArrayList<>();
    int tableId = request.tableId();
    for (FindKeys.Output output : request.outputs()) {
      if (output.tableId() != tableId) {
        ordinals = new ParentReader().gatherRows(snapshot.getTable(tableId), ordinals, count);
        tableId = output.tableId();
      }
      TableSnapshot table = snapshot.getTable(tableId);
      List<Vector> columns = new ArrayList<>();
      for (int index = 0; index < output.types().size(); index++) {
        columns.add(
            new ColumnReader(output.columnIndexes().get(index), output.types().get(index))
                .gatherRows(table, ordinals, count));
      }
      outputs.add(new Batch(output.types(), columns, count));
    }
    return new FindKeys.PartitionResult(
        snapshot.getPartitionIndex(), matches.keyRowIndexes(), outputs, matches.truncated());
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
