package dev.cohash.metadata.backup;

import com.google.common.base.Stopwatch;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.StatisticsTracker;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.backup.ReadStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Replaces the manifest's statistics by those of the replicas, once the nodes are purged. */
final class ManifestPurgeRunner {
  /** Keeps a command below about a mebibyte. */
  private static final int MAX_ROUND_COLUMN_COUNT = 8_000;

  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private final MaintenanceContext context;
  private final Set<Integer> remainingIndexes = new TreeSet<>();

  ManifestPurgeRunner(MaintenanceContext context) {
    this.context = context;
  }

  /** Fails with 55000 if no replica of a partition supplies its statistics. */
  void purgeStatistics() {
    Manifest manifest = context.store().getState().manifest();
    IntStream.range(PartitionEntry.REPLICATED_PARTITION_INDEX, manifest.partitions().size())
        .filter(index -> !manifest.getEntry(index).statistics().tables().isEmpty())
        .forEach(remainingIndexes::add);
    Stopwatch sinceProgress = Stopwatch.createStarted();
    while (!remainingIndexes.isEmpty()) {
      int previousCount = remainingIndexes.size();
      context
          .store()
          .trackStatistics(
              tracker -> commitStatistics(tracker, readStatistics(tracker.getBaseManifest())));
      if (remainingIndexes.size() < previousCount) {
        sinceProgress.reset().start();
      } else if (sinceProgress.elapsed().compareTo(PROGRESS_TIMEOUT) < 0) {
        context.pauseFor(Duration.ofMillis(200));
      } else {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the nodes are purged, but not the statistics of %d partitions"
                .formatted(previousCount),
            "See cohash.nodes, and repeat the statement.");
      }
    }
  }

  /** Asks a random replica of each of the next partitions, and omits those without a response. */
  private NavigableMap<Integer, PartitionStatistics> readStatistics(Manifest manifest) {
    Map<Integer, Map<Integer, Long>> contentIdsByNode = new TreeMap<>();
    int columnCount = 0;
    for (int partitionIndex : remainingIndexes) {
      PartitionEntry entry = manifest.getEntry(partitionIndex);
      List<Integer> nodeIds =
          context.store().getState().placement().getReplicaNodeIds(partitionIndex);
      contentIdsByNode
          .computeIfAbsent(
              nodeIds.get(ThreadLocalRandom.current().nextInt(nodeIds.size())),
              _ -> new TreeMap<>())
          .put(partitionIndex, entry.contentId());
      columnCount +=
          entry.statistics().tables().values().stream()
              .mapToInt(table -> table.columns().size() + 1)
              .sum();
      if (columnCount >= MAX_ROUND_COLUMN_COUNT) {
        break;
      }
    }
    NavigableMap<Integer, PartitionStatistics> statistics = new TreeMap<>();
    Futures.awaitResult(
            Futures.collectSuccesses(
                contentIdsByNode.entrySet(),
                node ->
                    context.sendRequest(
                        node.getKey(),
                        new ReadStatistics(manifest.loadVersion(), node.getValue()))))
        .values()
        .forEach(response -> statistics.putAll(response.statisticsByPartition()));
    return statistics;
  }

  /**
   * A batch that commits while the command is in flight rejects it; a smaller one is hit less
   * often.
   */
  private void commitStatistics(
      StatisticsTracker tracker, NavigableMap<Integer, PartitionStatistics> statistics) {
    if (statistics.isEmpty()) {
      return;
    }
    try {
      context.submitCommand(new Command.PurgeStatistics(tracker.rebaseStatistics(statistics)));
      remainingIndexes.removeAll(statistics.keySet());
    } catch (SqlException failure) {
      if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw failure;
      }
      if (statistics.size() > 1) {
        int middleIndex = List.copyOf(statistics.keySet()).get(statistics.size() / 2);
        commitStatistics(tracker, statistics.headMap(middleIndex, false));
        commitStatistics(tracker, statistics.tailMap(middleIndex, true));
      }
    }
  }
}
