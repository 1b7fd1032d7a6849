package dev.cohash.metadata.repair;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.replication.MetadataVersion;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Detects that a majority of the coordinators were restored from backups, which Raft cannot: a node
 * has then acted on a version that the log lacks. A coordinator trusts its log only after comparing
 * it with the nodes. Confined to the event loop, except {@link #isLogTrusted}.
 */
final class RollbackDetector {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(2);

  /** If most nodes are down, the log is trusted this long after the first one confirmed it. */
  private static final Duration MINORITY_WAIT = Duration.ofSeconds(5);

  private final Consensus consensus;
  private final CoalescedTask<MetadataState> latestState;
  private final EventLoop eventLoop;
  private final Set<Integer> confirmingNodeIds = new HashSet<>();
  private volatile boolean isConfirmed;
  private volatile MetadataVersion contradictingVersion = MetadataVersion.NONE;

  RollbackDetector(
      Consensus consensus, CoalescedTask<MetadataState> latestState, EventLoop eventLoop) {
    this.latestState = latestState;
    this.consensus = consensus;
    this.eventLoop = eventLoop;
  }

  boolean isLogTrusted() {
    MetadataState state = consensus.getLocalState();
    return isConfirmed
        && state.getVersion().includesVersion(contradictingVersion)
        && state.rollback() == null;
  }

  boolean hasConfirmed(int nodeId) {
    return confirmingNodeIds.contains(nodeId);
  }

  /** Returns a state that includes a node's version, or fails with 55000 if none exists. */
  CompletableFuture<MetadataState> checkVersion(int nodeId, MetadataVersion version) {
    MetadataState localState = consensus.getLocalState();
    CompletableFuture<MetadataState> state =
        localState.getVersion().includesVersion(version)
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
    if (state.getVersion().includesVersion(version) || state.rollback() != null) {
      if (version.placementVersion() > 0) {
        recordConfirmation(nodeId, state);
      }
      return CompletableFuture.completedFuture(state);
    }
    contradictingVersion = version;
    confirmingNodeIds.remove(nodeId);
    LoggerFactory.getLogger(RollbackDetector.class)
        .error("Node {} has seen {}, but the log ends at {}", nodeId, version, state.getVersion());
    return consensus
        .submitCommand(new Command.RecordRollback(nodeId, version), CONSENSUS_TIMEOUT)
        .thenCompose(_ -> latestState.requestRun());
  }

  private void recordConfirmation(int nodeId, MetadataState state) {
    if (isConfirmed) {
      return;
    }
    if (confirmingNodeIds.isEmpty()) {
      eventLoop.scheduleTask(MINORITY_WAIT, () -> isConfirmed = true);
    }
    confirmingNodeIds.add(nodeId);
    isConfirmed = confirmingNodeIds.size() > state.membership().nodes().size() / 2;
  }
}
