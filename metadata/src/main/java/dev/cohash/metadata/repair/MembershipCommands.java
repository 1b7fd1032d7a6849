package dev.cohash.metadata.repair;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.LogComparison;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.Witnesses;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.VerifyProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * The operator's commands that may give up {@link Witnesses} without a quorum of them. Methods
 * block, need a Raft majority but no confirmed log, and return their notices. Thread-safe.
 *
 * @param confirmation tests, within a timeout, that the local state has every acknowledged batch
 * @param inventorySupplier polls every node
 * @param unconfirmedTime as {@link NodeSynchronizer#getUnconfirmedTime}
 */
public record MembershipCommands(
    Consensus consensus,
    Predicate<Duration> confirmation,
    Supplier<ReplicaInventory> inventorySupplier,
    Supplier<Duration> unconfirmedTime) {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(2);

  /** Long enough for an election, and for running nodes to confirm a restarted coordinator. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Decommissions a node. An unconfirmed log also stops waiting for that node's disk. One with a
   * rollback still needs {@link #acceptMetadata}, which replaces the witnesses.
   */
  public List<String> decommissionNode(int nodeId) {
    submitCommand(new Command.RecordWitnesses());
    MetadataState state = submitCommand(new Command.DecommissionNode(nodeId));
    if (state.rollback() != null) {
      return logNotice(
          "the metadata ends at load version %d, and nodes %s have reported a version that it lacks; unless you restore a newer coordinator disk, stop node %d and run ACCEPT METADATA, which gives up what only that node knows"
              .formatted(state.getLoadVersion(), state.rollback().listNodeIds(), nodeId));
    }
    if (!state.resolveWitnesses().listAllNodeIds().contains(nodeId)
        || confirmation.test(CONFIRMATION_TIMEOUT)
        || (awaitAbsentMajority() && confirmation.test(CONFIRMATION_TIMEOUT))) {
      return List.of();
    }
    state = submitCommand(new Command.DropWitness(nodeId, getUnusedCatalogVersion()));
    state.checkNoRollback();
    return logNotice(
        state.resolveWitnesses().listAllNodeIds().contains(nodeId)
            ? "no node but node %d can confirm the metadata; to continue without it, run ACCEPT METADATA"
                .formatted(nodeId)
            : "the metadata is not confirmed, and no longer waits for node %d; a batch after load version %d that only decommissioned nodes know of is lost; erase that node's disk"
                .formatted(nodeId, state.getLoadVersion()));
  }

  /**
   * Declares that the log is current, and makes the running nodes its witnesses. Has no effect if
   * batches can be acknowledged without that. Fails with 55000 if a node or a coordinator is known
   * to have a version that the log lacks, or if none runs.
   */
  public List<String> acceptMetadata() {
    var _ = awaitAbsentMajority();
    boolean isConfirmed = confirmation.test(CONFIRMATION_TIMEOUT);
    ReplicaInventory inventory = pollWitnesses();
    checkNoLaterVersion(inventory);
    Witnesses witnesses = inventory.state().resolveWitnesses();
    Set<Integer> nodeIds = inventory.findWritableNodeIds();
    if (isConfirmed && witnesses.hasWriteQuorum(nodeIds::contains)) {
      return List.of("the nodes have confirmed the metadata; nothing changed");
    }
    if (nodeIds.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "no running node can store the accepted metadata version",
          "Start the nodes, those whose disks are lost with empty directories.");
    }
    Set<Integer> absentCoordinatorIds = isConfirmed ? Set.of() : checkNoLaterLog();
    Collection<NodeReport> reports = inventory.reports().values();
    MetadataState state =
        submitCommand(
            new Command.ReplaceWitnesses(
                witnesses.catalogVersion(),
                inventory.state().rollback(),
                List.copyOf(nodeIds),
                reports.stream().map(NodeReport::processId).toList(),
                getUnusedCatalogVersion()));
    state.checkNoRollback();
    if (!state.resolveWitnesses().nodeIds().equals(nodeIds)
        || !confirmation.test(CONSENSUS_TIMEOUT)
        || !awaitStoredVersion(nodeIds, state.getVersion())) {
      consensus.getLocalState().checkNoRollback();
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a node or a coordinator stopped, or the membership changed, during ACCEPT METADATA",
          "Repeat the statement.");
    }
    List<String> notices = new ArrayList<>();
    notices.add(
        "accepted load version %d as the latest, with %d running nodes, %d of them empty"
            .formatted(
                state.getLoadVersion(),
                nodeIds.size(),
                reports.stream().filter(report -> !report.version().hasPlacement()).count()));
    Set<Integer> absentIds = Sets.difference(witnesses.listAllNodeIds(), nodeIds);
    if (!absentIds.isEmpty()) {
      notices.add(
          "nodes %s have not stored this, and could confirm an earlier copy of a coordinator's directory, which would give exact answers without the later changes; start them or erase their disks before any coordinator starts from such a copy"
              .formatted(absentIds));
    }
    if (!absentCoordinatorIds.isEmpty()) {
      notices.add(
          "coordinators %s are down; a later change that only they have is lost"
              .formatted(absentCoordinatorIds));
    }
    notices.forEach(MembershipCommands::logNotice);
    return List.copyOf(notices);
  }

  /**
   * Returns whether all of {@code nodeIds} store {@code version} within the timeout. A write quorum
   * of them need not intersect a read quorum of the previous witnesses.
   */
  private boolean awaitStoredVersion(Set<Integer> nodeIds, MetadataVersion version) {
    Set<Integer> remainingIds = new HashSet<>(nodeIds);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      remainingIds.removeAll(
          Maps.filterValues(
                  inventorySupplier.get().reports(),
                  report -> report.storedVersion().includesVersion(version))
              .keySet());
      if (remainingIds.isEmpty() || stopwatch.elapsed().compareTo(CONSENSUS_TIMEOUT) > 0) {
        return remainingIds.isEmpty();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /**
   * Waits while most witnesses are absent, and could still be verified. They may only be cut off,
   * and would then confirm an earlier log by themselves. Returns whether it has waited.
   */
  private boolean awaitAbsentMajority() {
    Duration timeout = VerifyProcess.VALIDITY.minus(unconfirmedTime.get());
    Stopwatch stopwatch = Stopwatch.createStarted();
    boolean hasWaited = false;
    while (stopwatch.elapsed().compareTo(timeout) < 0) {
      ReplicaInventory inventory = inventorySupplier.get();
      if (inventory.state().resolveWitnesses().hasWriteQuorum(inventory.reports()::containsKey)) {
        break;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      hasWaited = true;
    }
    return hasWaited;
  }

  /**
   * Polls again while a witness or a node of a rollback is absent, so that a short pause does not
   * count as its loss.
   */
  private ReplicaInventory pollWitnesses() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      ReplicaInventory inventory = inventorySupplier.get();
      Set<Integer> awaitedIds =
          new HashSet<>(inventory.state().resolveWitnesses().listAllNodeIds());
      Command.RecordRollback rollback = inventory.state().rollback();
      if (rollback != null) {
        awaitedIds.addAll(rollback.listNodeIds());
      }
      if (inventory.reports().keySet().containsAll(awaitedIds)
          || stopwatch.elapsed().compareTo(CONFIRMATION_TIMEOUT) > 0) {
        return inventory;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /**
   * Fails with 55000 if a coordinator keeps commands that the local state lacks. The leader soon
   * replicates or truncates them, unless the logs have diverged. Returns the absent coordinators.
   */
  private Set<Integer> checkNoLaterLog() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      LogComparison comparison = Futures.awaitResult(consensus.compareLogs(COMPARISON_TIMEOUT));
      if (comparison.laterIds().isEmpty()) {
        return new TreeSet<>(Sets.difference(comparison.memberIds(), comparison.includedIds()));
      }
      if (stopwatch.elapsed().compareTo(CONSENSUS_TIMEOUT) > 0) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the metadata ends at load version %d, and coordinators %s have log entries that it lacks"
                .formatted(consensus.getLocalState().getLoadVersion(), comparison.laterIds()),
            "Restore the newest coordinator disk, or empty their directories to give up those entries; see docs/operations.md.");
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private void checkNoLaterVersion(ReplicaInventory inventory) {
    MetadataState state = consensus.getLocalState();
    Set<Integer> nodeIds =
        Maps.filterValues(inventory.reports(), report -> !state.includesVersion(report.version()))
            .keySet();
    if (!nodeIds.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the metadata ends at load version %d, and nodes %s have a version that it lacks"
              .formatted(state.getLoadVersion(), nodeIds),
          "Restore the newest coordinator disk; see docs/operations.md.");
    }
    Command.RecordRollback rollback = state.rollback();
    if (rollback == null) {
      return;
    }
    Set<Integer> absentIds =
        Sets.difference(
            rollback.listNodeIds(),
            Sets.union(inventory.reports().keySet(), state.membership().decommissionedNodeIds()));
    if (absentIds.contains(rollback.nodeId())) {
      state.checkNoRollback();
    }
    if (!absentIds.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the metadata ends at load version %d, and nodes %s, which are down, have reported a version that it lacks"
              .formatted(state.getLoadVersion(), absentIds),
          "Restore the newest coordinator disk; see docs/operations.md.");
    }
  }

  /** Returns a state that includes {@code command}. */
  private MetadataState submitCommand(Command command) {
    return Futures.awaitResult(
        consensus
            .submitCommand(command, CONSENSUS_TIMEOUT)
            .thenCompose(_ -> consensus.readLatestState(CONSENSUS_TIMEOUT)));
  }

  /** No history has had more than one catalog change for each millisecond of the clock. */
  private static long getUnusedCatalogVersion() {
    return System.currentTimeMillis();
  }

  private static List<String> logNotice(String notice) {
    LoggerFactory.getLogger(MembershipCommands.class).warn("Operator's command: {}", notice);
    return List.of(notice);
  }
}
