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
import dev.cohash.load.request.ReplicaRefusalException;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.DescribeReplica.Description;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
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
    SqlException error =
        LoadContext.createRetryableError(
            "the statement conflicted with concurrent batches %d times"
                .formatted(MAX_ATTEMPT_COUNT));
    try (PartitionRepairer repairer = new PartitionRepairer(context)) {
      for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
        ClusterState state = context.metadata().getLastKnownState();
        Map<Integer, Description> contents = findContents(state);
        repairer.claimPriority();
        CommitResult result;
        try {
          result = commitReplacement(state, contents);
        } catch (ReplicaRefusalException refusal) {
          // The node with the surviving rows may have been starting, and missed the deltas.
          error = refusal;
          continue;
        }
        if (result instanceof CommitResult.Committed(long loadVersion)) {
          LoggerFactory.getLogger(PartitionDiscarder.class)
              .warn("Discarded partitions {} at load version {}", contents.keySet(), loadVersion);
          List<String> notices = new ArrayList<>();
          if (contents.containsKey(REPLICATED_PARTITION_INDEX)) {
            notices.add(
                "no node has the latest version of the replicated tables, so their lost batches are discarded too; reload them");
          }
          try {
            // A partition that was just emptied has no rows to check.
            notices.addAll(
                repairer.repairKeys(
                    losses ->
                        sortByRecency(
                            Maps.filterValues(
                                losses,
                                loss ->
                                    loss.loadVersion() != loadVersion
                                        || loss.survivorVersion() != null))));
          } catch (SqlException failure) {
            notices.add(
                "the partitions are discarded, but their primary keys may repeat until the next batch or ACCEPT PARTITIONS: "
                    + failure.getMessage());
          }
          return notices;
        }
      }
    }
    throw error;
  }

  /** Makes the primary keys unique, declares the partitions complete, and returns the notices. */
  List<String> acceptPartitions() {
    MetadataService metadata = context.metadata();
    long loadVersion = metadata.readState(PartitionRepairer.READ_TIMEOUT).state().getLoadVersion();
    Map<Integer, PartitionLoss> losses = metadata.getLosses();
    List<String> notices = new ArrayList<>();
    Set<Integer> acceptedIndexes = new LinkedHashSet<>(partitionIndexes);
    Set<Integer> skippedIndexes = Set.of();
    // Otherwise the command fails.
    if (losses.keySet().containsAll(partitionIndexes)) {
      try (PartitionRepairer repairer = new PartitionRepairer(context)) {
        notices.addAll(repairer.repairKeys(PartitionDiscarder::sortByRecency));
        skippedIndexes = repairer.getSkippedIndexes();
      }
      if (skippedIndexes.isEmpty()) {
        // The check also covers the partitions whose acceptance was waiting for it.
        acceptedIndexes.addAll(
            Maps.filterValues(losses, loss -> loss.accepted() && !loss.isComplete()).keySet());
      } else {
        notices.add(
            "the partitions stay incomplete, because their primary keys cannot be compared with those of the lost partitions %s; discard and accept those too, or recover them and repeat this statement"
                .formatted(new TreeSet<>(skippedIndexes)));
        // A partition that is complete stays so.
        acceptedIndexes.removeAll(Maps.filterValues(losses, PartitionLoss::accepted).keySet());
      }
    }
    metadata.acceptLosses(List.copyOf(acceptedIndexes), loadVersion, skippedIndexes.isEmpty());
    return notices;
  }

  /** Returns the newest intact content of a partition, unless its latest may be recovered. */
  static Optional<Description> findSurvivorIfLost(MetadataService metadata, int index) {
    try {
      return Optional.of(
          metadata.findSurvivingContent(List.of(index)).getOrDefault(index, Description.ABSENT));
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
  private Map<Integer, Description> findContents(ClusterState state) {
    MetadataService metadata = context.metadata();
    Map<Integer, Description> contents = new TreeMap<>();
    Optional<Description> replicated = findSurvivorIfLost(metadata, REPLICATED_PARTITION_INDEX);
    if (replicated.isPresent()) {
      contents.put(REPLICATED_PARTITION_INDEX, replicated.get());
      for (int index : partitionIndexes) {
        if (index < state.catalog().partitionCount()) {
          PartitionEntry entry = state.manifest().getEntry(index);
          findStoredVersion(state, index, entry)
              .ifPresent(version -> contents.put(index, new Description(entry, version)));
        }
      }
    }
    List<Integer> lostIndexes =
        partitionIndexes.stream().filter(index -> !contents.containsKey(index)).toList();
    lostIndexes.forEach(index -> contents.put(index, Description.ABSENT));
    contents.putAll(metadata.findSurvivingContent(lostIndexes));
    // One assessment can err while nodes start, or while they apply and release a delta.
    context.checkCancellation();
    return replicated.equals(findSurvivorIfLost(metadata, REPLICATED_PARTITION_INDEX))
        ? contents
        : findContents(state);
  }

  /**
   * Returns the incomplete partitions, the newest content first. Those of earlier discards count as
   * newer, since they have taken batches since; their check omitted the partitions that were still
   * lost. An emptied partition has only rows that were loaded after its discard.
   */
  static List<Integer> sortByRecency(Map<Integer, PartitionLoss> losses) {
    Comparator<PartitionLoss> order =
        Comparator.comparingLong(PartitionLoss::loadVersion)
            .thenComparing(
                PartitionLoss::survivorVersion, Comparator.nullsFirst(Comparator.reverseOrder()));
    return losses.entrySet().stream()
        .filter(entry -> !entry.getValue().isComplete())
        .sorted(Map.Entry.comparingByValue(order))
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
                    .exceptionally(_ -> Description.ABSENT)
                    .join())
        .filter(replica -> replica.entry().contentId() == entry.contentId())
        .mapToLong(Description::loadVersion)
        .findFirst();
  }

  private CommitResult commitReplacement(ClusterState state, Map<Integer, Description> contents) {
    MetadataService metadata = context.metadata();
    Map<Integer, Description> survivors =
        new TreeMap<>(Maps.filterValues(contents, content -> content.entry().contentId() != 0));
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
          new RemovalMeasurement(
                  context,
                  state.replaceEntries(Maps.transformValues(survivors, Description::entry)),
                  stagingId)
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
