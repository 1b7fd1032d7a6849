package dev.cohash.metadata.repair;

import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.state.MetadataStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Confirms that stored rows are on two nodes, before a batch is acknowledged that relies on them.
 * The batch that wrote them may have ended with 08007. Thread-safe.
 */
public final class WriteConfirmer {
  private final MetadataStore store;
  private final LongConsumer versionPublisher;

  /** Only those with pending deltas; a released delta is on two replicas. */
  private final Set<Long> confirmedVersions = ConcurrentHashMap.newKeySet();

  /** {@code versionPublisher} waits for {@link VersionPublisher#publishVersion}. */
  public WriteConfirmer(MetadataStore store, LongConsumer versionPublisher) {
    this.store = store;
    this.versionPublisher = versionPublisher;
  }

  /**
   * Blocks until each batch that overlaps {@code write} may be acknowledged; else fails with 08007.
   */
  public void confirmWrites(TableWrite write) {
    Set<Long> pendingVersions =
        store.getState().staging().pendingDeltas().values().stream()
            .flatMap(List::stream)
            .map(delta -> delta.loadVersion())
            .collect(Collectors.toSet());
    confirmedVersions.retainAll(pendingVersions);
    for (long version : pendingVersions) {
      if (!confirmedVersions.contains(version)
          && store.listWrites(write.tableId(), version - 1, version).stream()
              .anyMatch(write::overlapsWith)) {
        versionPublisher.accept(version);
        confirmedVersions.add(version);
      }
    }
  }
}
