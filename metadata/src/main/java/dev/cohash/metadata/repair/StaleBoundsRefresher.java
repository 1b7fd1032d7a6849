package dev.cohash.metadata.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.StaleBounds;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.replication.MeasureStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Has replicas measure the partitions with {@link StaleBounds}, and commits the results. It pauses
 * for as long as each round took. Confined to the event loop.
 */
final class StaleBoundsRefresher {
  private static final Duration MIN_PAUSE = Duration.ofMillis(200);
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_ROWS_PER_SECOND = 1_000_000;
  private static final long MAX_NODE_ROW_COUNT = 20_000_000;

  /** Keeps a command below about a mebibyte. */
  private static final int MAX_ROUND_COLUMN_COUNT = 8_000;

  private final Consensus consensus;
  private final Transport transport;
  private final EventLoop eventLoop;
  private boolean isBusy;
  private int roundCount;

  StaleBoundsRefresher(Consensus consensus, Transport transport) {
    this.consensus = consensus;
    this.transport = transport;
    eventLoop = transport.getEventLoop();
  }

  /** Starts a round, unless one is running or pausing, or no stale partition has a replica. */
  @SuppressWarnings("FutureReturnValueIgnored") // A later round repeats whatever failed.
  void startRoundIfDue(ReplicaInventory inventory) {
    Map<Integer, Map<Integer, Long>> contentIdsByNode =
        isBusy ? Map.of() : assignPartitions(inventory);
    if (contentIdsByNode.isEmpty()) {
      return;
    }
    isBusy = true;
    roundCount++;
    MetadataState state = inventory.state();
    long startNanos = eventLoop.getTimeNanos();
    Futures.collectSuccesses(
            contentIdsByNode.entrySet(),
            entry -> measureStatistics(state, entry.getKey(), entry.getValue()))
        .thenCompose(
            responses -> consensus.submitCommand(createCommand(state, responses), BASE_TIMEOUT))
        .whenComplete(
            (_, _) ->
                eventLoop.scheduleTask(
                    MIN_PAUSE.plusNanos(eventLoop.getTimeNanos() - startNanos),
                    () -> isBusy = false));
  }

  /** Starts at another partition and replica in each round, so that a failing one blocks none. */
  private Map<Integer, Map<Integer, Long>> assignPartitions(ReplicaInventory inventory) {
    MetadataState state = inventory.state();
    List<Map.Entry<Integer, PartitionEntry>> stalePartitions =
        new ArrayList<>(state.manifest().resolveStaleBounds().changesByPartition().entrySet());
    Collections.rotate(stalePartitions, roundCount * 7_919);
    Map<Integer, Map<Integer, Long>> contentIdsByNode = new TreeMap<>();
    Map<Integer, Long> rowCounts = new HashMap<>();
    int columnCount = 0;
    for (Map.Entry<Integer, PartitionEntry> stale : stalePartitions) {
      int index = stale.getKey();
      List<Integer> nodeIds =
          state.placement().getReplicaNodeIds(index).stream()
              .filter(
                  id ->
                      inventory.isCurrent(id, index)
                          && !requireNonNull(inventory.reports().get(id)).isDisputed(index))
              .filter(id -> rowCounts.getOrDefault(id, 0L) < MAX_NODE_ROW_COUNT)
              .toList();
      if (nodeIds.isEmpty() || columnCount >= MAX_ROUND_COLUMN_COUNT) {
        continue;
      }
      int nodeId = nodeIds.get(Math.floorMod(roundCount + index, nodeIds.size()));
      PartitionEntry entry = state.manifest().getEntry(index);
      rowCounts.merge(nodeId, entry.statistics().countRows(), Long::sum);
      for (int tableId : stale.getValue().statistics().tables().keySet()) {
        columnCount += entry.statistics().getTable(tableId).columns().size() + 1;
      }
      contentIdsByNode
          .computeIfAbsent(nodeId, _ -> new TreeMap<>())
          .put(index, stale.getValue().contentId());
    }
    return contentIdsByNode;
  }

  private CompletableFuture<MeasureStatistics.Response> measureStatistics(
      MetadataState state, int nodeId, Map<Integer, Long> contentIds) {
    long rowCount =
        contentIds.keySet().stream()
            .mapToLong(index -> state.manifest().getEntry(index).statistics().countRows())
            .sum();
    return transport.sendRequest(
        state.membership().getNode(nodeId).getAddress(),
        new MeasureStatistics(contentIds),
        BASE_TIMEOUT.plusSeconds(rowCount / MIN_ROWS_PER_SECOND));
  }

  private static Command createCommand(
      MetadataState state,
      Map<Map.Entry<Integer, Map<Integer, Long>>, MeasureStatistics.Response> responses) {
    StaleBounds staleBounds = state.manifest().resolveStaleBounds();
    Map<Integer, PartitionEntry> measuredEntries = new TreeMap<>();
    Set<Integer> missingIndexes = new TreeSet<>();
    responses.forEach(
        (request, response) -> {
          missingIndexes.addAll(request.getValue().keySet());
          response
              .entriesByPartition()
              .forEach(
                  (index, entry) ->
                      measuredEntries.put(
                          index,
                          new PartitionEntry(
                              entry.contentId(),
                              new PartitionStatistics(
                                  Maps.toMap(
                                      staleBounds.listTableIds(index),
                                      entry.statistics()::getTable)))));
        });
    missingIndexes.removeAll(measuredEntries.keySet());
    return new Command.ReplaceStaleBounds(measuredEntries, List.copyOf(missingIndexes));
  }
}
