package dev.cohash.dispatch.attempt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.dispatch.protocol.CellLayout;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects partitions from their replicas: chooses a replica for each, fails over from those that
 * are suspected or unavailable, and hedges late ones within the {@link HedgeBudget}. Each decision
 * is a function of the current state, not of the event that led to it. See journal/hedging.md.
 */
public final class CellAggregation implements ResultSource {
  private static final long MIN_STRAGGLER_DELAY_NANOS = Duration.ofMillis(150).toNanos();

  private static final int COLD_RANK = 1;
  private static final int LATE_RANK = 2;

  /** Of two replicas with backlogs, the one whose tasks approach their deadlines is avoided. */
  private static final long BACKLOG_NANOS_PER_RANK = Duration.ofSeconds(1).toNanos();

  /** Spreads the partitions of a member evenly over the load percentages. */
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private final Requester requester;
  private final FailureDetector detector;
  private final EventLoop eventLoop;
  private final CellLayout layout;
  private final List<Address> members;
  private final int[] partitionIndexes;
  private final AttemptGroup group;
  private final Runnable listener;
  private final UnavailablePartitions unavailable = new UnavailablePartitions();
  private final long startNanos;
  private final boolean isReplicatedOnly;
  private final boolean isWrite;
  private final long replicatedHedgeDelayNanos;

  /** The time until three quarters of the attempts had finished; 0 before that. */
  private long typicalDurationNanos;

  private PartitionSet stalled = PartitionSet.EMPTY;

  /** The stalled partitions that were hedged, and whose tokens have not been refunded. */
  private PartitionSet refundable = PartitionSet.EMPTY;

  /** When the hedges of a write last ignored earlier refusals. */
  private long repetitionNanos;

  private int hedgeCount;
  private boolean hasProbedMembers;

  /**
   * Creates an aggregation, which starts with {@link #setRequired}.
   *
   * @param listener runs when the state may have changed
   */
  public CellAggregation(
      Requester requester, PartitionSet partitions, Assignment assignment, Runnable listener) {
    this.requester = requester;
    this.listener = listener;
    detector = requester.getDetector();
    eventLoop = requester.getTransport().getEventLoop();
    layout = requireNonNull(assignment.cell(), "the assignment has no cell");
    members = layout.members().stream().map(NodeInfo::getAddress).toList();
    partitionIndexes = partitions.toIndexes();
    isReplicatedOnly = assignment.task().isReplicatedOnly();
    isWrite = assignment.task().isWrite();
    replicatedHedgeDelayNanos = Math.max(MIN_STRAGGLER_DELAY_NANOS, assignment.timeoutNanos() / 8);
    startNanos = eventLoop.getTimeNanos();
    repetitionNanos = startNanos;
    group =
        new AttemptGroup(
            requester,
            assignment.task(),
            startNanos + assignment.timeoutNanos(),
            partitionIndex -> assignment.contentIds()[findPosition(partitionIndex)],
            this::handleChange);
    requester.getHedgeBudget().depositTokens(partitionIndexes.length, members.size());
    for (int memberIndex : layout.silentMemberIndexes()) {
      detector.probePeer(members.get(memberIndex));
    }
  }

  @Override
  public void setRequired(PartitionSet partitions) {
    boolean isFirstCall = group.getAllAttempts().isEmpty();
    group.setRequired(partitions);
    startAttempts();
    if (isFirstCall && !isWrite) {
      warmColdMembers();
    }
  }

  @Override
  public void limitDeadline(long timeNanos) {
    group.limitDeadline(timeNanos);
  }

  @Override
  public List<PartialResult> getResults() {
    return group.getResults();
  }

  @Override
  public boolean isReportDue() {
    return isFinished();
  }

  @Override
  public void requestFinalReports(Duration timeout) {
    group.requestFinalReports(timeout);
  }

  @Override
  public void resumePolling() {
    group.resumePolling();
  }

  @Override
  public boolean awaitsFinalReports() {
    return group.awaitsFinalReports();
  }

  /** Returns whether every required partition has a result or is unavailable. */
  public boolean isFinished() {
    return unavailable.getPartitions().containsAll(group.getPending());
  }

  @Override
  public Progress getProgress() {
    List<Integer> downNodeIds = new ArrayList<>();
    Duration downTimeout = chooseDownTimeout();
    for (int memberIndex = 0; memberIndex < members.size(); memberIndex++) {
      if (detector.isDown(members.get(memberIndex), downTimeout)) {
        downNodeIds.add(layout.members().get(memberIndex).id());
      }
    }
    return new Progress(
        group.getRunning(),
        group
            .getOverrunning()
            .plus(
                group.findPartitionsOfSilencedPeers().filterIndexes(this::lacksResponsiveReplica)),
        group.getContributing().minus(group.getFinished()),
        group.getFinished(),
        stalled.plus(findSilentPartitions()),
        unavailable.getPartitions().intersectWith(group.getPending()),
        downNodeIds,
        group.getUsage().plus(new Usage(0, hedgeCount)));
  }

  @Override
  public Timings drainTimings(boolean isFinal) {
    return group.getMeter().drainTimings(eventLoop.getTimeNanos(), isFinal);
  }

  public GroupMeter getMeter() {
    return group.getMeter();
  }

  /** Returns the partitions that only suspected nodes were asked for. They are not node load. */
  private PartitionSet findSilentPartitions() {
    PartitionSet responsive =
        PartitionSet.collectUnion(
            group.getActiveAttempts(),
            attempt ->
                group.getPeerStatus(attempt.getPeer()) == PeerStatus.SUSPECTED
                    ? PartitionSet.EMPTY
                    : attempt.getPartitions());
    return group.getPending().minus(responsive);
  }

  @Override
  public @Nullable RemoteError getError() {
    // A report with an error has no result, so a deferral waits until the results are delivered.
    return group.getError() == null
            && group.getDeferralError() != null
            && isFinished()
            && getResults().isEmpty()
        ? group.getDeferralError()
        : group.getError();
  }

  @Override
  public void closeSource() {
    group.closeGroup();
  }

  private void handleChange() {
    startAttempts();
    listener.run();
  }

  private void startAttempts() {
    if (group.isEnding()) {
      return;
    }
    withdrawBlockedPartitions();
    PartitionSet pending = group.getPending().minus(unavailable.getPartitions());
    List<Attempt> liveAttempts = new ArrayList<>();
    List<PartitionSet> progressing = new ArrayList<>();
    List<PartitionSet> onSchedule = new ArrayList<>();
    boolean hasStragglers = !isWrite && checkStragglers();
    boolean isWidespread = isSilenceWidespread();
    for (Attempt attempt : group.getActiveAttempts()) {
      PeerStatus status = group.getPeerStatus(attempt.getPeer());
      boolean hasFailed =
          isWidespread
              ? detector.isDown(attempt.getPeer(), group.getDownTimeout())
              : status == PeerStatus.SUSPECTED;
      if (!hasFailed) {
        liveAttempts.add(attempt);
        PartitionSet partitions = attempt.getPartitions().minus(attempt.getProgress().stalled());
        progressing.add(partitions);
        if (hasStragglers && isQueued(attempt)) {
          requester
              .getBackloggedNodes()
              .recordBacklog(attempt.getPeer(), startNanos, eventLoop.getTimeNanos());
        }
        if (status == PeerStatus.RESPONSIVE) {
          // A partition that runs and progresses is large, and would be no faster elsewhere.
          onSchedule.add(
              hasStragglers
                  ? partitions.intersectWith(attempt.getProgress().running())
                  : partitions);
        }
      }
    }
    PartitionSet unassigned =
        pending.minus(PartitionSet.collectUnion(liveAttempts, Attempt::getPartitions));
    stalled = pending.minus(PartitionSet.collectUnion(progressing, set -> set));
    PartitionSet late =
        pending.minus(stalled).minus(PartitionSet.collectUnion(onSchedule, set -> set));
    if (!late.isEmpty()) {
      // One silent node may be one of many, so test them all at once rather than in sequence.
      probeMembersOnce();
    }
    if (isWrite) {
      hedgeOnIdleMembers(stalled.minus(unassigned));
    } else {
      hedgePartitions(stalled.minus(unassigned), false);
      hedgePartitions(late, true);
    }
    assignPartitions(unassigned);
    hedgeReplicatedRound();
  }

  /** Returns whether its peer reports no work on the partitions, and no reason for that. */
  private static boolean isQueued(Attempt attempt) {
    Progress progress = attempt.getProgress();
    return !attempt
        .getPartitions()
        .intersects(progress.running().plus(progress.finished()).plus(progress.stalled()));
  }

  /** No other attempt shows how long such a round should take, so a second node races the first. */
  private void hedgeReplicatedRound() {
    if (isReplicatedOnly
        && group.getActiveAttempts().size() == 1
        && eventLoop.getTimeNanos() - startNanos > replicatedHedgeDelayNanos) {
      hedgePartitions(group.getPending(), false);
    }
  }

  /**
   * Once one replica executes a hedged partition, a replica that is still blocked need not start
   * it. Such a hedge is free, so one slow replica of few cannot exhaust the budget.
   */
  private void withdrawBlockedPartitions() {
    if (refundable.isEmpty()) {
      return;
    }
    PartitionSet executing = group.getRunning().plus(group.getFinished());
    for (Attempt attempt : group.getAllAttempts()) {
      Progress progress = attempt.getProgress();
      PartitionSet withdrawn =
          progress
              .stalled()
              .minus(progress.running())
              .intersectWith(executing)
              .intersectWith(refundable);
      if (!withdrawn.isEmpty()) {
        group.withdrawPartitions(attempt, withdrawn);
        requester.getHedgeBudget().refundTokens(withdrawn.getCount());
        refundable = refundable.minus(withdrawn);
      }
    }
  }

  /**
   * Returns whether so many nodes are silent that saturation is likelier than failure. A failover
   * would then add load, so it waits until a node is down or the responsive ones have finished.
   * Only budgeted hedges precede that.
   */
  private boolean isSilenceWidespread() {
    long silentCount =
        group.getActiveAttempts().stream()
            .map(Attempt::getPeer)
            .filter(peer -> group.getPeerStatus(peer) != PeerStatus.RESPONSIVE)
            .distinct()
            .count();
    return !isReplicatedOnly
        && silentCount > Math.max(2, members.size() / 10)
        && !haveResponsiveMembersFinished();
  }

  private boolean haveResponsiveMembersFinished() {
    return group.getActiveAttempts().size() < group.getAllAttempts().size()
        && group.getActiveAttempts().stream()
            .allMatch(
                attempt ->
                    group.getPeerStatus(attempt.getPeer()) != PeerStatus.RESPONSIVE
                        || attempt.getProgress().stalled().containsAll(attempt.getPartitions()));
  }

  private void probeMembersOnce() {
    if (!hasProbedMembers) {
      hasProbedMembers = true;
      members.forEach(detector::probePeer);
    }
  }

  /** Returns whether the remaining attempts have taken much longer than most others. */
  private boolean checkStragglers() {
    long elapsedNanos = eventLoop.getTimeNanos() - startNanos;
    if (typicalDurationNanos == 0
        && 4 * group.getActiveAttempts().size() < group.getAllAttempts().size()) {
      typicalDurationNanos = elapsedNanos;
    }
    return typicalDurationNanos > 0
        && elapsedNanos > MIN_STRAGGLER_DELAY_NANOS + 3 * typicalDurationNanos;
  }

  /** Assigns partitions that no live attempt requests. This duplicates no work, so it is free. */
  private void assignPartitions(PartitionSet partitions) {
    Map<Integer, List<Address>> candidates = findCandidates(partitions, group.getAllAttempts());
    Purpose purpose = group.getAllAttempts().isEmpty() ? Purpose.FIRST : Purpose.FAILOVER;
    ReplicaAssigner.assignPartitions(candidates)
        .forEach((node, assigned) -> startAttempt(node, assigned, purpose));
    PartitionSet unassigned =
        partitions.filterIndexes(partitionIndex -> !candidates.containsKey(partitionIndex));
    stalled = stalled.minus(partitions).plus(unassigned);
    unavailable.recordUnreachable(
        unassigned.filterIndexes(this::isUnreachable), eventLoop.getTimeNanos());
  }

  private void hedgePartitions(PartitionSet partitions, boolean isSpeculative) {
    Map<Address, PartitionSet> hedges =
        ReplicaAssigner.assignPartitions(findCandidates(partitions, group.getAllAttempts()));
    hedges.keySet().removeIf(node -> group.getPeerStatus(node) != PeerStatus.RESPONSIVE);
    hedges.forEach(
        (node, hedged) -> {
          if (requester.getHedgeBudget().acquireTokens(hedged.getCount(), isSpeculative)) {
            hedgeCount += hedged.getCount();
            refundable = isSpeculative ? refundable : refundable.plus(hedged);
            startAttempt(
                node,
                hedged,
                isSpeculative || isReplicatedOnly ? Purpose.NODE_HEDGE : Purpose.REPLICA_HEDGE);
          }
        });
  }

  /**
   * A write has no deadline to end its wait for a hanging disk, so its hedges draw on no budget.
   * They instead go only to members that have finished their own partitions.
   */
  private void hedgeOnIdleMembers(PartitionSet partitions) {
    // A member that has refused a partition may have recovered since.
    boolean asksAgain =
        eventLoop.getTimeNanos() - repetitionNanos > group.getDownTimeout().toNanos();
    if (asksAgain) {
      repetitionNanos = eventLoop.getTimeNanos();
    }
    Map<Address, PartitionSet> hedges =
        ReplicaAssigner.assignPartitions(
            findCandidates(
                partitions, asksAgain ? group.getActiveAttempts() : group.getAllAttempts()));
    group.getActiveAttempts().forEach(attempt -> hedges.remove(attempt.getPeer()));
    hedges.forEach(
        (node, hedged) -> {
          hedgeCount += hedged.getCount();
          refundable = refundable.plus(hedged);
          startAttempt(node, hedged, Purpose.REPLICA_HEDGE);
        });
  }

  /** Duplicates one partition on each restarted member, so that real queries compile its code. */
  private void warmColdMembers() {
    BitSet skippedMembers = new BitSet();
    int[] loadPercents = getLoadPercents();
    for (int memberIndex = 0; memberIndex < members.size(); memberIndex++) {
      Address member = members.get(memberIndex);
      skippedMembers.set(
          memberIndex,
          loadPercents[memberIndex] == 100
              || layout.avoidedMemberIndexes().contains(memberIndex)
              || group.getPeerStatus(member) != PeerStatus.RESPONSIVE
              || group.getAllAttempts().stream()
                  .anyMatch(attempt -> attempt.getPeer().equals(member)));
    }
    for (int position = 0; position < partitionIndexes.length; position++) {
      for (int memberIndex : layout.replicaIndexes()[position]) {
        if (!skippedMembers.get(memberIndex) && requester.getHedgeBudget().acquireTokens(1, true)) {
          skippedMembers.set(memberIndex);
          hedgeCount++;
          startAttempt(
              members.get(memberIndex),
              PartitionSet.fromIndexes(partitionIndexes[position]),
              Purpose.WARM_UP);
        }
      }
    }
  }

  /**
   * Returns the share of its replicas for which each member is preferred. Half of them are a full
   * load, and in a new cluster no member is warm enough to take load from the others.
   */
  private int[] getLoadPercents() {
    int[] percents = members.stream().mapToInt(detector::getLoadPercent).toArray();
    int fullLoadPercent = Ints.max(percents) == 100 ? 50 : 1;
    return Arrays.stream(percents)
        .map(percent -> percent < fullLoadPercent ? percent : 100)
        .toArray();
  }

  private void startAttempt(Address node, PartitionSet partitions, Purpose purpose) {
    group.startAttempt(node, partitions, purpose, null);
  }

  /**
   * Returns, for each partition that has any, the best replicas that {@code attempts} have not
   * asked.
   */
  private Map<Integer, List<Address>> findCandidates(
      PartitionSet partitions, List<Attempt> attempts) {
    Map<Integer, List<Address>> candidates = new LinkedHashMap<>();
    if (partitions.isEmpty()) {
      return candidates;
    }
    int[] ranks = members.stream().mapToInt(this::rankMember).toArray();
    layout
        .avoidedMemberIndexes()
        .forEach(index -> ranks[index] = Math.max(ranks[index], LATE_RANK));
    for (int index : layout.silentMemberIndexes()) {
      if (detector.isSilent(members.get(index))) {
        ranks[index] = Math.max(ranks[index], LATE_RANK);
      }
    }
    int[] loadPercents = getLoadPercents();
    Map<Address, PartitionSet> asked = new LinkedHashMap<>();
    for (Attempt attempt : attempts) {
      PartitionSet covered = attempt.getPartitions().plus(attempt.getProgress().unavailable());
      asked.merge(attempt.getPeer(), covered, PartitionSet::plus);
    }
    for (int partitionIndex : partitions.toIndexes()) {
      List<Address> best = new ArrayList<>();
      int bestRank = Integer.MAX_VALUE - 1;

      long minLoadPercent = Math.unsignedMultiplyHigh(partitionIndex * GOLDEN_GAMMA, 100) + 1;
      for (int memberIndex : layout.replicaIndexes()[findPosition(partitionIndex)]) {
        Address member = members.get(memberIndex);
        int rank =
            Math.max(
                ranks[memberIndex],
                !isWrite && loadPercents[memberIndex] < minLoadPercent ? COLD_RANK : 0);
        if (rank <= bestRank
            && !asked.getOrDefault(member, PartitionSet.EMPTY).contains(partitionIndex)) {
          if (rank < bestRank) {
            bestRank = rank;
            best.clear();
          }
          best.add(member);
        }
      }
      if (!best.isEmpty()) {
        candidates.put(partitionIndex, best);
      }
    }
    return candidates;
  }

  /** Returns a lower number for a better member, and the maximum for one that must not be asked. */
  private int rankMember(Address member) {
    return switch (group.getPeerStatus(member)) {
      case RESPONSIVE -> {
        long delayNanos =
            requester.getBackloggedNodes().getDelayNanos(member, eventLoop.getTimeNanos());
        yield (int) Math.min(LATE_RANK, Math.ceilDiv(delayNanos, BACKLOG_NANOS_PER_RANK));
      }
      case LATE -> LATE_RANK;
      case SUSPECTED -> {
        detector.probePeer(member);
        yield Integer.MAX_VALUE;
      }
    };
  }

  /**
   * An avoided member refuses partitions if the query's exchanges omit it. Those end when a node is
   * silent for {@link FailureDetector#DOWN_TIMEOUT}, so after a longer silence only the link to
   * this aggregator has failed, and the coordinator must poll that node directly.
   */
  private Duration chooseDownTimeout() {
    boolean hasAvoidedRefusal =
        group.getAllAttempts().stream()
            .filter(attempt -> !attempt.getProgress().unavailable().isEmpty())
            .map(attempt -> members.indexOf(attempt.getPeer()))
            .anyMatch(layout.avoidedMemberIndexes()::contains);
    return hasAvoidedRefusal
        ? Comparators.min(group.getDownTimeout(), FailureDetector.DOWN_TIMEOUT)
        : group.getDownTimeout();
  }

  private boolean isUnreachable(int partitionIndex) {
    Duration downTimeout = chooseDownTimeout();
    for (int memberIndex : layout.replicaIndexes()[findPosition(partitionIndex)]) {
      Address member = members.get(memberIndex);
      if (!detector.isDown(member, downTimeout) && !hasRefused(member, partitionIndex)) {
        return false;
      }
    }
    return true;
  }

  private boolean lacksResponsiveReplica(int partitionIndex) {
    return Arrays.stream(layout.replicaIndexes()[findPosition(partitionIndex)])
        .mapToObj(members::get)
        .allMatch(
            member ->
                group.getPeerStatus(member) != PeerStatus.RESPONSIVE
                    || hasRefused(member, partitionIndex));
  }

  private boolean hasRefused(Address member, int partitionIndex) {
    return group.getAllAttempts().stream()
        .anyMatch(
            attempt ->
                attempt.getProgress().unavailable().contains(partitionIndex)
                    && attempt.getPeer().equals(member));
  }

  private int findPosition(int partitionIndex) {
    return Arrays.binarySearch(partitionIndexes, partitionIndex);
  }
}
