package dev.cohash.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.RemovalMeasurement;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * Returns lost partitions to their newest intact content, or to none, and adds the current root
 * rows of the split keys, which every partition must have. It is one batch, with the guarantees of
 * a load. See journal/lost-partitions.md.
 */
record PartitionDiscarder(LoadContext context, List<Integer> partitionIndexes) {
  private static final int MAX_ATTEMPT_COUNT = 50;

  void discardPartitions() {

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
    Map<Integer, PartitionEntry> survivors = metadata.findSurvivingContent(partitionIndexes);
    long stagingId = metadata.beginBatch();
    try (SpoolFile spool = new SpoolFile(context.spoolDirectory())) {
      ClusterState state = metadata.getLastKnownState();
      Map<Integer, Batch> splitRows = collectSplitRows(state);
      Delta delta =
          new DeltaEncoder(state.catalog()).encodeDelta(splitRows, splitRows.keySet(), Map.of());
      DeltaBuilder.PartitionDeltas spooled =
          new DeltaBuilder.PartitionDeltas(
              List.of(spool.appendBytes(ByteBuffer.wrap(delta.bytes()))),
              delta.statistics(),
              false);
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas = new TreeMap<>();
      partitionIndexes.forEach(index -> deltas.put(index, spooled));
      DeltaStager stager = new DeltaStager(context, stagingId, deltas, spool);
      List<PartitionDelta> staged =
          new RemovalMeasurement(context, replaceEntries(state, survivors), stagingId)
              .subtractRemovedRows(
                  stager.stageDeltas(), splitRows.isEmpty() ? Set.of() : survivors.keySet());
      return metadata.discardPartitions(
          stagingId, state.getLoadVersion(), staged, stager.getStagedRevision(), survivors);
    } finally {
      metadata.abortBatch(stagingId);
    }
  }

  private static ClusterState replaceEntries(
      ClusterState state, Map<Integer, PartitionEntry> entries) {
    Manifest manifest = state.manifest();
    List<PartitionEntry> partitions = new ArrayList<>(manifest.partitions());
    entries.forEach(partitions::set);
    return new ClusterState(
        state.catalog(),
        new Manifest(
            manifest.loadVersion(), partitions, manifest.replicated(), manifest.splitRows()),
        state.placement(),
        state.nodes());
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
