package dev.cohash.load;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.RemovalMeasurement;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Returns lost partitions to their newest intact content, or to none, and adds the current root
 * rows of the split keys, which every partition must have. That is one batch, with the guarantees
 * of a load; a second one makes the primary keys unique. See journal/lost-partitions.md.
 */
record PartitionDiscarder(LoadContext context, List<Integer> partitionIndexes) {
  private static final int MAX_ATTEMPT_COUNT = 50;

  /** Returns the notices. */
  List<String> discardPartitions() {
    try (PartitionRepairer repairer = new PartitionRepairer(context)) {
      for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
        ClusterState state = context.metadata().getLastKnownState();
        Map<Integer, PartitionEntry> contents = findContents(state);
        List<Integer> revertedIndexes = sortByRecency(state, contents);
        repairer.claimPriority();
        if (commitReplacement(state, contents)
            instanceof CommitResult.Committed(long loadVersion)) {
          LoggerFactory.getLogger(PartitionDiscarder.class)
              .warn("Discarded partitions {} at load version {}", contents.keySet(), loadVersion);
          List<String> notices = new ArrayList<>();
          if (contents.containsKey(REPLICATED_PARTITION_INDEX)) {
            notices.add(
                "no node has the latest version of the replicated tables, so their lost batches are discarded too; reload them");
          }
          try {
            notices.addAll(repairer.repairKeys(revertedIndexes));
          } catch (SqlException failure) {
            notices.add(
                "the partitions are discarded, but their primary keys may repeat until ACCEPT PARTITIONS: "
                    + failure.getMessage());
          }
          return notices;
        }
      }
    }
    throw LoadContext.createRetryableError(
        "the statement conflicted with concurrent batches %d times".formatted(MAX_ATTEMPT_COUNT));
  }

  /** Makes the primary keys unique, declares the partitions complete, and returns the notices. */
  List<String> acceptPartitions() {
    MetadataService metadata = context.metadata();
    long loadVersion = metadata.readState(PartitionRepairer.READ_TIMEOUT).state().getLoadVersion();
    Map<Integer, PartitionLoss> losses = metadata.getLosses();
    List<String> notices = List.of();
    // Otherwise the command fails.
    if (losses.keySet().containsAll(partitionIndexes)) {
      // Updates after an unchecked acceptance may have moved outdated rows to any partition.
      boolean checksAllPartitions =
          losses.values().stream().anyMatch(loss -> loss.accepted() && !loss.isComplete());
      List<Integer> checkedIndexes =
          IntStream.range(0, metadata.getLastKnownState().catalog().partitionCount())
              .filter(index -> checksAllPartitions || losses.containsKey(index))
              .boxed()
              .sorted(Comparator.comparing(losses::containsKey))
              .toList();
      try (PartitionRepairer repairer = new PartitionRepairer(context)) {
        notices = repairer.repairKeys(checkedIndexes);
      }
    }
    metadata.acceptLosses(partitionIndexes, loadVersion);
    return notices;
  }

  /** Returns the newest intact content of a partition, unless its latest may be recovered. */
  static Optional<PartitionEntry> findSurvivorIfLost(MetadataService metadata, int index) {
    try {
      return Optional.of(
          metadata.findSurvivingContent(List.of(index)).getOrDefault(index, PartitionEntry.EMPTY));
    } catch (SqlException e) {
      if (e.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Returns the content to which each partition returns. If the replicated tables are lost, they
   * are included, and a partition that is unavailable only for that reason keeps its content.
   */
  private Map<Integer, PartitionEntry> findContents(ClusterState state) {
    MetadataService metadata = context.metadata();
    Map<Integer, PartitionEntry> contents = new TreeMap<>();
    Optional<PartitionEntry> replicated = findSurvivorIfLost(metadata, REPLICATED_PARTITION_INDEX);
    if (replicated.isPresent()) {
      contents.put(REPLICATED_PARTITION_INDEX, replicated.get());
      for (int index : partitionIndexes) {
        if (index < state.catalog().partitionCount()
            && findStoredVersion(state, index, state.manifest().getEntry(index)).isPresent()) {
          contents.put(index, state.manifest().getEntry(index));
        }
      }
    }
    List<Integer> lostIndexes =
        partitionIndexes.stream().filter(index -> !contents.containsKey(index)).toList();
    lostIndexes.forEach(index -> contents.put(index, PartitionEntry.EMPTY));
    contents.putAll(metadata.findSurvivingContent(lostIndexes));
    // One assessment can err while nodes start, or while they apply and release a delta.
    context.checkCancellation();
    return replicated.equals(findSurvivorIfLost(metadata, REPLICATED_PARTITION_INDEX))
        ? contents
        : findContents(state);
  }

  /**
   * Returns the partitions that keep any content, the newest content first. Those of earlier
   * discards count as the newest, and are included since their check omitted the partitions that
   * were still lost.
   */
  private List<Integer> sortByRecency(ClusterState state, Map<Integer, PartitionEntry> contents) {
    Map<Integer, Long> versions =
        new TreeMap<>(Maps.transformValues(context.metadata().getLosses(), _ -> Long.MAX_VALUE));
    contents.forEach(
        (index, entry) -> {
          if (index != REPLICATED_PARTITION_INDEX && entry.contentId() != 0) {
            versions.put(index, findStoredVersion(state, index, entry).orElse(0));
          }
        });
    return versions.entrySet().stream()
        .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the load version that produced {@code entry}, if an assigned replica is at it. */
  private OptionalLong findStoredVersion(ClusterState state, int index, PartitionEntry entry) {
    return state.placement().getReplicaNodeIds(index).stream()
        .filter(context.nodes()::isUp)
        .map(
            nodeId ->
                context
                    .sendRequest(nodeId, new DescribeReplica(index))
                    .exceptionally(_ -> DescribeReplica.Description.ABSENT)
                    .join())
        .filter(replica -> replica.entry().contentId() == entry.contentId())
        .mapToLong(DescribeReplica.Description::loadVersion)
        .findFirst();
  }

  private CommitResult commitReplacement(
      ClusterState state, Map<Integer, PartitionEntry> contents) {
    MetadataService metadata = context.metadata();
    Map<Integer, PartitionEntry> survivors =
        new TreeMap<>(Maps.filterValues(contents, entry -> entry.contentId() != 0));
    long stagingId = metadata.beginBatch();
    try (SpoolFile spool = new SpoolFile(context.spoolDirectory())) {
      Map<Integer, Batch> splitRows = collectSplitRows(state);
      DeltaEncoder encoder = new DeltaEncoder(state.catalog());
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas = new TreeMap<>();
      for (int index : contents.keySet()) {
        Map<Integer, Batch> rows = index == REPLICATED_PARTITION_INDEX ? Map.of() : splitRows;
        Delta delta = encoder.encodeDelta(rows, rows.keySet(), Map.of());
        deltas.put(
            index,
            new DeltaBuilder.PartitionDeltas(
                List.of(spool.appendBytes(ByteBuffer.wrap(delta.bytes()))),
                delta.statistics(),
                survivors.containsKey(index) && !rows.isEmpty()));
      }
      DeltaStager stager = new DeltaStager(context, stagingId, deltas, spool);
      List<PartitionDelta> staged =
          new RemovalMeasurement(context, state.replaceEntries(survivors), stagingId)
              .subtractRemovedRows(
                  stager.stageDeltas(),
                  Maps.filterValues(deltas, DeltaBuilder.PartitionDeltas::removesRows).keySet());
      return metadata.discardPartitions(
          stagingId, state.getLoadVersion(), staged, stager.getStagedRevision(), survivors);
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
