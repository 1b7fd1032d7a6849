package dev.cohash.metadata.backup;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.PartitionBackup;
import dev.cohash.rpc.backup.WriteBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the nodes write one load version to a shared directory. If a version is no longer to be had,
 * it starts over at the latest, and reuses what has been written.
 */
public final class BackupRunner {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Longer than a node takes to restart. */
  static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(60);

  private final MaintenanceContext context;
  private final BackupDirectory directory;
  private final Map<Integer, PartitionBackup> storedPartitions = new HashMap<>();

  /**
   * Of the directory's latest backup. An equal content id does not make one reusable, since it may
   * be damaged, or lack a table that was dropped in another history. The nodes compare the bytes.
   */
  private final Map<Integer, PartitionBackup> earlierPartitions = new HashMap<>();

  private SqlException lastFailure =
      new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the tables or replicas changed during each attempt at the backup");

  public BackupRunner(MaintenanceContext context, String directory) {
    this.context = context;
    this.directory = new BackupDirectory(BackupDirectory.parsePath(directory));
  }

  /** Returns a summary for the user. */
  public String writeBackup() {
    try {
      directory.createDirectories();
      Instant startTime = directory.reserveTime(Instant.now());
      try {
        return writeReservedBackup(startTime);
      } finally {
        directory.releaseTime(startTime);
      }
    } catch (IOException exception) {
      throw BackupDirectory.translateException(directory.path(), exception);
    }
  }

  private String writeReservedBackup(Instant startTime) throws IOException {
    readLatestBackup();
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      // Listed before the state is read, so a backup of this history has no later version.
      Optional<BackupName> latest = directory.findLatestName();
      ReplicaInventory inventory = awaitAvailability();
      MetadataStore.EncodedSnapshot snapshot = context.store().encodeSnapshot();
      long loadVersion = snapshot.state().getLoadVersion();
      checkNoLaterVersion(loadVersion, latest);
      Map<Integer, Long> contentIds = listContentIds(snapshot.state());
      if (writePartitions(snapshot.state(), contentIds, inventory)
          && hasAllColumns(snapshot.state())) {
        return publishBackup(
            new BackupName(loadVersion, startTime),
            snapshot,
            Maps.filterKeys(storedPartitions, contentIds::containsKey));
      }
    }
    throw lastFailure;
  }

  private void readLatestBackup() throws IOException {
    Optional<Path> indexFile = directory.findLatestIndexFile();
    if (indexFile.isPresent()) {
      try {
        earlierPartitions.putAll(BackupIndex.FORMAT.readRecord(indexFile.get()).partitions());
      } catch (SqlException exception) {
        // With a damaged index, this backup reuses nothing.
        if (exception.getSqlState() != SqlState.DATA_CORRUPTED) {
          throw exception;
        }
      }
    }
  }

  private void checkNoLaterVersion(long loadVersion, Optional<BackupName> latest) {
    if (latest.isPresent() && latest.get().loadVersion() > loadVersion) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has a backup of load version %d, but this cluster is at version %d"
              .formatted(directory.path(), latest.get().loadVersion(), loadVersion),
          "No backup was made, because a restore from that directory would take the higher version. Use a new directory.");
    }
  }

  private ReplicaInventory awaitAvailability() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      ReplicaInventory inventory = context.inventorySupplier().get();
      int unavailableCount = inventory.computeHealth(true).getUnavailablePartitionCount();
      if (unavailableCount == 0) {
        return inventory;
      }
      if (stopwatch.elapsed().compareTo(AVAILABILITY_TIMEOUT) > 0) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%d partitions have had no current replica for %d s"
                .formatted(unavailableCount, AVAILABILITY_TIMEOUT.toSeconds()),
            "No backup was made. See cohash.lost_partitions.");
      }
      context.pauseFor(Duration.ofMillis(200));
    }
  }

  private static Map<Integer, Long> listContentIds(MetadataState state) {
    return IntStream.range(REPLICATED_PARTITION_INDEX, state.catalog().partitionCount())
        .boxed()
        .filter(index -> state.manifest().getEntry(index).contentId() != 0)
        .collect(
            Collectors.toMap(
                index -> index, index -> state.manifest().getEntry(index).contentId()));
  }

  /** Asks each replica at most once; returns whether every partition is stored. */
  private boolean writePartitions(
      MetadataState state, Map<Integer, Long> contentIds, ReplicaInventory inventory) {
    SetMultimap<Integer, Integer> askedNodeIds = HashMultimap.create();
    Map<Integer, SqlException> failures = new HashMap<>();
    while (true) {
      Map<Integer, Map<Integer, Long>> contentIdsByNode = new TreeMap<>();
      for (Map.Entry<Integer, Long> entry : contentIds.entrySet()) {
        int partitionIndex = entry.getKey();
        PartitionBackup stored = storedPartitions.get(partitionIndex);
        if (stored != null && stored.contentId() == entry.getValue()) {
          continue;
        }
        PartitionBackup previous = findPreviousPartition(partitionIndex);
        Optional<Integer> nodeId =
            state.placement().getReplicaNodeIds(partitionIndex).stream()
                .filter(
                    id ->
                        inventory.reports().containsKey(id)
                            && !failures.containsKey(id)
                            && !askedNodeIds.containsEntry(partitionIndex, id))
                .min(
                    Comparator.comparing(
                            (Integer id) -> previous == null || previous.nodeId() != id)
                        .thenComparingInt(
                            id -> contentIdsByNode.getOrDefault(id, Map.of()).size()));
        if (nodeId.isEmpty()) {
          return false;
        }
        askedNodeIds.put(partitionIndex, nodeId.get());
        contentIdsByNode
            .computeIfAbsent(nodeId.get(), _ -> new TreeMap<>())
            .put(partitionIndex, entry.getValue());
      }
      if (contentIdsByNode.isEmpty()) {
        return true;
      }
      context
          .runJobs(
              Maps.transformValues(contentIdsByNode, ids -> createRequest(state, ids)), failures)
          .values()
          .forEach(
              status ->
                  status
                      .partitions()
                      .forEach(
                          partition ->
                              storedPartitions.put(partition.partitionIndex(), partition)));
      failures.values().forEach(failure -> lastFailure = failure);
    }
  }

  private @Nullable PartitionBackup findPreviousPartition(int partitionIndex) {
    return storedPartitions.getOrDefault(partitionIndex, earlierPartitions.get(partitionIndex));
  }

  private WriteBackup createRequest(MetadataState state, Map<Integer, Long> contentIds) {
    return new WriteBackup(
        ThreadLocalRandom.current().nextLong(),
        directory.path().toString(),
        state.getLoadVersion(),
        contentIds,
        streamPieces(
                contentIds.keySet().stream()
                    .map(this::findPreviousPartition)
                    .filter(Objects::nonNull)
                    .toList())
            .toList());
  }

  /** Nodes remove dropped tables and columns from every version, without changing content ids. */
  private boolean hasAllColumns(MetadataState state) {
    MetadataState latest =
        Futures.awaitResult(
            context.consensus().readLatestState(MaintenanceContext.REQUEST_TIMEOUT));
    Map<Integer, Table> latestTables = Maps.uniqueIndex(latest.catalog().tables(), Table::id);
    return state.catalog().tables().stream()
        .allMatch(
            table -> {
              Table latestTable = latestTables.get(table.id());
              return latestTable != null
                  && Set.copyOf(latestTable.listColumnIndexes())
                      .containsAll(table.listColumnIndexes());
            });
  }

  private String publishBackup(
      BackupName name,
      MetadataStore.EncodedSnapshot snapshot,
      Map<Integer, PartitionBackup> partitions)
      throws IOException {
    List<PartitionBackup> incomplete = directory.findIncompletePartitions(partitions.values());
    if (!incomplete.isEmpty()) {
      throw new IOException(
          "the file that node %d wrote is not there".formatted(incomplete.getFirst().nodeId()));
    }
    MetadataState state = snapshot.state();
    Path indexFile =
        directory.writeBackup(
            name,
            new BackupIndex(state.getClusterId(), state.getLoadVersion(), partitions),
            new BackupDirectory.Metadata(state.catalog().partitionCount(), snapshot.bytes()));
    Set<String> earlierFileNames =
        streamPieces(earlierPartitions.values())
            .map(PartitionBackup.Piece::fileName)
            .collect(Collectors.toSet());
    return "backed up load version %d as %s: %d bytes, of which %d are new"
        .formatted(
            state.getLoadVersion(),
            indexFile,
            streamPieces(partitions.values()).mapToLong(PartitionBackup.Piece::length).sum(),
            streamPieces(partitions.values())
                .filter(piece -> !earlierFileNames.contains(piece.fileName()))
                .mapToLong(PartitionBackup.Piece::length)
                .sum());
  }

  private static Stream<PartitionBackup.Piece> streamPieces(
      Collection<PartitionBackup> partitions) {
    return partitions.stream().flatMap(partition -> partition.pieces().stream());
  }
}
