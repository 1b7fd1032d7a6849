package dev.cohash.metadata.repair;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.LogComparison;
import dev.cohash.metadata.state.Membership.Incarnation;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.Witnesses;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.VerificationStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Detects that a majority of the coordinators were restored from backups, which Raft cannot: a node
 * has then acted on a version that the log lacks. A coordinator trusts its log only after comparing
 * it with a read quorum of its {@link Witnesses}. A node that has restarted may have been restored
 * too, so unless verified processes form that quorum, every node must report, and no witness may be
 * empty. Unless a read quorum can rule out a restore, every coordinator must report too. Confined
 * to the event loop, except {@link #isLogTrusted}, {@link #wasLogConfirmed}, {@link #confirmLog},
 * {@link #getAbsentWitnessIds} and {@link #getAwaitedCoordinatorIds}.
 */
final class RollbackDetector {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(2);

  private final Consensus consensus;
  private final CoalescedTask<MetadataState> latestState;

  private final Set<Integer> confirmingNodeIds = new HashSet<>();

  /** The nodes that have confirmed the log from a verified process. */
  private final Set<Integer> verifiedNodeIds = new HashSet<>();

  /** The nodes that have confirmed the log with a version that no restore has affected. */
  private final Set<Integer> unrestoredNodeIds = new HashSet<>();

  /** The coordinators that have reported a log which the local state includes. */
  private final Set<Integer> includedCoordinatorIds = new HashSet<>();

  /** The members of the Raft group, or null before the first comparison of their logs. */
  private @Nullable Set<Integer> coordinatorIds;

  /** By node id, the last process that has reported a version which the log includes. */
  private final Map<Integer, Long> processIds = new HashMap<>();

  /** By node id, the processes that have reported a version without a placement. */
  private final Map<Integer, Long> emptyProcessIds = new HashMap<>();

  /** The nodes whose reported version awaits a comparison with the latest state. */
  private final Set<Integer> uncomparedNodeIds = new HashSet<>();

  /** Whether a quorum has shown this process the log of an incomplete first start. */
  private boolean isFirstStart;

  /** That of the first state that a read quorum confirmed. */
  private long witnessedLoadVersion = Long.MAX_VALUE;

  private volatile boolean isConfirmed;
  private volatile Set<Integer> absentWitnessIds = Set.of();
  private volatile Set<Integer> awaitedCoordinatorIds = Set.of();
  private volatile MetadataVersion contradictingVersion = MetadataVersion.NONE;

  RollbackDetector(Consensus consensus, CoalescedTask<MetadataState> latestState) {
    this.latestState = latestState;
    this.consensus = consensus;
  }

  boolean isLogTrusted() {
    MetadataState state = consensus.getLocalState();
    return isConfirmed && state.includesVersion(contradictingVersion) && state.rollback() == null;
  }

  boolean wasLogConfirmed() {
    return isConfirmed;
  }

  Set<Integer> getAbsentWitnessIds() {
    return isConfirmed ? Set.of() : absentWitnessIds;
  }

  Set<Integer> getAwaitedCoordinatorIds() {
    return isConfirmed ? Set.of() : awaitedCoordinatorIds;
  }

  void recordComparison(LogComparison comparison) {
    coordinatorIds = comparison.memberIds();
    includedCoordinatorIds.addAll(comparison.includedIds());
  }

  /** Records that the local state includes the logs of a majority of verified coordinators. */
  void confirmLog() {
    isConfirmed = true;
  }

  /** Records a state that a quorum has confirmed as the latest. */
  void recordLatestState(MetadataState state) {
    isFirstStart |= state.isFirstStart();
  }

  /** Returns whether {@link #recordLatestState} could still find that the cluster is new. */
  boolean needsLatestState() {
    return !isFirstStart && consensus.getLocalState().isFirstStart();
  }

  /**
   * Returns the state from which a node at {@code version} may get its assignment. An empty node
   * would go on to confirm the log that it took its version from, so it gets a version only from
   * verified coordinators. Fails with 57P03 until there are enough of them.
   */
  CompletableFuture<MetadataState> verifyAssignedState(
      MetadataVersion version, MetadataState state) {
    if (version.hasPlacement() || !state.placement().isAssigned()) {
      return CompletableFuture.completedFuture(state);
    }
    state.checkNoRollback();
    if (!isLogTrusted()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "an empty node gets no assignment until the other nodes have confirmed the metadata");
    }
    return consensus.readVerifiedState(CONSENSUS_TIMEOUT);
  }

  boolean hasConfirmed(int nodeId) {
    return confirmingNodeIds.contains(nodeId);
  }

  /** Returns a state that includes a node's version, or fails with 55000 if none exists. */
  CompletableFuture<MetadataState> checkVersion(
      int nodeId, long processId, MetadataVersion version, VerificationStatus verification) {
    MetadataState localState = consensus.getLocalState();
    uncomparedNodeIds.add(nodeId);
    CompletableFuture<MetadataState> state =
        localState.includesVersion(version)
            ? CompletableFuture.completedFuture(localState)
            : latestState.requestRun();
    return state.thenCompose(
        latest -> compareVersion(nodeId, processId, version, verification, latest));
  }

  private CompletableFuture<MetadataState> compareVersion(
      int nodeId,
      long processId,
      MetadataVersion version,
      VerificationStatus verification,
      MetadataState state) {
    uncomparedNodeIds.remove(nodeId);
    if (state.getClusterId() == 0) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the cluster is being created");
    }
    if (version.clusterId() != 0 && version.clusterId() != state.getClusterId()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "node %d belongs to cluster %016x, not to cluster %016x"
              .formatted(nodeId, version.clusterId(), state.getClusterId()),
          "Check the node's coordinator addresses and data directory.");
    }
    if (state.rollback() != null) {
      // The log now has the evidence, until an operator accepts it.
      contradictingVersion = MetadataVersion.NONE;
      return state.includesVersion(version) || state.rollback().listNodeIds().contains(nodeId)
          ? CompletableFuture.completedFuture(state)
          // The node's next report repeats a failed command.
          : consensus
              .submitCommand(new Command.RecordRollback(nodeId, version), CONSENSUS_TIMEOUT)
              .handle((_, _) -> state);
    }
    if (state.includesVersion(version)) {
      processIds.put(nodeId, processId);
      if (version.hasPlacement()) {
        confirmingNodeIds.add(nodeId);
      } else {
        emptyProcessIds.put(nodeId, processId);
      }
      if (verification == VerificationStatus.VERIFIED) {
        verifiedNodeIds.add(nodeId);
      }
      if (verification != VerificationStatus.UNVERIFIED) {
        unrestoredNodeIds.add(nodeId);
      }
      if (isFirstStart) {
        countConfirmations(false);
      }
      return CompletableFuture.completedFuture(state);
    }
    contradictingVersion = version;
    confirmingNodeIds.remove(nodeId);
    verifiedNodeIds.remove(nodeId);
    unrestoredNodeIds.remove(nodeId);
    emptyProcessIds.remove(nodeId);
    processIds.remove(nodeId);
    LoggerFactory.getLogger(RollbackDetector.class)
        .error("Node {} has seen {}, but the log ends at {}", nodeId, version, state.getVersion());
    return consensus
        .submitCommand(new Command.RecordRollback(nodeId, version), CONSENSUS_TIMEOUT)
        .thenCompose(_ -> latestState.requestRun());
  }

  /**
   * Records that each of {@code polledNodeIds} has reported or timed out. A read quorum counts only
   * then, so that a running node can contradict nodes that were restored with the coordinators.
   *
   * @param hasWaited whether running nodes that the log lacks have had the time to register
   */
  void finishPoll(Set<Integer> polledNodeIds, boolean hasWaited) {
    if (uncomparedNodeIds.isEmpty()
        && polledNodeIds.containsAll(consensus.getLocalState().membership().nodes().keySet())) {
      countConfirmations(hasWaited);
    }
    confirmingNodeIds.removeAll(uncomparedNodeIds);
    verifiedNodeIds.removeAll(uncomparedNodeIds);
    unrestoredNodeIds.removeAll(uncomparedNodeIds);
    processIds.keySet().removeAll(uncomparedNodeIds);
    uncomparedNodeIds.clear();
  }

  /** Confirms the log if enough nodes have reported versions that the local state includes. */
  private void countConfirmations(boolean hasWaited) {
    MetadataState state = consensus.getLocalState();
    if (isConfirmed || !state.placement().isAssigned()) {
      return;
    }
    Witnesses witnesses = state.resolveWitnesses();
    absentWitnessIds = findAbsentWitnesses(state);
    boolean needsCoordinators =
        !witnesses.hasReadQuorum(unrestoredNodeIds::contains) && !isAccepted(witnesses);
    awaitedCoordinatorIds =
        needsCoordinators && coordinatorIds != null && !isFirstStart
            ? ImmutableSortedSet.copyOf(Sets.difference(coordinatorIds, includedCoordinatorIds))
            : Set.of();
    boolean hasAllReports =
        absentWitnessIds.isEmpty()
            && (!needsCoordinators || (coordinatorIds != null && awaitedCoordinatorIds.isEmpty()));
    if (witnesses.hasReadQuorum(verifiedNodeIds::contains)
        || (witnesses.hasReadQuorum(nodeId -> countsAsWitness(nodeId, witnesses))
            && (isFirstStart || (hasWaited && hasAllReports)))) {
      // The nodes do not store that a version is visible, so a withheld one may be acknowledged.
      witnessedLoadVersion = Math.min(witnessedLoadVersion, state.getLoadVersion());
      if (state.getVisibleVersion() >= witnessedLoadVersion) {
        isConfirmed = true;
      }
    }
  }

  /**
   * Returns the nodes that may have a later version, and have not shown that they lack one. A
   * member that is no witness may be one in a later log, unless an operator has just accepted this
   * log.
   */
  private Set<Integer> findAbsentWitnesses(MetadataState state) {
    Witnesses witnesses = state.resolveWitnesses();
    Set<Integer> absentIds =
        new TreeSet<>(
            Sets.filter(witnesses.listAllNodeIds(), nodeId -> !countsAsWitness(nodeId, witnesses)));
    if (!isAccepted(witnesses)) {
      Set<Integer> replicaNodeIds = new HashSet<>();
      state
          .placement()
          .partitions()
          .forEach(partition -> replicaNodeIds.addAll(partition.nodeIds()));
      for (int nodeId : Sets.difference(state.membership().nodes().keySet(), processIds.keySet())) {
        // Otherwise repair has proceeded without the node, and has rebuilt its replicas.
        if (replicaNodeIds.contains(nodeId)
            || state.membership().getIncarnation(nodeId).processId() != Incarnation.NO_PROCESS) {
          absentIds.add(nodeId);
        }
      }
    }
    absentIds.removeAll(state.membership().decommissionedNodeIds());
    return ImmutableSortedSet.copyOf(absentIds);
  }

  /** Returns whether a read quorum has reported from the processes that an operator accepted. */
  private boolean isAccepted(Witnesses witnesses) {
    return witnesses.hasReadQuorum(
        nodeId ->
            witnesses
                .acceptedProcessIds()
                .contains(processIds.getOrDefault(nodeId, Incarnation.NO_PROCESS)));
  }

  /** Logs the witnesses and the coordinators for which the confirmation is waiting. */
  void logMissingWitnesses() {
    if (!getAwaitedCoordinatorIds().isEmpty()) {
      LoggerFactory.getLogger(RollbackDetector.class)
          .warn(
              "No answer is exact, because half of the nodes have restarted, and coordinators {} are down or have log entries that this one lacks. To continue without those that are down, run ACCEPT METADATA; see docs/operations.md",
              awaitedCoordinatorIds);
    }
    Witnesses witnesses = consensus.getLocalState().resolveWitnesses();
    Set<Integer> missingIds =
        Sets.union(
            absentWitnessIds,
            Sets.filter(witnesses.listAllNodeIds(), nodeId -> !countsAsWitness(nodeId, witnesses)));
    if (!isConfirmed && !missingIds.isEmpty()) {
      LoggerFactory.getLogger(RollbackDetector.class)
          .warn(
              "No answer is exact until more than half of the {} nodes confirm the metadata from their disks, and, unless those have kept running, all nodes do. Nodes {} have not reported, and nodes {} have empty disks. To continue without them, run ACCEPT METADATA; see docs/operations.md",
              witnesses.nodeIds().size(),
              Sets.difference(missingIds, emptyProcessIds.keySet()),
              Sets.intersection(missingIds, emptyProcessIds.keySet()));
    }
  }

  /** An empty disk may have been the one that stored a later version. */
  private boolean countsAsWitness(int nodeId, Witnesses witnesses) {
    Long emptyProcessId = emptyProcessIds.get(nodeId);
    return confirmingNodeIds.contains(nodeId)
        || (emptyProcessId != null
            && (isFirstStart || witnesses.acceptedProcessIds().contains(emptyProcessId)));
  }
}
