package dev.cohash.metadata.repair;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.placement.ClusterCondition;
import dev.cohash.metadata.placement.Rebalancer;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.Membership;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.NodeReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's control loop. Each round polls the nodes, and then releases staged copies, finishes
 * moves and starts new ones. Its memory only delays actions, so any coordinator can take over, and
 * two may run at once. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next round repeats whatever failed.
public final class RepairController {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairController.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration MOVE_STALL_TIMEOUT = Duration.ofMinutes(1);

  /** With more pending deltas, a node that is stalled or cannot write has no grace period. */
  static final int MAX_PENDING_DELTA_COUNT_IN_GRACE_PERIOD = 250_000;

  /** Keeps a command far below the size limit of a log entry. */
  private static final int MAX_ADDED_HOLDER_COUNT = 10_000;

  private final Consensus consensus;
  private final NodeSynchronizer synchronizer;
  private final EventLoop eventLoop;
  private final StatisticsRefresher refresher;
  private final StaleBoundsRefresher staleBoundsRefresher;
  private final NodeRemovalPlanner removalPlanner;
  private final Duration gracePeriod;
  private final ReportHistory reportHistory = new ReportHistory();
  private final WitnessPlanner witnessPlanner = new WitnessPlanner();
  private final OutageTracker outages = new OutageTracker();
  private CompletableFuture<?> publication = CompletableFuture.completedFuture(null);
  private long polledRevision = -1;
  private long lastPollNanos;

  public RepairController(
      Consensus consensus,
      NodeSynchronizer synchronizer,
      Transport transport,
      Duration gracePeriod) {
    this.consensus = consensus;
    this.synchronizer = synchronizer;
    eventLoop = transport.getEventLoop();
    refresher = new StatisticsRefresher(consensus, transport);
    staleBoundsRefresher = new StaleBoundsRefresher(consensus, transport);
    removalPlanner = new NodeRemovalPlanner(synchronizer);
    this.gracePeriod = gracePeriod;
    lastPollNanos = eventLoop.getTimeNanos();
  }

  public void start() {
    eventLoop.scheduleTask(TICK_INTERVAL, this::runTick);
  }

  private void runTick() {
    MetadataState state = consensus.getLocalState();
    CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    if (consensus.isLeader() && state.visibleVersion() != null && publication.isDone()) {
      publication =
          new VersionPublisher(consensus, synchronizer, eventLoop)
              .awaitVisibility(state.getLoadVersion());
    }
    if (!consensus.isLeader() || !synchronizer.isLogTrusted()) {
      outages.resetOutages();
    } else if (isPollDue(state)) {
      polledRevision = state.revision();
      lastPollNanos = eventLoop.getTimeNanos();
      round =
          synchronizer
              .pollNodes(state, POLL_TIMEOUT)
              .thenApply(this::planCommands)
              .thenCompose(
                  commands ->
                      Futures.collectSuccesses(
                          commands, command -> submitCommand(command, state.placement())));
    }
    round.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            LOGGER.error("The repair round failed", failure);
          }
          eventLoop.scheduleTask(TICK_INTERVAL, this::runTick);
        });
  }

  /**
   * Changes the cells and the witnesses only with a majority of verified coordinators, since a
   * restored one may have made a lagging one the leader.
   */
  private CompletableFuture<CommandResult> submitCommand(Command command, Placement placement) {
    if (command instanceof Command.ChangeWitnesses
        || (command instanceof Command.ChangePlacement change
            && !change.cells().equals(placement.cells()))) {
      return consensus
          .readVerifiedState(CONSENSUS_TIMEOUT)
          .thenCompose(_ -> consensus.submitCommand(command, CONSENSUS_TIMEOUT));
    }
    return consensus.submitCommand(command, CONSENSUS_TIMEOUT);
  }

  private boolean isPollDue(MetadataState state) {
    boolean isActive =
        state.revision() != polledRevision
            || state.witnesses() == null
            || removalPlanner.hasPendingRemoval()
            || state.placement().partitions().stream().anyMatch(PartitionPlacement::isMoving);
    Duration interval =
        Comparators.max(
            isActive ? Duration.ZERO : IDLE_POLL_INTERVAL,
            NodeSynchronizer.computeMinPollInterval(state.membership().nodes().size()));
    return eventLoop.getTimeNanos() - lastPollNanos >= interval.toNanos();
  }

  private List<Command> planCommands(ReplicaInventory inventory) {
    MetadataState state = inventory.state();
    if (state.witnesses() == null) {
      // Until they are recorded, a change of the cells would change them without a quorum.
      return witnessPlanner.planChange(inventory, Set.of()).stream().toList();
    }
    refresher.startRoundIfDue(inventory);
    staleBoundsRefresher.startRoundIfDue(inventory);
    reportHistory.recordPoll(inventory, eventLoop.getTimeNanos());
    Map<Integer, Long> copyVersions = reportHistory.findCopyVersions(state);
    List<Command> commands = new ArrayList<>();
    Map<Integer, Long> releasableVersions =
        inventory.findReleasableVersions(reportHistory.getLastReports(), copyVersions);
    if (!releasableVersions.isEmpty()) {
      commands.add(new Command.ReleaseDeltas(releasableVersions));
    }
    ClusterCondition condition = assessNodes(inventory);
    Set<Integer> usableIds =
        Sets.difference(state.membership().getActiveNodeIds(), condition.lostNodeIds())
            .immutableCopy();
    new BacklogPlanner(inventory, usableIds, copyVersions)
        .planChanges(releasableVersions.keySet())
        .ifPresent(commands::add);
    planPlacementChange(inventory, condition)
        .or(() -> planHolders(inventory, usableIds))
        .ifPresent(commands::add);
    if (state.membership().getActiveNodeIds().size() < state.membership().nodes().size()) {
      commands.addAll(new HolderPlanner(inventory, usableIds).planRemovals());
    }
    if (state.restoreSource() != null
        && inventory.computeHealth(true).healthyPartitionCount()
            == state.catalog().partitionCount()) {
      commands.add(new Command.EndRestore());
    }
    witnessPlanner.planChange(inventory, condition.lostNodeIds()).ifPresent(commands::add);
    commands.addAll(removalPlanner.planRemovals(inventory, reportHistory));
    return List.copyOf(commands);
  }

  /** Replaces lost and decommissioned holders, where no move will make the second copy. */
  private static Optional<Command> planHolders(ReplicaInventory inventory, Set<Integer> usableIds) {
    MetadataState state = inventory.state();
    if (usableIds.size() == state.membership().nodes().size()) {
      return Optional.empty();
    }
    HolderPlanner planner = new HolderPlanner(inventory, usableIds);
    List<Command.AddHolders.Holder> holders = new ArrayList<>();
    state
        .staging()
        .pendingDeltas()
        .forEach(
            (index, deltas) -> {
              if (index == PartitionEntry.REPLICATED_PARTITION_INDEX
                  || !state.placement().partitions().get(index).isMoving()) {
                deltas.forEach(delta -> holders.addAll(planner.planHolders(index, delta)));
              }
            });
    return holders.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Command.AddHolders(holders.stream().limit(MAX_ADDED_HOLDER_COUNT).toList()));
  }

  private Optional<Command> planPlacementChange(
      ReplicaInventory inventory, ClusterCondition condition) {
    MetadataState state = inventory.state();
    Placement placement = state.placement();
    Placement next =
        new ReplicaReinstatement(inventory)
            .planMoves(Rebalancer.planStep(placement, condition, !outages.isMassOutage()));
    boolean hasNewlyLostNode =
        condition.lostNodeIds().stream()
            .filter(nodeId -> !inventory.reports().containsKey(nodeId))
            .map(state.membership()::getIncarnation)
            .anyMatch(incarnation -> incarnation.processId() != Membership.Incarnation.NO_PROCESS);
    if (next.equals(placement) && !hasNewlyLostNode) {
      return Optional.empty();
    }
    Map<Integer, PartitionPlacement> changes = new TreeMap<>();
    for (int index = 0; index < next.partitions().size(); index++) {
      if (!next.partitions().get(index).equals(placement.partitions().get(index))) {
        changes.put(index, next.partitions().get(index));
      }
    }
    LOGGER.info(
        "Changing the placement of {} partitions in {} cells; lost nodes: {}",
        changes.size(),
        next.cells().size(),
        condition.lostNodeIds());
    List<Integer> unreachableIds =
        List.copyOf(
            Sets.difference(state.membership().nodes().keySet(), inventory.reports().keySet()));
    return Optional.of(
        new Command.ChangePlacement(placement.version(), next.cells(), changes, unreachableIds));
  }

  private ClusterCondition assessNodes(ReplicaInventory inventory) {
    MetadataState state = inventory.state();
    Membership membership = state.membership();
    Set<Integer> reachableIds = inventory.reports().keySet();
    Set<Integer> loadedIds = new HashSet<>();
    state.placement().partitions().forEach(partition -> loadedIds.addAll(partition.nodeIds()));
    // An operator who decommissions dead nodes has ruled out that the outage ends by itself.
    loadedIds.removeAll(membership.decommissionedNodeIds());
    outages.recordPoll(
        Sets.difference(membership.nodes().keySet(), reachableIds),
        loadedIds,
        eventLoop.getTimeNanos());
    Set<Integer> unwritableIds =
        Set.copyOf(Maps.filterValues(inventory.reports(), NodeReport::hasWriteFailure).keySet());
    Set<Integer> stalledIds = outages.findNodesDownFor(MOVE_STALL_TIMEOUT);
    Set<Integer> lostIds = new TreeSet<>(outages.findNodesDownFor(gracePeriod));
    if (state.staging().countPendingDeltas() > MAX_PENDING_DELTA_COUNT_IN_GRACE_PERIOD) {
      lostIds.addAll(Sets.union(stalledIds, unwritableIds));
    }
    return new ClusterCondition(
        membership.nodes(),
        inventory.findWritableNodeIds(),
        stalledIds,
        unwritableIds,
        lostIds,
        membership.decommissionedNodeIds(),
        inventory::isCurrent,
        inventory::isRebuildable,
        index -> state.manifest().getEntry(index).statistics().countRows());
  }
}
