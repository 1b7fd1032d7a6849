package dev.cohash.load;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.RemovalMeasurement;
import dev.cohash.load.request.ReplicaRefusalException;
import dev.cohash.load.routing.KeyRepair;
import dev.cohash.load.spool.ScratchMemory;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.cluster.PartitionLoss.PendingRepair;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** Commits the changes of a {@link KeyRepair} as one batch, ahead of concurrent batches. */
final class PartitionRepairer implements AutoCloseable {
  private static final int MAX_ATTEMPT_COUNT = 30;
  static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_ATTEMPT_DURATION = Duration.ofSeconds(20);

  private final LoadContext context;
  private final MetadataService metadata;
  private final CommitPriority priority;
  private Duration attemptDuration = MIN_ATTEMPT_DURATION;
  private Set<Integer> skippedIndexes = Set.of();

  PartitionRepairer(LoadContext context) {
    this.context = context;
    metadata = context.metadata();
    priority = new CommitPriority(context);
  }

  /** Makes other batches wait, since they could write to the outdated copy of a row. */
  void claimPriority() {
    priority.claimPriority(listTableWrites(metadata.getLastKnownState()), attemptDuration);
  }

  /**
   * Returns whether a batch must first repair the keys, because a discard has not, or has skipped
   * partitions that are available now. Its key checks would find only one of two rows with a key.
   */
  static boolean isRepairDue(MetadataService metadata) {
    Collection<PartitionLoss> losses = metadata.getLosses().values();
    return losses.stream().anyMatch(loss -> loss.pendingRepair() == PendingRepair.ALL_PARTITIONS)
        || (losses.stream().anyMatch(loss -> loss.pendingRepair() != null)
            && canLookUpAllKeys(metadata.checkHealth()));
  }

  /** A disputed partition is unavailable to queries, but answers the key checks of a batch. */
  private static boolean canLookUpAllKeys(ClusterHealth health) {
    return health.disputedPartitionIndexes().containsAll(health.unavailablePartitionIndexes());
  }

  /** Repairs the keys, unless a discard or another batch that has priority does so meanwhile. */
  void completeRepair() {
    claimPriority();
    ClusterState state = metadata.getLastKnownState();
    priority.awaitEarlierClaims(listTableWrites(state), state.catalog());
    if (isRepairDue(metadata)) {
      List<String> _ = repairKeys(PartitionDiscarder::sortByRecency);
    }
  }

  /**
   * Returns the notices.
   *
   * @param indexSelector maps the losses to the {@code revertedIndexes} of {@link KeyRepair}, which
   *     include each partition with a pending repair
   */
  List<String> repairKeys(Function<Map<Integer, PartitionLoss>, List<Integer>> indexSelector) {
    String problem = "batches conflicted with it, or a partition was unavailable";
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      claimPriority();
      Stopwatch stopwatch = Stopwatch.createStarted();
      try {
        Optional<List<String>> notices = commitChanges(indexSelector);
        if (notices.isPresent()) {
          notices.get().forEach(LoggerFactory.getLogger(PartitionRepairer.class)::warn);
          return notices.get();
        }
      } catch (ReplicaRefusalException refusal) {
        problem = String.valueOf(refusal.getMessage());
      }
      attemptDuration = MIN_ATTEMPT_DURATION.plus(stopwatch.elapsed());
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the check of primary keys failed %d times: %s".formatted(MAX_ATTEMPT_COUNT, problem),
        "Pause the loads, and run ACCEPT PARTITIONS when the partitions are available.");
  }

  /** Returns the partitions whose keys the last repair could not compare, as they were lost. */
  Set<Integer> getSkippedIndexes() {
    return skippedIndexes;
  }

  @Override
  public void close() {
    priority.releaseClaim();
  }

  /** Returns the notices, or empty if the attempt must be repeated. */
  private Optional<List<String>> commitChanges(
      Function<Map<Integer, PartitionLoss>, List<Integer>> indexSelector) {
    StateRead read = metadata.readState(READ_TIMEOUT);
    metadata.checkLinearizable(read);
    ClusterState state = read.state();
    Map<Integer, PartitionLoss> losses = metadata.getLosses();
    List<Integer> revertedIndexes = indexSelector.apply(losses);
    if (losses.values().stream().anyMatch(PartitionLoss::affectsAllPartitions)) {
      Set<Integer> allIndexes = ContiguousSet.closedOpen(0, state.catalog().partitionCount());
      revertedIndexes =
          ImmutableList.copyOf(
              Iterables.concat(
                  Sets.difference(allIndexes, Set.copyOf(revertedIndexes)), revertedIndexes));
    }
    try (var _ = metadata.leaseVersion(state);
        SpoolFile spool = new SpoolFile(context.spoolDirectory());
        ScratchMemory memory = new ScratchMemory(context.spoolDirectory());
        DeltaBuilder builder = new DeltaBuilder(context, state.catalog(), 0)) {
      skippedIndexes = findLostPartitions();
      List<String> notices =
          new KeyRepair(context, state, revertedIndexes, skippedIndexes, builder, memory)
              .routeChanges();
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas = builder.encodeDeltas(spool);
      if (!deltas.isEmpty()
          && !(awaitAvailability(deltas.keySet()) && commitDeltas(state, deltas, spool))) {
        return Optional.empty();
      }
      metadata.recordKeyRepair(state.getLoadVersion(), skippedIndexes.isEmpty());
      return Optional.of(notices);
    }
  }

  private boolean commitDeltas(
      ClusterState state,
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas,
      SpoolFile spool) {
    long stagingId = metadata.beginBatch();
    try {
      DeltaStager stager = new DeltaStager(context, stagingId, deltas, spool);
      List<PartitionDelta> staged =
          new RemovalMeasurement(context, state, stagingId)
              .subtractRemovedRows(
                  stager.stageDeltas(),
                  Maps.filterValues(deltas, DeltaBuilder.PartitionDeltas::removesRows).keySet());
      BatchCommit commit =
          new BatchCommit(
              stagingId,
              null,
              state.getLoadVersion(),
              listTableWrites(state),
              staged,
              stager.getStagedRevision(),
              Map.of(),
              TransactionChanges.NONE);
      return metadata.commitBatch(commit) instanceof CommitResult.Committed;
    } finally {
      metadata.abortBatch(stagingId);
    }
  }

  /** A row that moved to an unavailable partition could be lost with that partition's discard. */
  private boolean awaitAvailability(Set<Integer> partitionIndexes) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!Collections.disjoint(
        partitionIndexes, metadata.checkHealth().unavailablePartitionIndexes())) {
      if (stopwatch.elapsed().compareTo(AVAILABILITY_TIMEOUT) > 0) {
        return false;
      }
      context.checkCancellation();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return true;
  }

  private Set<Integer> findLostPartitions() {
    return metadata.checkHealth().unavailablePartitionIndexes().stream()
        .filter(index -> PartitionDiscarder.findSurvivorIfLost(metadata, index).isPresent())
        .collect(Collectors.toSet());
  }

  /** The batch may remove any row of a partitioned table. */
  private List<TableWrite> listTableWrites(ClusterState state) {
    return state.catalog().tables().stream()
        .filter(table -> !table.isReplicated())
        .map(table -> new TableWrite(table.id(), metadata.getWrittenKeys(table.id()), true))
        .toList();
  }
}
