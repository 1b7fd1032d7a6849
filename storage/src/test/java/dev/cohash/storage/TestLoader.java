package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.staging.StagingWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plays the coordinator for one store: numbers the batches and tracks the content ids. */
final class TestLoader {
  /** A staged batch, whose staging id is also its load version. */
  record Commit(long stagingId, Map<Integer, Long> contentIds) {
    Map<Integer, ApplyOutcome> applyTo(ReplicaStore store) {
      return store.applyBatch(stagingId, stagingId, contentIds);
    }
  }

  private final Map<Integer, Long> contentIds = new HashMap<>();
  private long lastStagingId;

  long getContentId(int partitionIndex) {
    return contentIds.getOrDefault(partitionIndex, 0L);
  }

  PartitionSnapshot getSnapshot(ReplicaStore store, int partitionIndex) {
    return store.findSnapshot(partitionIndex, getContentId(partitionIndex)).orElseThrow();
  }

  Commit stageBatch(ReplicaStore store, Map<Integer, List<Delta>> deltas) {
    try (StagingWriter writer = store.beginStaging(++lastStagingId)) {
      deltas.forEach(
          (partitionIndex, list) ->
              list.forEach(delta -> writer.appendDelta(partitionIndex, delta.bytes())));
      writer.finishStaging();
    }
    Map<Integer, Long> newIds =
        Maps.toMap(
            deltas.keySet(),
            index -> PartitionEntry.computeContentId(getContentId(index), lastStagingId));
    contentIds.putAll(newIds);
    return new Commit(lastStagingId, newIds);
  }

  void loadBatch(ReplicaStore store, Map<Integer, List<Delta>> deltas) {
    Commit commit = stageBatch(store, deltas);
    assertThat(commit.applyTo(store).values()).containsOnly(ApplyOutcome.APPLIED);
    store.dropStagedBatch(commit.stagingId());
  }
}
