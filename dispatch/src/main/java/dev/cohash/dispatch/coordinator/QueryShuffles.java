package dev.cohash.dispatch.coordinator;

import static java.util.stream.Collectors.toSet;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.query.ShuffleRunner;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.membership.FailureDetector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes of each shuffle of one query. Thread-safe. */
final class QueryShuffles implements ShuffleRunner {
  /** A prime, so that the rotations of concurrent shuffles differ for most cell sizes. */
  private static final int ROTATION_PER_SLOT = 11;

  /** If more nodes cannot spill, the query is probably too large for every disk. */
  private static final int MAX_DISK_FAILURE_COUNT = 3;

  private final Requester requester;
  private final BitSet usedSlots;
  private final HealthMonitor health;

  private final Demand demand;
  private final BiFunction<ClusterState, Double, DispatchedQuery> queries;
  private final EventLoop eventLoop;
  private final AtomicBoolean hasOpenedShuffle = new AtomicBoolean();
  private volatile ClusterState state;

  // Confined to the event loop.
  private final List<ShuffleDispatch> dispatches = new ArrayList<>();
  private final SequencedSet<Integer> lostNodeIds = new LinkedHashSet<>();
  private final SequencedSet<Integer> failedDiskNodeIds = new LinkedHashSet<>();
  private FailedLinks failedLinks = new FailedLinks();
  private @Nullable SqlException failure;

  /**
   * Creates the runner of one query.
   *
   * @param usedSlots has a bit for each running shuffle of the coordinator, and is confined to the
   *     event loop. A shuffle takes the lowest free slot, which selects its consumers, so
   *     successive shuffles reuse connections and compiled code.
   * @param queries opens further rounds of the query, on a share of the partitions
   */
  QueryShuffles(
      Requester requester,
      HealthMonitor health,
      BitSet usedSlots,
      ClusterState state,
      Demand demand,
      BiFunction<ClusterState, Double, DispatchedQuery> queries) {
    this.requester = requester;
    this.health = health;
    this.usedSlots = usedSlots;
    this.state = state;
    this.demand = demand;
    this.queries = queries;
    eventLoop = requester.getTransport().getEventLoop();
  }

  @Override
  public ShuffleCosts getCosts() {
    return ShuffleCosts.forCluster(state.nodes().size());
  }

  @Override
  public Shuffle openShuffle() {
    if (hasOpenedShuffle.getAndSet(true)) {
      // A node that has restarted may have another port.
      Map<Integer, NodeInfo> nodes = new HashMap<>(state.nodes());
      nodes.replaceAll(health.getLatestNodes()::getOrDefault);
      if (!nodes.equals(state.nodes())) {
        state = new ClusterState(state.catalog(), state.manifest(), state.placement(), nodes);
      }
    }
    DispatchedQuery producers = queries.apply(state, 1.0);
    CompletableFuture<ShuffleDispatch> dispatch =
        CompletableFuture.supplyAsync(() -> startDispatch(producers), eventLoop);
    return new DispatchedShuffle(
        dispatch, producers, share -> queries.apply(state, share), eventLoop);
  }

  /** Fails running and later shuffles with {@code exception}. Call it on the event loop. */
  void failShuffles(SqlException exception) {
    failure = exception;
    dispatches.forEach(dispatch -> dispatch.failDispatch(exception));
  }

  private ShuffleDispatch startDispatch(DispatchedQuery producers) {
    if (failure != null) {
      throw failure;
    }
    Set<Integer> omittedIds = chooseOmittedNodes();
    Set<Address> omittedAddresses =
        omittedIds.stream().map(id -> state.getNode(id).getAddress()).collect(toSet());
    producers.avoidNodes(omittedAddresses);
    List<List<Integer>> cells =
        state.placement().cells().stream()
            .map(cell -> cell.stream().filter(id -> !omittedIds.contains(id)).toList())
            .filter(cell -> !cell.isEmpty())
            .toList();
    Set<Address> aggregators =
        health.getTopology(state).getCells().stream()
            .flatMap(
                cell ->
                    health
                        .findAggregators(cell, FailureDetector.NO_TIMEOUT, omittedAddresses)
                        .stream()
                        .limit(1))
            .collect(toSet());
    int slotIndex = usedSlots.nextClearBit(0);
    ShuffleNodes nodes =
        new ShuffleNodes(
            ShuffleNodes.spreadOverHosts(cells, state), aggregators, slotIndex * ROTATION_PER_SLOT);
    ShuffleDispatch dispatch =
        new ShuffleDispatch(
            requester,
            state,
            nodes,
            demand.user(),
            demand.profile(),
            lostNodeIds::addFirst,
            this::recordFailedLinks,
            this::recordDiskFailure);
    usedSlots.set(slotIndex);
    dispatch.addEndListener(() -> usedSlots.clear(slotIndex));
    dispatches.removeIf(ShuffleDispatch::hasEnded);
    dispatches.add(dispatch);
    return dispatch;
  }

  /**
   * The next shuffle omits a cover of the failed links of all earlier ones. If there is none, the
   * query can succeed only if a link has recovered, so it retains just the newest, {@code links}.
   */
  private void recordFailedLinks(FailedLinks links) {
    Set<Integer> downNodeIds =
        state.nodes().keySet().stream()
            .filter(nodeId -> !health.isUp(nodeId) || failedDiskNodeIds.contains(nodeId))
            .collect(toSet());
    failedLinks.addAllLinks(links);
    if (!failedLinks.hasCompleteCover(state.placement(), downNodeIds)) {
      failedLinks = links;
    }
    failedLinks
        .chooseOmittedNodes(state.placement(), downNodeIds)
        .reversed()
        .forEach(lostNodeIds::addFirst);
  }

  /** Returns false for the second failure of a node, which therefore could not be omitted. */
  private boolean recordDiskFailure(int nodeId) {
    return failedDiskNodeIds.size() < MAX_DISK_FAILURE_COUNT && failedDiskNodeIds.add(nodeId);
  }

  /**
   * Only a chosen node can produce rows, so each partition keeps one of its replicas. The newest
   * evidence therefore counts first: nodes that are silent now, then those in the heartbeat
   * summaries, which list a restarted node for some seconds, then those that could not spill or
   * that earlier shuffles lost.
   */
  private Set<Integer> chooseOmittedNodes() {
    Placement placement = state.placement();
    List<Integer> nodeIds = placement.cells().stream().flatMap(List::stream).toList();
    Set<Integer> candidateIds = new LinkedHashSet<>();
    Stream.concat(lostNodeIds.stream(), nodeIds.stream())
        .filter(this::probeIfSuspected)
        .forEach(candidateIds::add);
    nodeIds.stream().filter(nodeId -> !health.isUp(nodeId)).forEach(candidateIds::add);
    candidateIds.addAll(failedDiskNodeIds);
    candidateIds.addAll(lostNodeIds);
    Set<Integer> omittedIds = new HashSet<>();
    for (int nodeId : candidateIds) {
      omittedIds.add(nodeId);
      if (IntStream.range(0, placement.partitions().size())
          .anyMatch(index -> omittedIds.containsAll(placement.getReplicaNodeIds(index)))) {
        omittedIds.remove(nodeId);
      }
    }
    return omittedIds;
  }

  /** Returns whether the node is suspected. */
  private boolean probeIfSuspected(int nodeId) {
    Address address = state.getNode(nodeId).getAddress();
    if (requester.getDetector().getStatus(address, FailureDetector.NO_TIMEOUT)
        == FailureDetector.PeerStatus.SUSPECTED) {
      requester.getDetector().probePeer(address);
      return true;
    }
    return false;
  }
}
