package dev.cohash.dispatch.coordinator;

import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.attempt.Attempt;
import dev.cohash.dispatch.attempt.AttemptGroup;
import dev.cohash.dispatch.attempt.GroupMeter;
import dev.cohash.dispatch.attempt.UnavailablePartitions;
import dev.cohash.dispatch.coordinator.Topology.Cell;
import dev.cohash.dispatch.protocol.CellLayout;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ScanSize;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Requests the planned sample from one aggregator per cell, replaces aggregators that fall silent,
 * and extends the sample past unavailable partitions. See journal/query-tree.md.
 */
final class TreeDispatch implements Dispatch {

  /** A backup sample asks this many times the missing partitions, so that some may be slow. */
  private static final int BACKUP_REDUNDANCY = 4;

  /** A node stops a task that is not polled for three times as long. */
  private static final long MAX_REFRESH_NANOS = Duration.ofMillis(500).toNanos();

  private final QueryContext query;
  private final PlannedSample sample;
  private final PrunedRequest pruning;
  private final IntFunction<int[]> replicaIndexes;
  private final FailureDetector detector;
  private final AttemptGroup group;
  private final UnavailablePartitions unavailable = new UnavailablePartitions();
  private final DisputedPartitions disputed;
  private final Supplier<AttemptGroup> backupGroupFactory;
  private final Set<Integer> downNodeIds = new HashSet<>();
  private final Set<Address> probedCells = new HashSet<>();

  private final RoundBudget budget;
  private final Duration refreshTimeout;
  private final boolean requiresExact;
  private final int minIncludedCount;
  private final int maxSampleSize;
  private final int fragmentBytes;

  /** Whether this is a first wave that a larger sample can follow. */
  private final boolean needsOnlyMinimum;

  private PartitionSet requested = PartitionSet.EMPTY;
  private PartitionSet inFlight = PartitionSet.EMPTY;

  /** The partitions that were overrunning when the sample replaced them. */
  private PartitionSet interrupted = PartitionSet.EMPTY;

  /**
   * Present during a refresh, in which polling pauses for the final reports that precede a
   * replacement of partitions.
   */
  private OptionalLong refreshDeadlineNanos = OptionalLong.empty();

  private @Nullable BackupSample backup;
  private boolean hasCheckedShortfall;
  private long nextShortfallCheckNanos;
  private boolean hasCheckedResults;

  /** {@code replicaIndexes} gives the members of a partition's cell to ask, in order. */
  TreeDispatch(
      QueryContext query,
      PlannedSample sample,
      IntFunction<int[]> replicaIndexes,
      PartitionSet pruned,
      Task task,
      long deadlineNanos,
      Demand demand,
      List<PartialResult> earlierResults,
      Runnable listener) {
    this.query = query;
    this.sample = sample;
    this.replicaIndexes = replicaIndexes;
    pruning = new PrunedRequest(pruned, query.getPartitionCount(), demand.requiresExact());
    fragmentBytes = task.fragment().length;
    budget = new RoundBudget(query.getTimeNanos(), deadlineNanos);
    refreshTimeout =
        Duration.ofNanos(Math.min(MAX_REFRESH_NANOS, demand.budget().getFinalReportTimeoutNanos()));
    nextShortfallCheckNanos = budget.getProbeNanos();
    requiresExact = demand.requiresExact();
    detector = query.requester().getDetector();
    minIncludedCount =
        query.countPartitions(demand.requiresExact() ? 1 : ScanSize.MIN_INCLUDED_FRACTION);
    maxSampleSize = query.countPartitions(demand.maxFraction());
    needsOnlyMinimum =
        task.policy().goal().equals(Goal.FIRST_WAVE) && sample.getSize() < maxSampleSize;
    IntToLongFunction contentIds =
        partitionIndex -> query.state().manifest().getEntry(partitionIndex).contentId();
    backupGroupFactory =
        () -> new AttemptGroup(query.requester(), task, deadlineNanos, contentIds, listener::run);
    group =
        new AttemptGroup(
            query.requester(),
            task,
            deadlineNanos,
            contentIds,
            () -> {
              startAttempts();
              listener.run();
            });
    group.addResults(earlierResults);
    disputed = new DisputedPartitions(query, group);
  }

  /** Returns the results that the outcome may have. */
  List<PartialResult> getResults() {
    List<PartialResult> results = new ArrayList<>(group.getResults());
    if (backup != null) {
      results.addAll(backup.getResults());
    }
    return results;
  }

  @Override
  public void startDispatch() {
    startAttempts();
  }

  @Override
  public boolean isFinished() {
    PartitionSet awaited = getAwaited();
    if (awaited.isEmpty() || pruning.isComplete(group.getResults())) {
      return true;
    }
    if (requiresExact
        || getIncludedCount() < minIncludedCount
        || refreshDeadlineNanos.isPresent()) {
      return false;
    }
    long nowNanos = query.getTimeNanos();
    if (needsOnlyMinimum && nowNanos - budget.getStallDeadlineNanos() > 0) {
      return true;
    }
    long heldBytes =
        group.getResults().stream()
            .flatMap(result -> result.held().stream())
            .mapToLong(held -> held.byteCount())
            .sum();
    boolean awaitsOnlyFewStalled =
        nowNanos - budget.getEarlyEndNanos(heldBytes > 0) > 0
            && (heldBytes > 0 || 100 * awaited.getCount() < getIncludedCount())
            && getStalled().minus(group.getRunning()).containsAll(awaited);
    return awaitsOnlyFewStalled
        || (nowNanos - budget.getEndNanos(group.getResultBytes() + heldBytes) > 0
            && !awaitsDueResults());
  }

  /** Returns whether every awaited partition is blocked, or on a silent node. */
  boolean isStalled() {
    return getStalled().containsAll(getAwaited());
  }

  private PartitionSet getAwaited() {
    return group.getPending().minus(unavailable.getPartitions());
  }

  /** An aggregator goes on reporting a partition as stalled after it has given up on it. */
  private PartitionSet getStalled() {
    return PartitionSet.collectUnion(
        group.getActiveAttempts(),
        attempt ->
            attempt.isDirect()
                ? attempt.getProgress().stalled()
                : attempt.getProgress().stalled().minus(disputed.getPartitions()));
  }

  @Override
  public @Nullable RemoteError getError() {
    return group.getError() == null && group.getDeferralError() != null && getAwaited().isEmpty()
        ? group.getDeferralError()
        : group.getError();
  }

  @Override
  public List<GroupMeter> listMeters() {
    return listGroups().stream().map(AttemptGroup::getMeter).toList();
  }

  @Override
  public Outcome closeDispatch() {
    PartitionSet skipped = PartitionSet.createRange(query.getPartitionCount()).minus(requested);
    PartitionSet cutOff = group.getOverrunning().plus(interrupted);
    PartitionSet down =
        group
            .getPending()
            .intersectWith(unavailable.getPartitions())
            .plus(skipped.intersectWith(sample.getReplaced()))
            .minus(cutOff);
    List<PartialResult> results = new ArrayList<>(group.getResults());
    Usage usage = group.getUsage();
    group.closeGroup();
    if (backup != null) {
      if (results.addAll(backup.selectResults(group.getIncluded()))) {
        cutOff = cutOff.plus(backup.getOverrunning().minus(down));
      }
      usage = usage.plus(backup.getUsage());
      backup.closeSample();
    }
    PartitionSet included = PartitionSet.collectUnion(results, PartialResult::partitions);
    Map<MissingReason, PartitionSet> missing =
        Map.of(
            MissingReason.SAMPLED,
            skipped.minus(down).minus(cutOff).minus(included),
            MissingReason.DOWN,
            down.minus(included),
            MissingReason.CUT_OFF,
            cutOff.minus(included),
            MissingReason.LATE,
            group.getPending().minus(down).minus(cutOff).minus(included));
    boolean hasHeldResults = results.stream().anyMatch(result -> !result.held().isEmpty());
    return new Outcome(
        results,
        included,
        missing,
        usage,
        hasHeldResults ? new MergeLayout(query.topology(), results) : null,
        pruning.getCountedPartitions(results));
  }

  /**
   * Returns whether an answer would follow, in which a partition that has started since its last
   * report would count as missing at random.
   */
  boolean needsFinalReports() {
    return !requiresExact
        && !hasTooFewPartitions()
        && !getAwaited().isEmpty()
        && !pruning.isComplete(group.getResults())
        && (awaitsFinalReports()
            || listGroups().stream().anyMatch(AttemptGroup::needsFinalReports));
  }

  /** See {@link AttemptGroup#requestFinalReports}. */
  void requestFinalReports(Duration timeout) {
    refreshDeadlineNanos = OptionalLong.empty();
    listGroups().forEach(ending -> ending.requestFinalReports(timeout));
  }

  boolean awaitsFinalReports() {
    return listGroups().stream().anyMatch(AttemptGroup::awaitsFinalReports);
  }

  private List<AttemptGroup> listGroups() {
    return backup == null ? List.of(group) : List.of(group, backup.getGroup());
  }

  PartitionSet getIncluded() {
    return group.getIncluded();
  }

  private int getIncludedCount() {
    return group.getIncluded().getCount();
  }

  /** Returns whether ending now would fail the query. */
  boolean hasTooFewPartitions() {
    return getIncludedCount() < minIncludedCount
        && (backup == null || !backup.coversShortfall(group.getIncluded()));
  }

  /** Returns whether responsive nodes still execute or merge a quarter of the sample. */
  boolean isInFlight() {
    return 4 * inFlight.getCount() > sample.getSize();
  }

  /** Returns whether responsive nodes have finished buckets whose results have yet to arrive. */
  boolean awaitsDueResults() {
    return inFlight.intersects(group.getContributing().minus(group.getIncluded()));
  }

  private int countContributing() {
    return group.getContributing().getCount();
  }

  private void startAttempts() {
    if (group.isEnding() && !isRefreshFinished()) {
      return;
    }
    recordUnavailable();
    boolean checksShortfall = !requiresExact && isShortfallCheckDue();
    PartitionSet stalled = findReplaceableStalled();
    if (!group.isEnding() && needsRefresh(stalled, checksShortfall)) {
      startRefresh();
      return;
    }
    updateSample(stalled, checksShortfall);
    refreshDeadlineNanos = OptionalLong.empty();
    group.resumePolling();
    List<Attempt> responsiveAttempts = new ArrayList<>(group.getActiveAttempts());
    responsiveAttempts.removeIf(
        attempt -> group.getPeerStatus(attempt.getPeer()) != PeerStatus.RESPONSIVE);
    PartitionSet unassigned =
        getAwaited()
            .minus(disputed.getPartitions())
            .minus(PartitionSet.collectUnion(responsiveAttempts, Attempt::getPartitions));
    PartitionSet unreachable = PartitionSet.EMPTY;
    for (Cell cell : query.topology().getCells()) {
      PartitionSet partitions = unassigned.intersectWith(cell.partitions());
      if (!partitions.isEmpty() && !assignPartitions(cell, partitions)) {
        unreachable = unreachable.plus(partitions);
      }
    }
    unavailable.recordUnreachable(unreachable, query.getTimeNanos());
    inFlight = PartitionSet.collectUnion(group.getActiveAttempts(), this::findInFlight);
    if (requestSample()) {
      startAttempts();
    }
  }

  private PartitionSet findInFlight(Attempt attempt) {
    return group.getPeerStatus(attempt.getPeer()) == PeerStatus.SUSPECTED
        ? PartitionSet.EMPTY
        : attempt.getPartitions().minus(attempt.getProgress().stalled());
  }

  /** Returns whether the sample is about to drop a partition that may have started unreported. */
  private boolean needsRefresh(PartitionSet stalled, boolean checksShortfall) {
    PartitionSet replaced =
        checksShortfall && replacesLatePartitions() ? stalled.plus(getLate()) : stalled;
    return !replaced.isEmpty()
        && !group.getOverrunning().containsAll(replaced)
        && sample.hasRemainder(this::isReachable)
        && group.needsFinalReports();
  }

  private void startRefresh() {
    group.requestFinalReports(refreshTimeout);
    refreshDeadlineNanos = OptionalLong.of(query.getTimeNanos() + refreshTimeout.toNanos());
  }

  private boolean isRefreshFinished() {
    return refreshDeadlineNanos.isPresent()
        && (!group.awaitsFinalReports()
            || query.getTimeNanos() - refreshDeadlineNanos.getAsLong() >= 0);
  }

  private PartitionSet findReplaceableStalled() {
    return isOverdue()
        ? getStalled().intersectWith(sample.getPartitions()).minus(group.getIncluded())
        : PartitionSet.EMPTY;
  }

  private boolean isOverdue() {
    return query.getTimeNanos() - budget.getStallDeadlineNanos() > 0;
  }

  private void recordUnavailable() {
    for (Attempt attempt : group.getAllAttempts()) {
      downNodeIds.addAll(attempt.getProgress().downNodeIds());
    }
    PartitionSet reported =
        PartitionSet.collectUnion(
            group.getAllAttempts(), attempt -> attempt.getProgress().unavailable());
    unavailable.addPartitions(
        disputed.confirmUnavailable(
            reported.plus(disputed.getPartitions()).intersectWith(getAwaited()), downNodeIds));
  }

  private void updateSample(PartitionSet stalled, boolean checksShortfall) {
    if (checksShortfall) {
      nextShortfallCheckNanos = query.getTimeNanos() + budget.getTimeoutNanos() / 4;
      hasCheckedShortfall = true;
      replaceAggregators();
      coverShortfall();
    }
    if (hasCheckedShortfall
        && !hasCheckedResults
        && query.getTimeNanos() - budget.endNanos() >= 0
        && !isDelayedByLoad()) {
      hasCheckedResults = true;
      requestBackup();
    }
    sample.replacePartitions(stalled, this::isReachable);
    requestSample();
  }

  /** Spare cells are idle even in a burst, so they are asked early and repeatedly. */
  private boolean isShortfallCheckDue() {
    long nowNanos = query.getTimeNanos();
    return hasSpareCells()
        ? nowNanos - nextShortfallCheckNanos > 0
        : !hasCheckedShortfall && nowNanos - budget.getHalfTimeNanos() > 0 && !isDelayedByLoad();
  }

  /** Returns whether the sample continues with blocks of cells that have had no part in it. */
  private boolean hasSpareCells() {
    return needsOnlyMinimum
        && query.topology().getCells().size() > 2 * WaveSample.DEFAULT_BLOCK_COUNT;
  }

  private boolean isDelayedByLoad() {
    return query.scheduler().isDelayedByLoad(query.getTimeNanos() - budget.startNanos());
  }

  /**
   * Keeps an aggregator that was only the last resort from causing a refusal. It may respond to
   * every poll, and still be too busy recovering to merge any result.
   */
  private void replaceAggregators() {
    if (!hasTooFewPartitions()) {
      return;
    }
    for (Cell cell : query.topology().getCells()) {
      List<Address> aggregators = findAggregators(cell);
      PartitionSet assigned =
          PartitionSet.collectUnion(
              group.getActiveAttempts(),
              attempt ->
                  aggregators.contains(attempt.getPeer())
                          || !query.health().hasRecentlyRecovered(attempt.getPeer())
                      ? attempt.getPartitions()
                      : PartitionSet.EMPTY);
      PartitionSet partitions =
          getAwaited()
              .intersectWith(cell.partitions())
              .minus(assigned.plus(disputed.getPartitions()));
      if (!partitions.isEmpty()) {
        assignPartitions(cell, partitions);
      }
    }
  }

  /**
   * Keeps the slow nodes of a small sample from causing a refusal, by adding partitions of other
   * nodes. A sample at its requested size replaces its late partitions instead; a running one only
   * if its node is recovering, or the included ones show that the remaining time suffices.
   * Otherwise it continues beside a backup sample.
   */
  private void coverShortfall() {
    int shortfallCount = countShortfall();
    if (shortfallCount <= 0) {
      return;
    }
    if (!hasSpareCells()) {
      sample.reorderRemainder(
          query.state().placement(),
          Math.ceilDiv(shortfallCount, 2),
          query.requester().getRandom());
    }
    sample.deferPartitions(this::isOnRecoveringNode);
    Set<Integer> lateNodeIds = new HashSet<>();
    for (int partitionIndex : group.getPending().toIndexes()) {
      lateNodeIds.add(getFirstReplicaId(partitionIndex));
    }
    IntPredicate isEligible =
        index -> isReachable(index) && !lateNodeIds.contains(getFirstReplicaId(index));
    int spareCount = maxSampleSize - sample.getSize();
    if (spareCount >= shortfallCount) {
      sample.addPartitions(Math.min(spareCount, 2 * shortfallCount), isEligible);
    } else if (replacesLatePartitions()) {
      PartitionSet late = getLate();
      sample.replacePartitions(
          late.filterIndexes(this::isOnRecoveringNode),
          isEligible.and(index -> !isOnRecoveringNode(index)));
      sample.replacePartitions(
          getIncludedCount() > 0 ? late : late.minus(group.getRunning()), isEligible);
      if (late.intersects(sample.getPartitions())) {
        requestBackup();
      }
    }
  }

  private int countShortfall() {
    return minIncludedCount - (hasSpareCells() ? getIncludedCount() : countContributing());
  }

  private boolean replacesLatePartitions() {
    return countShortfall() > Math.max(0, maxSampleSize - sample.getSize())
        && !query.scheduler().isSaturated();
  }

  private PartitionSet getLate() {
    return group.getPending().minus(group.getContributing());
  }

  /** Asks more nodes if an earlier request has not sufficed either. */
  private void requestBackup() {
    if (!hasTooFewPartitions() || query.scheduler().isSaturated()) {
      return;
    }
    int redundancy = backup == null ? BACKUP_REDUNDANCY : BACKUP_REDUNDANCY * BACKUP_REDUNDANCY;
    if (backup == null) {
      backup =
          new BackupSample(
              query, backupGroupFactory.get(), fragmentBytes, minIncludedCount, maxSampleSize);
    }
    backup.requestPartitions(group.getIncluded(), unavailable.getPartitions(), redundancy);
  }

  private boolean isOnRecoveringNode(int partitionIndex) {
    return query.health().wasRecentlyDown(query.state().getNode(getFirstReplicaId(partitionIndex)));
  }

  private int getFirstReplicaId(int partitionIndex) {
    return query.state().placement().getReplicaNodeIds(partitionIndex).getFirst();
  }

  /** Replaces unavailable partitions in the sample; returns whether it has new ones to request. */
  private boolean requestSample() {
    sample.replacePartitions(
        unavailable.getPartitions().minus(group.getIncluded()), this::isReachable);
    PartitionSet selected =
        pruning.selectPartitions(
            sample.getPartitions(),
            group.getResults(),
            unavailable.getPartitions().plus(group.getIncluded()),
            isOverdue());
    if (requested.equals(selected)) {
      return false;
    }
    interrupted = interrupted.plus(group.getOverrunning().minus(selected));
    requested = selected;
    group.setRequired(requested);
    return true;
  }

  /** Ignores the heartbeat summaries, which lag a restart. */
  private boolean isReachable(int partitionIndex) {
    return query.state().placement().getReplicaNodeIds(partitionIndex).stream()
        .anyMatch(
            nodeId ->
                !downNodeIds.contains(nodeId)
                    && group.getPeerStatus(query.state().getNode(nodeId).getAddress())
                        != PeerStatus.SUSPECTED);
  }

  /** Asks an aggregator if one is responsive; returns false if all of {@code cell} is down. */
  private boolean assignPartitions(Cell cell, PartitionSet partitions) {
    List<Attempt> silentAttempts =
        group.getActiveAttempts().stream()
            .filter(attempt -> attempt.getPartitions().intersects(partitions))
            .toList();
    // In a burst, the pings of all queries would saturate the event loop.
    if (!silentAttempts.isEmpty()
        && !query.scheduler().isSaturated()
        && probedCells.add(cell.addresses().getFirst())) {
      // Most of the cell may have stopped, so find a live member in one round trip.
      cell.addresses().forEach(detector::probePeer);
    }
    // The nodes keep their results, so a second aggregator is cheap, but a third needs evidence.
    long lateCount =
        silentAttempts.stream()
            .filter(attempt -> group.getPeerStatus(attempt.getPeer()) == PeerStatus.LATE)
            .count();
    List<Address> aggregators =
        findOwnAggregator(partitions).map(List::of).orElseGet(() -> findAggregators(cell));
    if (aggregators.isEmpty()) {
      cell.addresses().forEach(detector::probePeer);
      return !cell.addresses().stream()
          .allMatch(member -> detector.isDown(member, group.getDownTimeout()));
    }
    if (lateCount < 2) {
      Address aggregator =
          aggregators.get(query.requester().getRandom().nextInt(aggregators.size()));
      group.startAttempt(aggregator, partitions, polled -> createLayout(cell, polled));
    }
    return true;
  }

  /** A request of only one node's partitions first goes to that node, which saves a hop. */
  private Optional<Address> findOwnAggregator(PartitionSet partitions) {
    if (!group.getAllAttempts().isEmpty() || !partitions.equals(requested)) {
      return Optional.empty();
    }
    int[] indexes = partitions.toIndexes();
    int nodeId = getFirstReplicaId(indexes[0]);
    return Optional.of(query.state().getNode(nodeId))
        .filter(_ -> Arrays.stream(indexes).allMatch(index -> getFirstReplicaId(index) == nodeId))
        .filter(node -> !query.health().wasRecentlyDown(node))
        .map(NodeInfo::getAddress)
        .filter(node -> !detector.isSilent(node) && !query.lostHolders().contains(node));
  }

  private List<Address> findAggregators(Cell cell) {
    return query.health().findAggregators(cell, group.getDownTimeout(), query.lostHolders());
  }

  private CellLayout createLayout(Cell cell, PartitionSet partitions) {
    return new CellLayout(
        cell.members(),
        Arrays.stream(partitions.toIndexes()).mapToObj(replicaIndexes).toArray(int[][]::new),
        IntStream.range(0, cell.members().size())
            .filter(
                index -> group.getPeerStatus(cell.addresses().get(index)) != PeerStatus.RESPONSIVE)
            .toArray(),
        query.lostHolders().stream()
            .map(cell.addresses()::indexOf)
            .filter(index -> index >= 0)
            .toList());
  }
}
