package dev.cohash.node.replication;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.replication.BacklogAssignment;
import dev.cohash.rpc.replication.CopyAssignment;
import dev.cohash.rpc.replication.FindDeltas;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReplicaAssignment;
import dev.cohash.rpc.replication.VerificationStatus;
import dev.cohash.storage.compaction.CompactionSchedule.ReplicaRank;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the disk toward the latest assignment, in passes. A pass applies what is staged locally,
 * deletes what is released, and then starts fetching what is still missing; each completed fetch
 * causes another pass. Every decision derives from the assignment and the disk, so a crash at any
 * point needs no recovery. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next pass repeats whatever failed.
final class Reconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reconciler.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** After a failed apply, passes leave the partition to a copy from a peer for this long. */
  private static final Duration FAILED_APPLY_DELAY = Duration.ofSeconds(10);

  /** A replica that no peer can supply replays its backlog for this long, and then asks again. */
  private static final Duration REPLAY_DURATION = Duration.ofSeconds(10);

  private final ReplicationContext context;
  private final long processId;
  private final EventLoop eventLoop;
  private final PartitionCopier copier;
  private final BackupSource backupSource;
  private final Runnable refreshRequester;
  private final LongConsumer versionListener;
  private final CoalescedTask<Void> pass;
  private final ReplicaRetirement retirement;
  private final BacklogIndex backlogIndex;
  private final BacklogTracker backlogTracker;
  private final CatchUpPolicy policy;
  private final Set<Integer> failedIndexes = new HashSet<>();

  /** The replicas that replay their backlogs because no peer supplies a copy. */
  private final Set<Integer> replayIndexes = new HashSet<>();

  private NodeAssignment assignment;

  /** Set by the disk thread, so that it does not wait for the rest of a slow pass. */
  private volatile MetadataVersion storedVersion;

  /** The store shows a change before it is on stable storage; reports must not. */
  private Map<Integer, Long> durableContentIds = Map.of();

  private BacklogTracker.Status backlogStatus = new BacklogTracker.Status(Map.of());
  private long assignedLossCount;

  /** The content ids for which {@link #assignment} was requested. */
  private Map<Integer, Long> requestedContentIds = Map.of();

  private Map<Integer, Long> unobtainableVersions = Map.of();
  private CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);
  private boolean isRetryScheduled;

  /**
   * {@code refreshRequester} fetches the assignment again, which causes a pass. {@code
   * versionListener} receives each load version that all replicas can serve, before it is durable.
   */
  Reconciler(
      ReplicationContext context,
      long processId,
      BackupSource backupSource,
      BacklogIndex backlogIndex,
      Runnable refreshRequester,
      LongConsumer versionListener) {
    this.versionListener = versionListener;
    this.context = context;
    this.processId = processId;
    this.backupSource = backupSource;
    this.backlogIndex = backlogIndex;
    backlogTracker = new BacklogTracker(context.nodeId(), context.storage(), backlogIndex);
    this.refreshRequester = refreshRequester;
    eventLoop = context.getEventLoop();
    policy = new CatchUpPolicy(context.storage(), eventLoop);
    storedVersion = context.storage().readVersion();
    assignment = NodeAssignment.createEmpty(storedVersion);
    pass = new CoalescedTask<>(() -> runPass().exceptionally(Reconciler::logFailure));
    retirement = new ReplicaRetirement(context, new VersionLeases(context), refreshRequester);
    copier =
        new PartitionCopier(
            context, backupSource, this::getAssignment, () -> backlogStatus, pass::requestRun);
  }

  NodeAssignment getAssignment() {
    return assignment;
  }

  /**
   * Adopts {@code next} unless it is older than the current assignment.
   *
   * @param deltaLossCount that of the storage, before {@code next} was requested
   * @param contentIds those of the request
   */
  void offerAssignment(NodeAssignment next, long deltaLossCount, Map<Integer, Long> contentIds) {
    if (next.version().includesVersion(assignment.version())) {
      assignedLossCount = deltaLossCount;
      requestedContentIds = contentIds;
      assignment = next;
      context.storage().setDistributionKeys(next.distributionKeys());
      context.storage().setReplicaRanks(rankReplicas(next));
    }
  }

  /** Omits the replicated tables, whose peers differ from node to node. */
  private Map<Integer, ReplicaRank> rankReplicas(NodeAssignment next) {
    return next.replicas().stream()
        .filter(replica -> replica.partitionIndex() != PartitionEntry.REPLICATED_PARTITION_INDEX)
        .collect(
            Collectors.toMap(
                ReplicaAssignment::partitionIndex,
                replica ->
                    new ReplicaRank(
                        (int)
                            replica.peerNodeIds().stream()
                                .filter(id -> id < context.nodeId())
                                .count(),
                        replica.peerNodeIds().size() + 1)));
  }

  /** Completes when a pass that started after this call has applied what it could. */
  CompletableFuture<Void> requestPass() {
    return pass.requestRun();
  }

  /** Completes when the fetch in progress, if any, has ended and its deltas are applied. */
  CompletableFuture<Void> awaitFetchedDeltas() {
    return fetch.isDone()
        ? CompletableFuture.completedFuture(null)
        : fetch.thenCompose(_ -> pass.requestRun());
  }

  NodeReport createReport(VerificationStatus verification) {
    return createReport(getHeldVersion(), verification);
  }

  private NodeReport createReport(long heldVersion, VerificationStatus verification) {
    List<ReplicaProgress> replicas = compareReplicas();
    return new NodeReport(
        processId,
        assignment.version(),
        storedVersion,
        replicas.stream().mapToInt(ReplicaProgress::getPartitionIndex).toArray(),
        replicas.stream().mapToLong(ReplicaProgress::loadVersion).toArray(),
        retirement.findUnassignedReplicas(assignment),
        hasLostDeltas()
            ? Map.of()
            : backlogStatus.selectStoredVersions(assignment.copies().backlogs()),
        context.storage().getDisputedIndexes(),
        context.disk().hasRecentWriteFailure(),
        copier.getCopyVersions(),
        heldVersion,
        verification);
  }

  /** Returns content ids behind which no failed sync can take the stored replicas. */
  Map<Integer, Long> getDurableContentIds() {
    Map<Integer, Long> contentIds = new TreeMap<>(context.storage().getContentIds());
    contentIds.replaceAll(durableContentIds::getOrDefault);
    return contentIds;
  }

  /** Returns a load version up to which this node has each delta that names it as a holder. */
  long getHeldVersion() {
    if (hasLostDeltas()) {
      return 0;
    }
    return findMissingHeldDeltas(assignment).values().stream()
        .mapToLong(delta -> delta.loadVersion() - 1)
        .min()
        .orElse(assignment.copies().heldVersion());
  }

  /** Returns whether the assignment may omit held deltas that have been lost since. */
  boolean hasLostDeltas() {
    return context.storage().getDeltaLossCount() != assignedLossCount;
  }

  /** Returns whether the backup that is being restored may still supply a partition. */
  boolean isRestorePending(int partitionIndex) {
    return assignment.restoreSource() != null && !copier.hasRestoreFailed(partitionIndex);
  }

  FindDeltas.Found findDeltas(FindDeltas request) {
    NodeReport report = createReport(0, VerificationStatus.UNVERIFIED);
    return new FindDeltas.Found(
        request.deltas().stream()
            .filter(
                delta ->
                    hasDelta(
                        report, delta.partitionIndex(), delta.stagingId(), delta.loadVersion()))
            .toList());
  }

  private ListMultimap<Integer, PendingDelta> findMissingHeldDeltas(NodeAssignment heldAssignment) {
    NodeReport report = createReport(0, VerificationStatus.UNVERIFIED);
    ListMultimap<Integer, PendingDelta> missing =
        MultimapBuilder.treeKeys().arrayListValues().build();
    heldAssignment
        .copies()
        .heldDeltas()
        .forEach(
            (index, deltas) ->
                deltas.stream()
                    .filter(
                        delta -> !hasDelta(report, index, delta.stagingId(), delta.loadVersion()))
                    .forEach(delta -> missing.put(index, delta)));
    return missing;
  }

  private boolean hasDelta(
      NodeReport report, int partitionIndex, long stagingId, long loadVersion) {
    return report.getLoadVersion(partitionIndex) >= loadVersion
        || context.storage().getDeltaCount(stagingId, partitionIndex) > 0;
  }

  /** A node in no cell gets no further assignment after its removal, so it must store nothing. */
  boolean isSettled(long loadVersion) {
    ReplicaStorage storage = context.storage();
    if (assignment.replicas().isEmpty()) {
      retirement.shortenDelays();
      return storage.getContentIds().isEmpty() && storage.listStagingIds().isEmpty();
    }
    return compareReplicas().stream().allMatch(replica -> replica.loadVersion() >= loadVersion)
        && assignment.replicas().stream()
            .map(ReplicaAssignment::partitionIndex)
            .collect(Collectors.toSet())
            .containsAll(storage.getContentIds().keySet())
        && storage.listStagingIds().stream().noneMatch(assignment::isBatchReleased)
        && storage.getTableIds().stream().noneMatch(assignment::isTableDropped);
  }

  private List<ReplicaProgress> compareReplicas() {
    Set<Integer> intactIndexes = context.storage().getContentIds().keySet();
    return ReplicaProgress.compareReplicas(
        assignment, Maps.filterKeys(durableContentIds, intactIndexes::contains));
  }

  private CompletableFuture<Void> runPass() {
    if (assignment.revision() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    NodeAssignment passAssignment = assignment;
    Map<Integer, Long> passContentIds = requestedContentIds;
    MetadataVersion version = passAssignment.version();
    boolean isVersionStored = version.equals(storedVersion);
    boolean hasIdentity = storedVersion.clusterId() != 0;
    Set<Integer> copyingIndexes = copier.getActiveIndexes();
    Set<Integer> skippedIndexes = Set.copyOf(Sets.union(copyingIndexes, failedIndexes));
    Set<Integer> retiredIndexes = retirement.findRetiredPartitions(passAssignment);
    boolean isComplete =
        passAssignment.replicas().stream().allMatch(replica -> replica.latestDeltas().isEmpty());
    AssignmentApplier applier =
        new AssignmentApplier(context.storage(), backlogIndex, passAssignment);
    Map<Integer, BacklogAssignment> backlogs = passAssignment.copies().backlogs();
    Set<Integer> passReplayIndexes =
        Set.copyOf(Sets.union(replayIndexes, policy.getBacklogIndexes()));
    BacklogTracker.Status status = new BacklogTracker.Status(backlogs);
    return context
        .disk()
        .runWrite(
            () -> {
              try {
                if (!hasIdentity) {
                  applier.quarantineForeignData();
                }
                // After a restart, this keeps a lagging coordinator from undoing the pass.
                if (!isVersionStored) {
                  context.storage().writeVersion(version);
                  storedVersion = version;
                }
                applier.dropUnassignedData(retiredIndexes);
                backlogTracker.compareBacklogs(backlogs, passReplayIndexes, status);
                if (applier.applyStagedDeltas(
                        status.replayDeltas(),
                        skippedIndexes,
                        index -> eventLoop.execute(() -> recordFailedApply(index)))
                    && isComplete) {
                  eventLoop.execute(() -> versionListener.accept(version.loadVersion()));
                }
                context.storage().syncReplicas();
              } finally {
                // Also when the disk is too full for any write.
                backlogTracker.releaseEntries(backlogs);
                applier.dropReleasedBatches(
                    backlogTracker.retainBacklogs(backlogs, passReplayIndexes),
                    backlogTracker.findUnlistedPartitions(backlogs));
              }
            })
        .handle(
            (_, failure) -> {
              if (failure == null) {
                backlogStatus = status;
                Map<Integer, Long> previousContentIds = durableContentIds;
                durableContentIds = new HashMap<>(context.storage().getContentIds());
                durableContentIds.keySet().removeAll(copyingIndexes);
                startCatchUp(passAssignment, passContentIds, copyingIndexes);
                continueReplays(passReplayIndexes, previousContentIds);
              } else {
                LOGGER.warn("Cannot apply {}: {}", version, failure.toString());
              }
              return null;
            });
  }

  /** Only a pass lists the next deltas of a backlog, so one follows whenever a replay advances. */
  private void continueReplays(
      Set<Integer> passReplayIndexes, Map<Integer, Long> previousContentIds) {
    if (!passReplayIndexes.containsAll(policy.getBacklogIndexes())
        || passReplayIndexes.stream()
            .anyMatch(
                index ->
                    !Objects.equals(previousContentIds.get(index), durableContentIds.get(index)))) {
      pass.requestRun();
    }
  }

  private void recordFailedApply(int partitionIndex) {
    if (failedIndexes.add(partitionIndex)) {
      eventLoop.scheduleTask(FAILED_APPLY_DELAY, () -> failedIndexes.remove(partitionIndex));
    }
  }

  private static Void logFailure(Throwable failure) {
    LOGGER.error("The reconciliation pass failed", failure);
    return null;
  }

  /** Runs between passes, so a copy never starts while a pass writes to its partition. */
  private void startCatchUp(
      NodeAssignment passAssignment,
      Map<Integer, Long> passContentIds,
      Set<Integer> skippedIndexes) {
    List<ReplicaProgress> laggingReplicas =
        ReplicaProgress.compareReplicas(passAssignment, context.storage().getContentIds()).stream()
            .filter(replica -> replica.loadVersion() < passAssignment.version().loadVersion())
            .filter(replica -> !skippedIndexes.contains(replica.getPartitionIndex()))
            .toList();
    Set<Integer> laggingIndexes =
        laggingReplicas.stream()
            .map(ReplicaProgress::getPartitionIndex)
            .collect(Collectors.toSet());
    copier.retainCopiedIndexes(Sets.union(laggingIndexes, skippedIndexes));
    backupSource.retainFailures(Sets.union(laggingIndexes, skippedIndexes));
    CopyAssignment copies = passAssignment.copies();
    policy.retainReplicas(laggingIndexes);
    for (ReplicaProgress progress : laggingReplicas) {
      int index = progress.getPartitionIndex();
      policy.reviewBacklog(
          index, progress.needsCopy() && copies.backlogs().containsKey(index), backlogStatus);
    }
    ListMultimap<Integer, PendingDelta> heldDeltas = findMissingHeldDeltas(passAssignment);
    heldDeltas.putAll(backlogStatus.missingDeltas());
    heldDeltas.putAll(Multimaps.filterKeys(backlogStatus.replayDeltas(), this::isReplaying));
    if (laggingReplicas.isEmpty()
        && heldDeltas.isEmpty()
        && backlogStatus.entrySourceIds().isEmpty()
        && copies.heldVersion() >= passAssignment.version().loadVersion()) {
      unobtainableVersions = Map.of();
      return;
    }
    scheduleRetry();
    for (ReplicaProgress progress : laggingReplicas) {
      int index = progress.getPartitionIndex();
      if (progress.needsCopy()
          && copies.backlogs().containsKey(index)
          && !copier.hasSource(progress.replica())
          && replayIndexes.add(index)) {
        eventLoop.scheduleTask(REPLAY_DURATION, () -> replayIndexes.remove(index));
      }
    }
    copier.startCopies(
        laggingReplicas.stream()
            .filter(replica -> !awaitsAssignment(replica, passContentIds))
            .filter(
                replica ->
                    (replica.needsCopy() && !isReplaying(replica.getPartitionIndex()))
                        || prefersCopy(replica)
                        || failedIndexes.contains(replica.getPartitionIndex())
                        || lacksUnobtainableDelta(replica))
            .map(ReplicaProgress::replica)
            .toList());
    if (fetch.isDone()) {
      DeltaFetcher fetcher = new DeltaFetcher(context, passAssignment, pass::requestRun, policy);
      for (ReplicaProgress progress : laggingReplicas) {
        if (!prefersCopy(progress) || !copier.hasSource(progress.replica())) {
          fetcher.addDeltas(
              progress.getPartitionIndex(),
              progress.remainingDeltas(),
              progress.replica().peerNodeIds());
        }
      }
      for (int index : heldDeltas.keySet()) {
        fetcher.addDeltas(index, heldDeltas.get(index), copies.getServingNodeIds(index));
      }
      long baseVersion =
          backlogStatus.baseVersions().values().stream().min(Long::compare).orElse(0L);
      fetch =
          fetcher
              .fetchDeltas()
              .thenCombine(
                  fetcher.fetchBacklogEntries(
                      backlogIndex, backlogStatus.entrySourceIds(), baseVersion),
                  (versions, _) -> versions)
              .handle(
                  (versions, failure) ->
                      unobtainableVersions = failure == null ? versions : Map.of());
    }
  }

  /** A truncated list of deltas may omit a content that the request did not name. */
  private boolean awaitsAssignment(ReplicaProgress progress, Map<Integer, Long> passContentIds) {
    int index = progress.getPartitionIndex();
    return progress.needsCopy()
        && !progress.replica().latestDeltas().isEmpty()
        && !Objects.equals(passContentIds.get(index), context.storage().getContentIds().get(index));
  }

  /** A fetch also misses a delta that was applied and released while it ran. */
  private boolean lacksUnobtainableDelta(ReplicaProgress progress) {
    Long version = unobtainableVersions.get(progress.getPartitionIndex());
    return version != null && progress.loadVersion() < version;
  }

  private boolean isReplaying(int partitionIndex) {
    return policy.getBacklogIndexes().contains(partitionIndex)
        || (replayIndexes.contains(partitionIndex)
            && backlogStatus.replayDeltas().containsKey(partitionIndex));
  }

  /** A copy is not repeated, since a long one may itself outlast many batches. */
  private boolean prefersCopy(ReplicaProgress progress) {
    int index = progress.getPartitionIndex();
    return !copier.wasCopied(index)
        && !policy.isReplayCheaper(
            index,
            progress.remainingDeltas().stream()
                .filter(delta -> context.storage().getDeltaCount(delta.stagingId(), index) == 0)
                .count());
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      eventLoop.scheduleTask(
          RETRY_DELAY,
          () -> {
            isRetryScheduled = false;
            refreshRequester.run();
          });
    }
  }
}
