package dev.cohash.engine;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.staging.StagingWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A replica store, and the latest version of each of its partitions. */
final class TestStore implements AutoCloseable {
  private final ReplicaStore store;
  private final Map<Integer, Long> contentIds = new HashMap<>();
  private long loadVersion;

  TestStore(Path directory) {
    store = ReplicaStore.open(directory);
  }

  long getLoadVersion() {
    return loadVersion;
  }

  PartitionSnapshot getSnapshot(int partitionIndex) {
    return store
        .findSnapshot(partitionIndex, contentIds.getOrDefault(partitionIndex, 0L))
        .orElseThrow();
  }

  void applyDelta(int partitionIndex, Delta delta) {
    long stagingId = ++loadVersion;
    try (StagingWriter writer = store.beginStaging(stagingId)) {
      writer.appendDelta(partitionIndex, delta.bytes());
      writer.finishStaging();
    }
    long contentId =
        PartitionEntry.computeContentId(contentIds.getOrDefault(partitionIndex, 0L), stagingId);
    contentIds.put(partitionIndex, contentId);
    store.applyBatch(stagingId, loadVersion, Map.of(partitionIndex, contentId));
  }

  @Override
  public void close() {
    store.close();
  }
}
