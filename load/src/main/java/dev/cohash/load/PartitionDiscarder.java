package dev.cohash.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.ClusterState;
import dev.cohash.metadata.CommitResult;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.PartitionDelta;
import dev.cohash.storage.Delta;
import dev.cohash.storage.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * Replaces lost partitions by ones that have only the root rows of the split keys, which every
 * partition must have. It is one batch, with the guarantees of a load. See
 * journal/lost-partitions.md.
 */
record PartitionDiscarder(LoadContext context, List<Integer> partitionIndexes) {
  private static final int MAX_ATTEMPT_COUNT = 50;

  void discardPartitions() {
    context.metadata().checkPartitionsLost(partitionIndexes);
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      if (commitReplacement() instanceof CommitResult.Committed(long loadVersion)) {
        LoggerFactory.getLogger(PartitionDiscarder.class)
            .warn("Discarded partitions {} at load version {}", partitionIndexes, loadVersion);
        return;
      }
    }
    throw LoadContext.createRetryableError(
        "the statement conflicted with concurrent batches %d times".formatted(MAX_ATTEMPT_COUNT));
  }

  private CommitResult commitReplacement() {
    MetadataService metadata = context.metadata();
    long stagingId = metadata.beginBatch();
    try (SpoolFile spool = new SpoolFile(context.spoolDirectory())) {
      ClusterState state = metadata.getLastKnownState();
      Delta delta = new DeltaEncoder(state.catalog()).encodeDelta(collectSplitRows(state));
      DeltaBuilder.PartitionDeltas spooled =
          new DeltaBuilder.PartitionDeltas(
              List.of(spool.appendBytes(ByteBuffer.wrap(delta.bytes()))),
              delta.statistics(),
              false);
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas = new TreeMap<>();
      partitionIndexes.forEach(index -> deltas.put(index, spooled));
      List<PartitionDelta> staged =
          new DeltaStager(context, state, stagingId, deltas, spool).stageDeltas();
      return metadata.discardPartitions(stagingId, state.getLoadVersion(), staged);
    } finally {
      metadata.abortBatch(stagingId);
    }
  }

  private static Map<Integer, Batch> collectSplitRows(ClusterState state) {
    Map<Integer, Batch> rowsByTableId = new HashMap<>();
    for (Table table : state.catalog().tables()) {
      state
          .manifest()
          .findSplitKeys(table)
          .map(keys -> List.copyOf(keys.getRowsByKey().values()))
          .ifPresent(
              rows -> rowsByTableId.put(table.id(), Batch.fromRows(table.getColumnTypes(), rows)));
    }
    return rowsByTableId;
  }
}
