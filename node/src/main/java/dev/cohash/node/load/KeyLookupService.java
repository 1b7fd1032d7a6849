package dev.cohash.node.load;

import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.FindKeys;
import dev.cohash.storage.KeyLookup;
import dev.cohash.storage.ReplicaStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Answers a loader's key lookups from the replicas that are at the requested content id. */
public final class KeyLookupService {
  private KeyLookupService() {}

  /** {@code awaitVersion} completes when the node has applied a load version, or cannot soon. */
  public static void registerHandler(
      Transport transport, ReplicaStore store, LongFunction<CompletableFuture<?>> awaitVersion) {
    transport.registerBlockingHandler(
        FindKeys.class,
        request -> {
          awaitVersion.apply(request.loadVersion()).join();
          return findKeys(store, request);
        });
  }

  private static FindKeys.Response findKeys(ReplicaStore store, FindKeys request) {
    List<FindKeys.PartitionResult> results = new ArrayList<>();
    for (FindKeys.Probe probe : request.probes()) {
      for (FindKeys.PartitionVersion partition : probe.partitions()) {
        store
            .findSnapshot(partition.partitionIndex(), partition.contentId())
            .map(snapshot -> KeyLookup.findKeys(snapshot.getTable(request.tableId()), probe.keys()))
            .ifPresent(
                found ->
                    results.add(
                        new FindKeys.PartitionResult(
                            partition.partitionIndex(), found.stream().toArray())));
      }
    }
    return new FindKeys.Response(results);
  }
}
