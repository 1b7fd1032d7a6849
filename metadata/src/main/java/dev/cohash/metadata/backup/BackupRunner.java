package dev.cohash.metadata.backup;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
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
  private final DirectoryAccess access;
  private final Map<Integer, PartitionBackup> storedPartitions = new HashMap<>();

  /**
   * Of the directory's latest backup. An equal content id does not make one reusable, since it may
   * be damaged, or lack a table that was dropped in another history. The nodes compare the bytes.
   */
  private final Map<Integer, PartitionBackup> earlierPartitions = new HashMap<>();

  /** The nodes that have failed in a stall. Each further attempt would wait for them again. */
  private final Set<Integer> stalledNodeIds = new HashSet<>();

  private SqlException lastFailure =
      new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the tables or replicas changed during each attempt at the backup");

  public BackupRunner(MaintenanceContext context, String directory) {
    this.context = context;
    this.directory = new BackupDirectory(BackupDirectory.parsePath(directory));
    access = new DirectoryAccess(this.directory.path(), context);
  }

  /** Returns a summary for the user. */
  public String writeBackup() {
    try {
      Instant startTime =
          access.callOperation(
              () -> {
                directory.createDirectories();
                return directory.reserveTime(Instant.now());
              });
      try {
        return writeReservedBackup(startTime);
      } finally {
        access.runCleanup(() -> directory.releaseTime(startTime));
      }
    } catch (IOException exception) {
      throw BackupDirectory.translateException(directory.path(), exception);
    }
  }

  private String writeReservedBackup(Instant startTime) throws IOException {
    readLatestBackup();
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      // Listed before the state is read, so a backup of this history has no later version.
      Optional<BackupName> latest = access.callOperation(directory::findLatestName);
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
    Optional<Path> indexFile = access.callOperation(directory::findLatestIndexFile);
    if (indexFile.isPresent()) {
      try {
        earlierPartitions.putAll(
            access
                .callOperation(() -> BackupIndex.FORMAT.readRecord(indexFile.get()))
                .partitions());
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

  /**
   * Asks each replica at most once; returns whether every partition is stored. A stalled job is
   * hedged: it continues while other replicas write its partitions.
   */
  private boolean writePartitions(
      MetadataState state, Map<Integer, Long> contentIds, ReplicaInventory inventory) {
    SetMultimap<Integer, Integer> askedNodeIds = HashMultimap.create();
    Set<Integer> usableNodeIds =
        new HashSet<>(Sets.difference(inventory.reports().keySet(), stalledNodeIds));
    Map<Integer, Long> missingContentIds =
        Maps.filterEntries(contentIds, entry -> !isStored(entry.getKey(), entry.getValue()));
    Map<NodeJob, Set<Integer>> indexesByJob = new HashMap<>();
    try {
      while (true) {
        for (NodeJob job : indexesByJob.keySet().stream().filter(NodeJob::hasEnded).toList()) {
          indexesByJob.remove(job);
          if (!storeResult(job)) {
            usableNodeIds.remove(job.getNodeId());
          }
        }
        for (NodeJob job : List.copyOf(indexesByJob.keySet())) {
          if (requireNonNull(indexesByJob.get(job)).stream()
              .noneMatch(missingContentIds::containsKey)) {
            indexesByJob.remove(job);
            job.close();
          }
        }
        if (missingContentIds.isEmpty()) {
          return true;
        }
        if (indexesByJob.keySet().stream().allMatch(NodeJob::isStalled)) {
          Set<Integer> idleNodeIds = new HashSet<>(usableNodeIds);
          indexesByJob.keySet().forEach(job -> idleNodeIds.remove(job.getNodeId()));
          Map<Integer, Map<Integer, Long>> contentIdsByNode =
              chooseNodes(
                  state,
                  missingContentIds,
                  (index, id) ->
                      idleNodeIds.contains(id) && !askedNodeIds.containsEntry(index, id));
          int chosenCount = contentIdsByNode.values().stream().mapToInt(Map::size).sum();
          if (indexesByJob.isEmpty() && chosenCount < missingContentIds.size()) {
            return false;
          }
          contentIdsByNode.forEach(
              (nodeId, ids) -> {
                ids.keySet().forEach(index -> askedNodeIds.put(index, nodeId));
                indexesByJob.put(context.startJob(nodeId, createRequest(state, ids)), ids.keySet());
              });
        }
        context.pauseFor(MaintenanceContext.CANCELLATION_CHECK_INTERVAL);
      }
    } finally {
      indexesByJob.keySet().forEach(NodeJob::close);
    }
  }

  private boolean isStored(int partitionIndex, long contentId) {
    PartitionBackup stored = storedPartitions.get(partitionIndex);
    return stored != null && stored.contentId() == contentId;
  }

  /** Returns whether {@code job}, which has ended, has succeeded. */
  private boolean storeResult(NodeJob job) {
    try {
      job.getResult()
          .partitions()
          .forEach(partition -> storedPartitions.put(partition.partitionIndex(), partition));
      return true;
    } catch (SqlException failure) {
      lastFailure = failure;
      if (job.isStalled()) {
        stalledNodeIds.add(job.getNodeId());
      }
      return false;
    }
  }

  /**
   * Splits {@code contentIds} by node id, and omits the partitions without a candidate.
   *
   * @param isCandidate takes a partition index and a node id
   */
  private Map<Integer, Map<Integer, Long>> chooseNodes(
      MetadataState state,
      Map<Integer, Long> contentIds,
      BiPredicate<Integer, Integer> isCandidate) {
    Map<Integer, Map<Integer, Long>> contentIdsByNode = new TreeMap<>();
    contentIds.forEach(
        (partitionIndex, contentId) -> {
          PartitionBackup previous = findPreviousPartition(partitionIndex);
          state.placement().getReplicaNodeIds(partitionIndex).stream()
              .filter(id -> isCandidate.test(partitionIndex, id))
              .min(
                  Comparator.comparing((Integer id) -> previous == null || previous.nodeId() != id)
                      .thenComparingInt(id -> contentIdsByNode.getOrDefault(id, Map.of()).size()))
              .ifPresent(
                  id ->
                      contentIdsByNode
                          .computeIfAbsent(id, _ -> new TreeMap<>())
                          .put(partitionIndex, contentId));
        });
    return contentIdsByNode;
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
    List<PartitionBackup> incomplete =
        access.callOperation(() -> directory.findIncompletePartitions(partitions.values()));
    if (!incomplete.isEmpty()) {
      throw new IOException(
          "the file that node %d wrote is not there".formatted(incomplete.getFirst().nodeId()));
    }
    MetadataState state = snapshot.state();
    Path indexFile =
        access.callOperation(
            () ->
                directory.writeBackup(
                    name,
                    new BackupIndex(state.getClusterId(), state.getLoadVersion(), partitions),
                    new BackupDirectory.Metadata(
                        state.catalog().partitionCount(), snapshot.bytes())));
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
