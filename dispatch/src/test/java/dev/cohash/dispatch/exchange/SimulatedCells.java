package dev.cohash.dispatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cohash.rpc.Address;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.spill.SpillStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Simulated nodes in cells, with their faults and their traffic. */
final class SimulatedCells implements AutoCloseable {
  final Simulation simulation;
  final SpillStore spillStore;
  final List<List<Integer>> cells = new ArrayList<>();
  final List<SimulatedNode> nodes = new ArrayList<>();
  private final long poolBytes;
  private final Set<Integer> downNodeIds = new HashSet<>();
  private final Map<Address, MeteredTransport.Traffic> traffic = new HashMap<>();

  SimulatedCells(long seed, List<Integer> cellSizes, long poolBytes, Path spillDirectory) {
    this.poolBytes = poolBytes;
    simulation = new Simulation(seed);
    spillStore = SpillStore.openStore(spillDirectory, 0);
    for (int cellSize : cellSizes) {
      cells.add(IntStream.range(nodes.size(), nodes.size() + cellSize).boxed().toList());
      cells.getLast().forEach(nodeId -> nodes.add(createNode(nodeId, Long.MAX_VALUE)));
    }
  }

  static Address getAddress(int nodeId) {
    return new Address("node", nodeId);
  }

  MeteredTransport.Traffic getTraffic(Address address) {
    return traffic.computeIfAbsent(address, _ -> new MeteredTransport.Traffic());
  }

  LongSummaryStatistics summarizeTraffic(ToLongFunction<MeteredTransport.Traffic> metric) {
    return traffic.values().stream().mapToLong(metric).summaryStatistics();
  }

  int getPartitionCount() {
    return 2 * nodes.size();
  }

  /** Returns two nodes of one cell, which are equal if it has only one. */
  List<Integer> getReplicaIds(int partitionIndex) {
    int nodeId = partitionIndex / 2;
    List<Integer> cell = Iterables.find(cells, nodeIds -> nodeIds.getLast() >= nodeId);
    return List.of(nodeId, nodeId == cell.getLast() ? cell.getFirst() : nodeId + 1);
  }

  List<List<Integer>> getLiveCells() {
    return cells.stream()
        .map(cell -> cell.stream().filter(nodeId -> !downNodeIds.contains(nodeId)).toList())
        .filter(cell -> !cell.isEmpty())
        .toList();
  }

  void killNode(int nodeId) {
    downNodeIds.add(nodeId);
    nodes.get(nodeId).transport.close();
    nodes.get(nodeId).spillSpace.close();
  }

  void restartNode(int nodeId) {
    restartNode(nodeId, Long.MAX_VALUE);
  }

  void restartNode(int nodeId, long spillQuotaBytes) {
    killNode(nodeId);
    downNodeIds.remove(nodeId);
    nodes.set(nodeId, createNode(nodeId, spillQuotaBytes));
  }

  void pauseNode(int nodeId, Duration duration) {
    SimulatedTransport transport = nodes.get(nodeId).transport;
    downNodeIds.add(nodeId);
    transport.pauseProcess();
    simulation.scheduleTask(
        duration,
        () -> {
          if (!transport.isClosed()) {
            downNodeIds.remove(nodeId);
            transport.resumeProcess();
          }
        });
  }

  /** Runs the simulation until {@code future} is done, and returns its result. */
  <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(simulation.runUntil(future::isDone, Duration.ofMinutes(5)))
        .as("completion")
        .isTrue();
    return future.join();
  }

  void assertResourcesReleased() {
    assertThat(spillStore.getUsedBytes()).as("spilled bytes").isZero();
    for (SimulatedNode node : nodes) {
      assertThat(node.peakUnchargedBytes).as("uncharged bytes").isZero();
      if (!node.transport.isClosed()) {
        assertThat(node.account.getReservedBytes()).as("reserved bytes").isZero();
      }
    }
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.spillSpace.close());
  }

  private SimulatedNode createNode(int nodeId, long spillQuotaBytes) {
    return new SimulatedNode(
        this, nodeId, poolBytes, spillStore.openSpace("role" + nodeId, spillQuotaBytes));
  }
}
