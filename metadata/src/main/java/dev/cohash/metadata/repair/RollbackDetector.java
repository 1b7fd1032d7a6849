package dev.cohash.metadata.repair;

import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.replication.MetadataVersion;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Detects that a majority of the coordinators were restored from backups, which Raft cannot: a node
 * has then acted on a version that the log lacks. A coordinator trusts its log only after comparing
 * it with enough nodes to include one that saw the last acknowledged batch. Confined to the event
 * loop, except {@link #isLogTrusted} and {@link #confirmLog}.
 */
final class RollbackDetector {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(2);

  private final Consensus consensus;
  private final CoalescedTask<MetadataState> latestState;

  private final Set<Integer> confirmingNodeIds = new HashSet<>();

  /** The nodes that have reported a version without a placement, as an empty disk has. */
  private final Set<Integer> emptyNodeIds = new HashSet<>();

  /** Whether a quorum has shown this process the log before the partitions were placed. */
  private boolean isFirstStart;

  private CompletableFuture<Void> continuityCheck = CompletableFuture.completedFuture(null);
  private boolean hasReportedEmptyNodes;
  private boolean hasLoggedReplacedDirectory;

  private volatile boolean isConfirmed;
  private volatile MetadataVersion contradictingVersion = MetadataVersion.NONE;

  RollbackDetector(Consensus consensus, CoalescedTask<MetadataState> latestState) {
    this.latestState = latestState;
    this.consensus = consensus;
  }

  boolean isLogTrusted() {
    MetadataState state = consensus.getLocalState();
    return isConfirmed && state.includesVersion(contradictingVersion) && state.rollback() == null;
  }

  /** Records that the local state includes the logs of a majority of verified coordinators. */
  void confirmLog() {
    isConfirmed = true;
  }

  /** Records a state that a quorum has confirmed as the latest. */
  void recordLatestState(MetadataState state) {
    isFirstStart |= !state.placement().isAssigned();
  }

  /** Returns whether {@link #recordLatestState} could still find that the cluster is new. */
  boolean needsLatestState() {
    return !isFirstStart && !consensus.getLocalState().placement().isAssigned();
  }

  /**
   * Returns the state from which a node at {@code version} may get its assignment. An empty node
   * would go on to confirm the log that it took its version from, so it gets a version only from
   * verified coordinators. Fails with 57P03 until there are enough of them.
   */
  CompletableFuture<MetadataState> verifyAssignedState(
      MetadataVersion version, MetadataState state) {
    if (version.placementVersion() > 0 || !state.placement().isAssigned()) {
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
  CompletableFuture<MetadataState> checkVersion(int nodeId, MetadataVersion version) {
    MetadataState localState = consensus.getLocalState();
    CompletableFuture<MetadataState> state =
        localState.includesVersion(version)
            ? CompletableFuture.completedFuture(localState)
            : latestState.requestRun();
    return state.thenCompose(latest -> compareVersion(nodeId, version, latest));
  }

  private CompletableFuture<MetadataState> compareVersion(
      int nodeId, MetadataVersion version, MetadataState state) {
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
    if (state.includesVersion(version) || state.rollback() != null) {
      (version.placementVersion() > 0 ? confirmingNodeIds : emptyNodeIds).add(nodeId);
      countConfirmations(state);
      return CompletableFuture.completedFuture(state);
    }
    contradictingVersion = version;
    confirmingNodeIds.remove(nodeId);
    emptyNodeIds.remove(nodeId);
    LoggerFactory.getLogger(RollbackDetector.class)
        .error("Node {} has seen {}, but the log ends at {}", nodeId, version, state.getVersion());
    return consensus
        .submitCommand(new Command.RecordRollback(nodeId, version), CONSENSUS_TIMEOUT)
        .thenCompose(_ -> latestState.requestRun());
  }

  /**
   * Half of the nodes learn of a batch before it is acknowledged, and at least two always do. A
   * node that was added to an untrusted log is in no cell, and so does not count. An empty node
   * counts only at the cluster's first start. Otherwise it may have been the witness of a batch,
   * and the coordinators' own disks decide, once no node is left that could contradict them.
   *
   * <p>A replaced directory may also lack changes of the membership. Half of the later nodes may
   * then include only one of this log's, so every node must report.
   */
  void countConfirmations(MetadataState state) {
    if (isConfirmed || !state.placement().isAssigned()) {
      return;
    }
    Set<Integer> nodeIds = state.getServingNodeIds();
    Set<Integer> reportingIds = Sets.union(confirmingNodeIds, emptyNodeIds);
    int confirmedCount =
        Sets.intersection(isFirstStart ? reportingIds : confirmingNodeIds, nodeIds).size();
    boolean mayLackNodes = !isFirstStart && consensus.isDirectoryReplaced();
    if (mayLackNodes && !reportingIds.containsAll(nodeIds)) {
      logReplacedDirectory();
    } else if (nodeIds.isEmpty()
        || confirmedCount > nodeIds.size() / 2
        || (!mayLackNodes && confirmedCount >= Math.max(1, nodeIds.size() - 1))) {
      isConfirmed = true;
    } else if (reportingIds.containsAll(nodeIds) && continuityCheck.isDone()) {
      continuityCheck =
          consensus.checkLogContinuity(CONSENSUS_TIMEOUT).thenAccept(this::recordContinuity);
    }
  }

  private void logReplacedDirectory() {
    if (!hasLoggedReplacedDirectory) {
      hasLoggedReplacedDirectory = true;
      LoggerFactory.getLogger(RollbackDetector.class)
          .info(
              "This directory is new or a copy, so its log needs a majority of confirmed coordinators or a report from every node. See \"After a majority was restored from backups\" in docs/operations.md");
    }
  }

  private void recordContinuity(boolean isContinuous) {
    if (isContinuous) {
      isConfirmed = true;
    } else if (!hasReportedEmptyNodes) {
      hasReportedEmptyNodes = true;
      LoggerFactory.getLogger(RollbackDetector.class)
          .warn(
              "Nodes {} have empty disks, and the log may lack batches that only they saw: this directory is new or a copy, or another coordinator is down or has diverged. See \"After a majority was restored from backups\" in docs/operations.md",
              Sets.difference(emptyNodeIds, confirmingNodeIds));
    }
  }
}
