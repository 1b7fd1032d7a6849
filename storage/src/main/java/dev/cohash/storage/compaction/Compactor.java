package dev.cohash.storage.compaction;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.replica.ReplicaSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges runs and empties files as {@link CompactionPolicy} directs. Content ids do not change, and
 * open snapshots keep reading the old files.
 */
public final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);

  /** Partitions share an output file until it has this size, which also bounds scratch memory. */
  private static final long TARGET_FILE_SIZE = 32 << 20;

  private record Task(int partitionIndex, @Nullable RunMerger merger) {}

  /**
   * What a rewrite removes besides deleted rows. {@code droppedColumns} are indexes by table id.
   */
  private record Erasure(Map<Integer, Set<Integer>> droppedColumns, StatisticsPurger statistics) {}

  private final ReplicaSet replicas;
  private final Supplier<Scratch> scratchFactory;

  public Compactor(ReplicaSet replicas, Supplier<Scratch> scratchFactory) {
    this.replicas = replicas;
    this.scratchFactory = scratchFactory;
  }

  /** Makes one pass over all replicas; returns whether it changed any. */
  public synchronized boolean compactReplicas() {
    return rewriteReplicas(
        CompactionPolicy::chooseFirstRun,
        CompactionPolicy::chooseFilesToEmpty,
        createErasure(Map.of()));
  }

  /**
   * Rewrites replicas until none uses a file that had unused bytes, or a value of a deleted row or
   * of {@code droppedColumns}, which are indexes by table id.
   */
  public synchronized void purgeReplicas(Map<Integer, Set<Integer>> droppedColumns) {
    Erasure erasure = createErasure(droppedColumns);
    for (PartitionSnapshot snapshot : replicas.listCurrent()) {
      checkNotInterrupted();
      try {
        erasure.statistics.measureReplica(snapshot);
      } catch (CorruptDataException exception) {
        LOGGER.error("Cannot measure partition {}", snapshot.getPartitionIndex(), exception);
        replicas.saveManifest(); // Moves the dropped replica to the quarantine.
      }
    }
    ToIntFunction<PartitionSnapshot> firstRunChooser =
        snapshot -> CompactionPolicy.findFirstRunToPurge(snapshot, droppedColumns);
    Set<DataFile> impureFiles = new HashSet<>();
    do {
      checkNotInterrupted();
      impureFiles.clear();
      for (PartitionSnapshot snapshot : replicas.listCurrent()) {
        List<Extent> impureExtents = snapshot.getVersion().listExtents();
        impureExtents.removeAll(
            listKeptExtents(snapshot, firstRunChooser.applyAsInt(snapshot), erasure));
        impureExtents.forEach(extent -> impureFiles.add(extent.file()));
      }
      rewriteReplicas(
          firstRunChooser,
          keptExtents -> {
            impureFiles.addAll(CompactionPolicy.findFilesWithGarbage(keptExtents));
            return impureFiles;
          },
          erasure);
    } while (replicas.listCurrent().stream()
        .flatMap(snapshot -> snapshot.getVersion().listExtents().stream())
        .map(Extent::file)
        .anyMatch(impureFiles::contains));
  }

  private Erasure createErasure(Map<Integer, Set<Integer>> droppedColumns) {
    return new Erasure(droppedColumns, new StatisticsPurger(droppedColumns, scratchFactory));
  }

  private static void checkNotInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the purge was interrupted");
    }
  }

  private boolean rewriteReplicas(
      ToIntFunction<PartitionSnapshot> firstRunChooser,
      Function<List<Extent>, Set<DataFile>> fileChooser,
      Erasure erasure) {
    Map<PartitionSnapshot, Integer> firstRunIndexes = new LinkedHashMap<>();
    List<Extent> keptExtents = new ArrayList<>();
    for (PartitionSnapshot snapshot : replicas.listCurrent()) {
      firstRunIndexes.put(snapshot, firstRunChooser.applyAsInt(snapshot));
    }
    firstRunIndexes.forEach(
        (snapshot, firstRunIndex) ->
            keptExtents.addAll(listKeptExtents(snapshot, firstRunIndex, erasure)));
    Set<DataFile> filesToEmpty =
        Sets.union(fileChooser.apply(keptExtents), replicas.getMissingFiles());
    Deque<Map.Entry<PartitionSnapshot, Integer>> pending =
        new ArrayDeque<>(firstRunIndexes.entrySet());
    pending.removeIf(
        entry ->
            entry.getValue() == entry.getKey().getRuns().size()
                && !CompactionPolicy.needsDeletionMerge(entry.getKey())
                && entry.getKey().getVersion().listExtents().stream()
                    .map(Extent::file)
                    .noneMatch(filesToEmpty::contains));
    boolean hasWork = !pending.isEmpty();
    while (!pending.isEmpty() && !Thread.currentThread().isInterrupted()) {
      writeFile(pending, filesToEmpty, erasure);
      replicas.saveManifest();
    }
    return hasWork;
  }

  /** Compacts partitions from the head of {@code pending} into one new file. */
  private void writeFile(
      Deque<Map.Entry<PartitionSnapshot, Integer>> pending,
      Set<DataFile> filesToEmpty,
      Erasure erasure) {
    try (DataFileWriter file = replicas.createFile();
        Scratch scratch = scratchFactory.get()) {
      List<Task> tasks = new ArrayList<>();
      Map<Extent, Extent> copies = new HashMap<>();
      while (!pending.isEmpty() && file.getByteCount() < TARGET_FILE_SIZE) {
        PartitionSnapshot snapshot = pending.getFirst().getKey();
        int firstRunIndex = pending.removeFirst().getValue();
        for (Extent extent : listKeptExtents(snapshot, firstRunIndex, erasure)) {
          if (filesToEmpty.contains(extent.file())) {
            copies.put(extent, file.writeExtent(output -> output.writeMemory(extent.getMemory())));
          }
        }
        try {
          boolean needsMerge = firstRunIndex < snapshot.getRuns().size();
          tasks.add(
              new Task(
                  snapshot.getPartitionIndex(),
                  needsMerge
                      ? new RunMerger(
                          snapshot, firstRunIndex, erasure.droppedColumns, file, scratch)
                      : null));
        } catch (CorruptDataException exception) {
          LOGGER.error("Cannot compact partition {}", snapshot.getPartitionIndex(), exception);
        }
      }
      file.syncFile();
      replicas.updateReplicas(() -> publishTasks(tasks, copies, file, erasure));
    }
  }

  private void publishTasks(
      List<Task> tasks, Map<Extent, Extent> copies, DataFileWriter file, Erasure erasure) {
    Map<PartitionVersion, PartitionSnapshot> basesByVersion = new LinkedHashMap<>();
    for (Task task : tasks) {
      PartitionSnapshot latest = replicas.getCurrent(task.partitionIndex);
      if (latest.getContentId() != 0 && (task.merger == null || task.merger.canRebase(latest))) {
        PartitionVersion version =
            task.merger == null
                ? mergeDeletionSets(latest, file)
                : task.merger.rebaseVersion(latest);
        basesByVersion.put(
            erasure
                .statistics
                .writeStatistics(version, latest, file)
                .replaceExtents(extent -> copies.getOrDefault(extent, extent)),
            latest);
      }
    }
    if (!basesByVersion.isEmpty()) {
      replicas.publishVersions(file, basesByVersion);
    }
  }

  private static PartitionVersion mergeDeletionSets(
      PartitionSnapshot snapshot, DataFileWriter file) {
    PartitionVersion version = snapshot.getVersion();
    return new PartitionVersion(
        version.partitionIndex(),
        version.state(),
        version.runs(),
        version.patches(),
        Maps.toMap(version.deletions().keySet(), id -> snapshot.getDeletionLog(id).mergeSets(file)),
        version.statistics(),
        version.rootKeys());
  }

  private static List<Extent> listKeptExtents(
      PartitionSnapshot snapshot, int firstRunIndex, Erasure erasure) {
    List<Extent> extents = snapshot.getVersion().listExtents();
    List<Extent> rewrittenRuns = extents.subList(firstRunIndex, snapshot.getRuns().size());
    List<Extent> rewrittenPatches =
        rewrittenRuns.stream()
            .flatMap(run -> snapshot.getVersion().getPatches(run).stream())
            .toList();
    rewrittenRuns.clear();
    extents.removeAll(rewrittenPatches);
    if (erasure.statistics.hasReplacement(snapshot)) {
      extents.remove(snapshot.getVersion().statistics());
    }
    return extents;
  }
}
