package dev.cohash.metadata.repair;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.manifest.UnverifiedFamilies;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.FamilyRefresh;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.replication.FamilyBounds;
import dev.cohash.rpc.replication.MeasureFamilies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Has replicas measure the partitions whose {@link FamilyRefresh family bounds} have drifted or
 * whose sums or families are not verified, and commits the corrections. It pauses between rounds,
 * so that nodes spend at most a tenth of one core on it, or half while a partition is overdue.
 * Confined to the event loop.
 */
final class StatisticsRefresher {
  private static final Duration MIN_PAUSE = Duration.ofSeconds(2);
  private static final Duration MAX_PAUSE = Duration.ofMinutes(10);
  private static final int PAUSE_FACTOR = 9;
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_ROWS_PER_SECOND = 1_000_000;
  private static final long MAX_NODE_ROW_COUNT = 20_000_000;

  /** Keeps a round's corrections within one log entry. */
  private static final int MAX_ROUND_BYTES = 2 << 20;

  private static final int TABLE_BYTES = 72;
  private static final int COLUMN_BYTES = 9;

  private final Consensus consensus;
  private final Transport transport;
  private final EventLoop eventLoop;
  private boolean isBusy;

  /** Until then, a round starts only for an overdue partition. */
  private long pauseEndNanos;

  StatisticsRefresher(Consensus consensus, Transport transport) {
    this.consensus = consensus;
    this.transport = transport;
    eventLoop = transport.getEventLoop();
    pauseEndNanos = eventLoop.getTimeNanos();
  }

  /** Starts a round, unless one is running or pausing or nothing has drifted. */
  @SuppressWarnings("FutureReturnValueIgnored") // A later round repeats whatever failed.
  void startRoundIfDue(ReplicaInventory inventory) {
    if (isBusy) {
      return;
    }
    MetadataState state = inventory.state();
    if (eventLoop.getTimeNanos() - pauseEndNanos < 0 && !hasOverduePartition(state)) {
      return;
    }
    Map<Integer, Map<Integer, Long>> contentIdsByNode = assignPartitions(inventory);
    if (contentIdsByNode.isEmpty()) {
      return;
    }
    isBusy = true;
    long startNanos = eventLoop.getTimeNanos();
    Futures.collectSuccesses(
            contentIdsByNode.entrySet(),
            entry -> measureFamilies(state, entry.getKey(), entry.getValue()))
        .thenCompose(
            results ->
                consensus.submitCommand(createCommand(state, results.values()), BASE_TIMEOUT))
        .whenComplete(
            (_, _) -> {
              long nowNanos = eventLoop.getTimeNanos();
              pauseEndNanos = nowNanos + limitPause(PAUSE_FACTOR * (nowNanos - startNanos));
              eventLoop.scheduleTask(
                  Duration.ofNanos(limitPause(nowNanos - startNanos)), () -> isBusy = false);
            });
  }

  private static long limitPause(long pauseNanos) {
    return Math.clamp(pauseNanos, MIN_PAUSE.toNanos(), MAX_PAUSE.toNanos());
  }

  private static boolean hasOverduePartition(MetadataState state) {
    UnverifiedFamilies unverified = new UnverifiedFamilies(state.catalog(), state.manifest());
    return IntStream.range(0, state.catalog().partitionCount())
        .anyMatch(
            index ->
                state.familyRefresh().isRefreshOverdue(index, state.manifest().getEntry(index))
                    || unverified.affectsPartition(state.manifest().getEntry(index).statistics()));
  }

  /** Starts at a different partition in each round, so that the limits starve none. */
  private static Map<Integer, Map<Integer, Long>> assignPartitions(ReplicaInventory inventory) {
    MetadataState state = inventory.state();
    Map<Integer, Map<Integer, Long>> contentIdsByNode = new TreeMap<>();
    Map<Integer, Long> rowCounts = new HashMap<>();
    int partitionCount = state.catalog().partitionCount();
    UnverifiedFamilies unverified = new UnverifiedFamilies(state.catalog(), state.manifest());
    long byteCount = 0;
    for (int offset = 0; offset < partitionCount; offset++) {
      int partitionIndex =
          Math.floorMod(state.familyRefresh().version() * 2_654_435_761L + offset, partitionCount);
      PartitionEntry entry = state.manifest().getEntry(partitionIndex);
      if (!state.familyRefresh().isRefreshDue(partitionIndex, entry)
          && !unverified.affectsPartition(entry.statistics())) {
        continue;
      }
      for (int nodeId : state.placement().getReplicaNodeIds(partitionIndex).reversed()) {
        if (inventory.isCurrent(nodeId, partitionIndex)
            && rowCounts.getOrDefault(nodeId, 0L) < MAX_NODE_ROW_COUNT) {
          byteCount += estimateBytes(entry);
          if (byteCount > MAX_ROUND_BYTES) {
            return contentIdsByNode;
          }
          rowCounts.merge(nodeId, entry.statistics().countRows(), Long::sum);
          contentIdsByNode
              .computeIfAbsent(nodeId, _ -> new TreeMap<>())
              .put(partitionIndex, entry.contentId());
          break;
        }
      }
    }
    return contentIdsByNode;
  }

  private static long estimateBytes(PartitionEntry entry) {
    return entry.statistics().tables().values().stream()
        .mapToLong(
            table ->
                ((table.hasVerifiedSums() ? 1 : 2) + (table.hasVerifiedFamilies() ? 0 : 1))
                    * (TABLE_BYTES + (long) COLUMN_BYTES * table.columns().size()))
        .sum();
  }

  private CompletableFuture<MeasureFamilies.Measurement> measureFamilies(
      MetadataState state, int nodeId, Map<Integer, Long> contentIds) {
    long rowCount =
        contentIds.keySet().stream()
            .map(state.manifest()::getEntry)
            .mapToLong(entry -> entry.statistics().countRows())
            .sum();
    return transport.sendRequest(
        state.membership().getNode(nodeId).getAddress(),
        new MeasureFamilies(contentIds),
        BASE_TIMEOUT.plusSeconds(rowCount / MIN_ROWS_PER_SECOND));
  }

  private static Command createCommand(
      MetadataState state, Collection<MeasureFamilies.Measurement> measurements) {
    Set<Integer> tableIds = FamilyRefresh.findMeasurableTables(state.catalog());
    UnverifiedFamilies unverified = new UnverifiedFamilies(state.catalog(), state.manifest());
    Map<Integer, Long> sizes = new TreeMap<>();
    List<FamilyBounds> excesses = new ArrayList<>();
    for (MeasureFamilies.Measurement measurement : measurements) {
      for (int index : measurement.partitionIndexes()) {
        sizes.put(index, FamilyRefresh.computeSize(state.manifest().getEntry(index)));
      }
      for (FamilyBounds measured : measurement.bounds()) {
        PartitionEntry entry = state.manifest().getEntry(measured.partitionIndex());
        TableStatistics table = entry.statistics().getTable(measured.tableId());
        if (unverified.countRows(measured.tableId(), table) > 0) {
          excesses.add(FamilyRefresh.computeDeficit(table, measured));
          sizes.merge(measured.partitionIndex(), excesses.getLast().rowCount(), Long::sum);
        }
        if (tableIds.contains(measured.tableId())) {
          excesses.add(FamilyRefresh.computeExcess(table, measured));
          sizes.merge(measured.partitionIndex(), -excesses.getLast().rowCount(), Long::sum);
        }
      }
      excesses.addAll(computeSumErrors(state, measurement));
    }
    return new Command.RefreshFamilies(state.familyRefresh().version(), sizes, excesses);
  }

  private static List<FamilyBounds> computeSumErrors(
      MetadataState state, MeasureFamilies.Measurement measurement) {
    Map<List<Integer>, double[]> measuredSums = new HashMap<>();
    for (FamilyBounds measured : measurement.bounds()) {
      measuredSums.put(
          List.of(measured.partitionIndex(), measured.tableId()), requireNonNull(measured.sums()));
    }
    List<FamilyBounds> errors = new ArrayList<>();
    for (int index : measurement.partitionIndexes()) {
      state
          .manifest()
          .getEntry(index)
          .statistics()
          .tables()
          .forEach(
              (tableId, table) -> {
                if (!table.hasVerifiedSums()) {
                  double[] sums = measuredSums.getOrDefault(List.of(index, tableId), new double[0]);
                  errors.add(FamilyRefresh.computeSumErrors(index, tableId, table, sums));
                }
              });
    }
    return errors;
  }
}
