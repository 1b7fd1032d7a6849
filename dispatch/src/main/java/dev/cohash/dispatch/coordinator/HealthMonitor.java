package dev.cohash.dispatch.coordinator;

import static dev.cohash.rpc.membership.FailureDetector.NO_TIMEOUT;

import dev.cohash.dispatch.coordinator.Topology.Cell;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.membership.CellStatusRequest;
import dev.cohash.rpc.membership.CellStatusRequest.CellStatus;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the aggregators of each cell and collects their heartbeat summaries. The aggregators are
 * the cell's first responsive members, so all coordinators agree without an election, and the
 * aggregation code stays compiled in a few processes. Confined to the event loop, except for {@link
 * #isUp} and {@link #startHeartbeats}.
 */
public final class HealthMonitor {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /** A second aggregator keeps its connections open and its code compiled, for a fast failover. */
  static final int AGGREGATOR_COUNT = 2;

  /** A node that returns is busy reconnecting and catching up, and would delay its whole cell. */
  private static final Duration RECOVERY_PERIOD = Duration.ofSeconds(30);

  private final Transport transport;
  private final FailureDetector detector;
  private final Map<Address, CellStatus> statuses = new HashMap<>();
  private final Map<Integer, Long> lastDownNanosByNodeId = new HashMap<>();
  private @Nullable Topology topology;
  private long heartbeatTimeNanos;
  private volatile Supplier<Map<Integer, NodeInfo>> latestNodes = Map::of;
  private volatile Set<Integer> downNodeIds = Set.of();

  /** Creates a monitor that reports every node as up until {@link #startHeartbeats}. */
  public HealthMonitor(Transport transport) {
    this.transport = transport;
    detector = new FailureDetector(transport, () -> 100);
    heartbeatTimeNanos = transport.getEventLoop().getTimeNanos();
  }

  /** Starts monitoring the nodes in the states that {@code stateSupplier} returns at once. */
  public void startHeartbeats(Supplier<ClusterState> stateSupplier) {
    latestNodes = () -> stateSupplier.get().nodes();
    transport
        .getEventLoop()
        .scheduleRepeatedly(HEARTBEAT_INTERVAL, () -> sendHeartbeats(stateSupplier.get()));
  }

  public boolean isUp(int nodeId) {
    return !downNodeIds.contains(nodeId);
  }

  /** Returns the nodes of the newest known state. Any thread may call it. */
  Map<Integer, NodeInfo> getLatestNodes() {
    return latestNodes.get();
  }

  FailureDetector getDetector() {
    return detector;
  }

  Topology getTopology(ClusterState state) {
    if (topology == null || !topology.isBuiltFrom(state)) {
      topology = new Topology(state);
    }
    return topology;
  }

  /** Returns whether {@code node} was down within the last {@link #RECOVERY_PERIOD}. */
  boolean wasRecentlyDown(NodeInfo node) {
    return lastDownNanosByNodeId.containsKey(node.id()) || hasRecentlyRecovered(node.getAddress());
  }

  /** Like {@link #wasRecentlyDown}, but by this process's own observations, without summaries. */
  boolean hasRecentlyRecovered(Address address) {
    return detector.hasRecoveredWithin(address, RECOVERY_PERIOD);
  }

  /** Returns the members that may aggregate {@code cell} now; none if all are silent. */
  List<Address> findAggregators(Cell cell, Duration timeout) {
    return findAggregators(cell, timeout, Set.of());
  }

  /** The same, with {@code avoided} only as the last resort. */
  List<Address> findAggregators(Cell cell, Duration timeout, Set<Address> avoided) {
    List<Address> preferred = new ArrayList<>();
    List<Address> others = new ArrayList<>();
    for (Address member : cell.aggregatorOrder()) {
      if (detector.getStatus(member, timeout) == PeerStatus.RESPONSIVE) {
        (isPreferred(member, cell) && !hasRecentlyRecovered(member) && !avoided.contains(member)
                ? preferred
                : others)
            .add(member);
      }
    }
    return (preferred.isEmpty() ? others : preferred).stream().limit(AGGREGATOR_COUNT).toList();
  }

  /**
   * A member that sees most of its cell as down may itself be cut off from it, unless those nodes
   * are, or recently were, silent to this process too.
   */
  private boolean isPreferred(Address member, Cell cell) {
    CellStatus status = statuses.get(member);
    return status == null
        || 2 * status.downNodeIds().size() <= cell.members().size()
        || 2 * countDisputed(status, cell) <= countResponsive(cell.addresses().stream());
  }

  private long countDisputed(CellStatus status, Cell cell) {
    return countResponsive(
        cell.members().stream()
            .filter(member -> status.downNodeIds().contains(member.id()))
            .map(NodeInfo::getAddress)
            .filter(address -> !hasRecentlyRecovered(address)));
  }

  private long countResponsive(Stream<Address> members) {
    return members
        .filter(member -> detector.getStatus(member, NO_TIMEOUT) == PeerStatus.RESPONSIVE)
        .count();
  }

  private void recordStatus(Address member, Cell cell, CellStatus status) {
    statuses.put(member, status);
    if (!isPreferred(member, cell)) {
      cell.addresses().forEach(detector::probePeer);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The detector handles a missing response.
  private void sendHeartbeats(ClusterState state) {
    detector.recordLocalDelay(heartbeatTimeNanos + HEARTBEAT_INTERVAL.toNanos());
    heartbeatTimeNanos = transport.getEventLoop().getTimeNanos();
    Set<Integer> down = new HashSet<>();
    Map<Address, CellStatus> retainedStatuses = new HashMap<>();
    for (Cell cell : getTopology(state).getCells()) {
      down.addAll(findDownMembers(cell));
      List<Address> aggregators = findAggregators(cell, NO_TIMEOUT);
      boolean hasLostAggregator = false;
      for (Address member : cell.addresses()) {
        boolean isResponsive = detector.getStatus(member, NO_TIMEOUT) == PeerStatus.RESPONSIVE;
        CellStatus status = statuses.get(member);
        hasLostAggregator |= !isResponsive && status != null;
        boolean isMonitored =
            aggregators.contains(member) || (isResponsive && !isPreferred(member, cell));
        if (isMonitored && status != null) {
          retainedStatuses.put(member, status);
        }
        if (isMonitored) {
          transport
              .sendRequest(member, new CellStatusRequest(cell.members()), HEARTBEAT_INTERVAL)
              .thenAccept(response -> recordStatus(member, cell, response));
        }
        if (isMonitored || !isResponsive) {
          detector.probePeer(member);
        }
      }
      if (hasLostAggregator || aggregators.stream().noneMatch(statuses::containsKey)) {
        cell.addresses().forEach(detector::probePeer);
      }
    }
    statuses.clear();
    statuses.putAll(retainedStatuses);
    downNodeIds = Set.copyOf(down);
    down.forEach(nodeId -> lastDownNanosByNodeId.put(nodeId, heartbeatTimeNanos));
    lastDownNanosByNodeId
        .values()
        .removeIf(downNanos -> heartbeatTimeNanos - downNanos > RECOVERY_PERIOD.toNanos());
  }

  /** Returns the members that are silent to this process, or to every responsive aggregator. */
  private List<Integer> findDownMembers(Cell cell) {
    List<CellStatus> reports =
        findAggregators(cell, NO_TIMEOUT).stream()
            .map(statuses::get)
            .filter(Objects::nonNull)
            .toList();
    return cell.members().stream()
        .filter(
            member ->
                detector.isDown(member.getAddress(), FailureDetector.DOWN_TIMEOUT)
                    || (!reports.isEmpty()
                        && reports.stream()
                            .allMatch(report -> report.downNodeIds().contains(member.id()))))
        .map(member -> member.id())
        .toList();
  }
}
