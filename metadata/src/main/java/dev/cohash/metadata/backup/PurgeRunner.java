package dev.cohash.metadata.backup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.raft.RatisSettings;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.backup.JobStatus;
import dev.cohash.rpc.backup.PurgeReplicas;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Removes the values of deleted and replaced rows, and of dropped tables and columns, from the
 * disks of all processes.
 */
public record PurgeRunner(MaintenanceContext context) {
  /**
   * Asks a coordinator for a snapshot of the latest state, which deletes the log segments that it
   * covers, and to forget the manifests before {@code loadVersion}.
   */
  public record TakeSnapshot(long loadVersion) implements Request<Acknowledgement> {}

  /** Longer than the copy of a full-size partition takes. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(15);

  /** Returns a summary for the user. Fails with 55000 if a process is down. */
  public String purgeRows() {
    MetadataState state = context.inventorySupplier().get().state();
    long loadVersion = state.getLoadVersion();
    Map<Integer, Set<Integer>> droppedColumns = state.catalog().findDroppedColumns();
    abortOrphanedBatches(state.staging().openStagingIds());
    // A node may copy a replica from one that is not purged yet, so the last round finds no copy.
    Map<Integer, Long> importRevisions = Map.of();
    Map<Integer, Long> previousRevisions;
    do {
      previousRevisions = importRevisions;
      state = awaitReleasedDeltas(loadVersion);
      importRevisions = purgeNodes(state, loadVersion, droppedColumns, previousRevisions);
    } while (!importRevisions.equals(previousRevisions) || mayHaveCopiedReplicas(state));
    new ManifestPurgeRunner(context).purgeStatistics();
    context.submitCommand(new Command.PurgeKeys());
    purgeLogs(loadVersion);
    return "purged the rows that were deleted up to load version %d from %d nodes"
        .formatted(loadVersion, state.membership().nodes().size());
  }

  /** Returns the import revision at which each node is purged, by node id. */
  private Map<Integer, Long> purgeNodes(
      MetadataState state,
      long loadVersion,
      Map<Integer, Set<Integer>> droppedColumns,
      Map<Integer, Long> purgedRevisions) {
    long jobId = ThreadLocalRandom.current().nextLong();
    Map<Integer, JobStatus> results =
        context.runJobs(
            Maps.toMap(
                state.membership().nodes().keySet(),
                nodeId ->
                    new PurgeReplicas(
                        jobId,
                        loadVersion,
                        state.revision(),
                        droppedColumns,
                        purgedRevisions.get(nodeId),
                        false)));
    return Maps.transformValues(results, JobStatus::importRevision);
  }

  /** The first attempt at a batch that was resent has the same rows in its staged deltas. */
  private void abortOrphanedBatches(Set<Long> openStagingIds) {
    if (openStagingIds.isEmpty()) {
      return;
    }
    Set<Long> orphanedIds;
    try {
      orphanedIds =
          Futures.awaitResult(
              context
                  .openBatches()
                  .findOrphanedBatches(openStagingIds, MaintenanceContext.REQUEST_TIMEOUT));
    } catch (SqlException failure) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a coordinator is unreachable, so its open batches cannot be purged: "
              + failure.getMessage(),
          "Start it, and repeat the statement.");
    }
    orphanedIds.forEach(stagingId -> context.submitCommand(new Command.AbortBatch(stagingId)));
  }

  /**
   * A staged delta holds the rows that its batch added, and queries must not need an older version.
   */
  private MetadataState awaitReleasedDeltas(long loadVersion) {
    long minRemainingCount = Long.MAX_VALUE;
    Stopwatch sinceProgress = Stopwatch.createStarted();
    StallChecker stallChecker = new StallChecker(context);
    while (true) {
      ReplicaInventory inventory = context.inventorySupplier().get();
      MetadataState state = inventory.state();
      Set<Integer> downNodeIds =
          Sets.difference(state.membership().nodes().keySet(), inventory.reports().keySet());
      if (!downNodeIds.isEmpty()) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "nodes %s are unreachable, so their disks cannot be purged".formatted(downNodeIds),
            "Start or decommission them, and repeat the statement.");
      }
      long remainingCount = countRemainingSteps(state, loadVersion);
      if (remainingCount == 0) {
        return state;
      }
      checkWritableDisks(inventory);
      stallChecker.checkNodes(inventory.reports().keySet());
      if (remainingCount < minRemainingCount) {
        minRemainingCount = remainingCount;
        sinceProgress.reset().start();
      } else if (sinceProgress.elapsed().compareTo(PROGRESS_TIMEOUT) > 0) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the replicas have made no progress toward load version %d for %d minutes"
                .formatted(loadVersion, PROGRESS_TIMEOUT.toMinutes()),
            "See cohash.nodes and cohash.lost_partitions, and repeat the statement.");
      }
      context.pauseFor(Duration.ofMillis(200 + inventory.reports().size()));
    }
  }

  /** Counts the versions to publish, the deltas to release and the replicas to move. */
  private static long countRemainingSteps(MetadataState state, long loadVersion) {
    return Math.max(0, loadVersion - state.getVisibleVersion())
        + state.staging().backlogs().values().stream()
            .filter(backlog -> backlog.baseVersion() < loadVersion)
            .count()
        + state.staging().pendingDeltas().values().stream()
            .flatMap(List::stream)
            .filter(delta -> delta.loadVersion() <= loadVersion)
            .count()
        + state.placement().partitions().stream().filter(PartitionPlacement::isMoving).count();
  }

  private static void checkWritableDisks(ReplicaInventory inventory) {
    Set<Integer> nodeIds =
        new TreeSet<>(Maps.filterValues(inventory.reports(), NodeReport::hasWriteFailure).keySet());
    if (!nodeIds.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "nodes %s cannot write to their disks, so those cannot be purged".formatted(nodeIds),
          "Free space on them or decommission them, and repeat the statement.");
    }
  }

  /** A copy for a move may still be incomplete, or on a node that the round did not include. */
  private boolean mayHaveCopiedReplicas(MetadataState before) {
    MetadataState after = context.inventorySupplier().get().state();
    return after.placement().version() != before.placement().version()
        || !after.membership().equals(before.membership());
  }

  /**
   * The log holds the root rows of split keys. Ratis deletes only closed segments, and keeps the
   * last entries and two snapshots. Chunks of no batch, which have no effect, push all of those
   * out.
   */
  private void purgeLogs(long loadVersion) {
    for (int index = 0; index < RatisSettings.SEGMENT_MEBIBYTES + 1; index++) {
      context.submitCommand(new Command.UploadChunk(0, 0, 0, new byte[1 << 20]));
    }
    // Ratis deletes files after it has confirmed a snapshot, so the third one waits for the
    // second's.
    for (int snapshotIndex = 0; snapshotIndex < 3; snapshotIndex++) {
      for (int index = 0; index <= RatisSettings.PRESERVED_ENTRY_COUNT; index++) {
        context.submitCommand(new Command.UploadChunk(0, 0, 0, new byte[0]));
      }
      takeSnapshots(loadVersion);
    }
  }

  private void takeSnapshots(long loadVersion) {
    for (Address address : context.coordinatorAddresses().get()) {
      try {
        Futures.awaitResult(
            context
                .transport()
                .sendRequest(address, new TakeSnapshot(loadVersion), Duration.ofMinutes(2)));
      } catch (SqlException failure) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the nodes are purged, but not the log of the coordinator at %s: %s"
                .formatted(address, failure.getMessage()),
            "Start it or free its disk, and repeat the statement.");
      }
    }
  }
}
