package dev.cohash.metadata.repair;

import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.repair.CopyConfirmer.Kind;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.replication.FindDeltas.Delta;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Confirms that the load version which a write has read is on two nodes. The futures fail with
 * 08007 if it is not. Thread-safe.
 */
public record ReadConfirmer(MetadataStore store, VersionPublisher publisher) {
  /**
   * Without {@code tableIds}, confirms the last known version, whose catalog the write has read.
   */
  public CompletableFuture<Void> confirmTables(Set<Integer> tableIds, long loadVersion) {
    return tableIds.isEmpty()
        ? confirmCopies(Kind.TABLES, store.getState().getLoadVersion(), _ -> false)
        : confirmCopies(
            Kind.TABLES,
            loadVersion,
            delta -> tableIds.stream().anyMatch(id -> !listWrites(id, delta).isEmpty()));
  }

  /** For a write that found the keys of {@code keys} in {@code partitionIndexes}. */
  public CompletableFuture<Void> confirmKeys(TableWrite keys, Set<Integer> partitionIndexes) {
    return confirmCopies(
        Kind.ROWS,
        store.getState().getLoadVersion(),
        delta ->
            partitionIndexes.contains(delta.partitionIndex())
                && listWrites(keys.tableId(), delta).stream().anyMatch(keys::overlapsWith));
  }

  private CompletableFuture<Void> confirmCopies(
      Kind kind, long loadVersion, Predicate<Delta> isRead) {
    return publisher
        .getCopyConfirmer()
        .confirmCopies(new CopyConfirmer.Scope(kind, loadVersion, isRead));
  }

  private List<TableWrite> listWrites(int tableId, Delta delta) {
    return store.listWrites(tableId, delta.loadVersion() - 1, delta.loadVersion());
  }
}
