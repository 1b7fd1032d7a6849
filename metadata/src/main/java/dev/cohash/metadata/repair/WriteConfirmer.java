package dev.cohash.metadata.repair;

import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Futures;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Confirms that stored rows are on two nodes, before a batch is acknowledged that relies on them.
 * The batch that wrote them may have ended with 08007. Thread-safe.
 */
public final class WriteConfirmer {
  private record DeltaId(long loadVersion, int partitionIndex) {}

  private final MetadataStore store;
  private final VersionPublisher publisher;

  /** Only pending deltas; a released delta is on two replicas. */
  private final Set<DeltaId> confirmedDeltas = ConcurrentHashMap.newKeySet();

  public WriteConfirmer(MetadataStore store, VersionPublisher publisher) {
    this.store = store;
    this.publisher = publisher;
  }

  /**
   * Blocks until each batch that overlaps {@code write} is durable in {@code partitionIndexes};
   * else fails with 08007.
   */
  public void confirmWrites(TableWrite write, Set<Integer> partitionIndexes) {
    Set<DeltaId> pendingDeltas =
        store.getState().staging().pendingDeltas().entrySet().stream()
            .flatMap(
                entry ->
                    entry.getValue().stream()
                        .map(delta -> new DeltaId(delta.loadVersion(), entry.getKey())))
            .collect(Collectors.toSet());
    confirmedDeltas.retainAll(pendingDeltas);
    Set<Long> unconfirmedVersions =
        pendingDeltas.stream()
            .filter(delta -> partitionIndexes.contains(delta.partitionIndex()))
            .filter(delta -> !confirmedDeltas.contains(delta))
            .map(DeltaId::loadVersion)
            .collect(Collectors.toSet());
    for (long version : unconfirmedVersions) {
      if (store.listWrites(write.tableId(), version - 1, version).stream()
          .anyMatch(write::overlapsWith)) {
        Futures.awaitResult(publisher.publishVersion(version, partitionIndexes::contains));
        partitionIndexes.forEach(index -> confirmedDeltas.add(new DeltaId(version, index)));
      }
    }
  }
}
