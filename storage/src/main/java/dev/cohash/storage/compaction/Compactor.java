package dev.cohash.storage.compaction;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.compaction.CompactionPolicy.RunRange;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.replica.ReplicaSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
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

  private static final double MIN_RECLAIMED_FRACTION = 0.02;

  private record Task(int partitionIndex, @Nullable RunRewrite rewrite) {}

  /**
   * What a rewrite removes besides deleted rows. {@code droppedColumns} are indexes by table id.
   */
  private record Erasure(Map<Integer, Set<Integer>> droppedColumns, StatisticsPurger statistics) {}

  /**
   * How one pass chooses its work. It copies no further extent into a file of {@code maxFileSize}.
   */
  private record Pass(
      Function<PartitionSnapshot, RunRange> runChooser,
      Function<List<Extent>, Set<DataFile>> fileChooser,
      long maxFileSize,
      Consumer<DataFile> outputListener,
      Erasure erasure) {}

  private final ReplicaSet replicas;
  private final Supplier<Scratch> scratchFactory;
  private final CompactionSchedule schedule;
  private final long limitSeed;

  /**
   * The files of runs that were rewritten for their garbage, which other extents would keep on the
   * disk.
   */
  private final Set<DataFile> reclaimedFiles = new HashSet<>();

  private volatile boolean isAwaitingTurn;

  /** {@code limitSeed} differs between stores, and varies the garbage limits of their replicas. */
  public Compactor(
      ReplicaSet replicas,
      Supplier<Scratch> scratchFactory,
      CompactionSchedule schedule,
      long limitSeed) {
    this.replicas = replicas;
    this.schedule = schedule;
    this.limitSeed = limitSeed;
    this.scratchFactory = scratchFactory;
  }

  /** Makes one pass over all replicas; returns whether it changed any. */
  public synchronized boolean compactReplicas() {
    isAwaitingTurn = false;
    return rewriteReplicas(
        new Pass(
            this::chooseRuns,
            keptExtents -> {
              reclaimedFiles.retainAll(
                  keptExtents.stream().map(Extent::file).collect(Collectors.toSet()));
              return Sets.union(
                  CompactionPolicy.chooseFilesToEmpty(keptExtents), Set.copyOf(reclaimedFiles));
            },
            TARGET_FILE_SIZE,
            _ -> {},
            createErasure(Map.of())));
  }

  /** Returns whether the last pass left work for a later turn of the {@link CompactionSchedule}. */
  public boolean isAwaitingTurn() {
    return isAwaitingTurn;
  }

  private RunRange chooseRuns(PartitionSnapshot snapshot) {
    RunRange runs =
        CompactionPolicy.chooseRuns(
            snapshot, new SplittableRandom(limitSeed + snapshot.getPartitionIndex()).nextDouble());
    if (runs.isEmpty()) {
      runs = CompactionPolicy.chooseRunToConvert(snapshot, replicas::measureFreeBytes);
    }
    return mustAwaitTurn(snapshot, runs) ? CompactionPolicy.chooseGrownRuns(snapshot) : runs;
  }

  private boolean mustAwaitTurn(PartitionSnapshot snapshot, RunRange runs) {
    boolean mustWait = runs.needsTurn(snapshot) && !schedule.hasTurn(snapshot.getPartitionIndex());
    if (mustWait) {
      isAwaitingTurn = true;
    }
    return mustWait;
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
    Set<DataFile> checkedFiles = listCurrentFiles();
    purgeFiles(
        snapshot -> CompactionPolicy.findFirstRunToPurge(snapshot, droppedColumns),
        Set.of(),
        checkedFiles::add,
        erasure);
    // Until its partition was rewritten, a batch copied erased values into patches, moved rows and
    // statistics. Those extents are now unused, but others may keep their files.
    purgeFiles(snapshot -> snapshot.getRuns().size(), checkedFiles, _ -> {}, erasure);
  }

  /**
   * Merges the runs from {@code firstRunChooser}, and empties their files and all that have unused
   * bytes, except {@code exemptFiles}.
   */
  private void purgeFiles(
      ToIntFunction<PartitionSnapshot> firstRunChooser,
      Set<DataFile> exemptFiles,
      Consumer<DataFile> outputListener,
      Erasure erasure) {
    Function<PartitionSnapshot, RunRange> runChooser =
        snapshot -> RunRange.selectSuffix(snapshot, firstRunChooser.applyAsInt(snapshot));
    Set<DataFile> impureFiles = new HashSet<>();
    do {
      checkNotInterrupted();
      impureFiles.clear();
      for (PartitionSnapshot snapshot : replicas.listCurrent()) {
        List<Extent> impureExtents = snapshot.getVersion().listExtents();
        impureExtents.removeAll(listKeptExtents(snapshot, runChooser.apply(snapshot), erasure));
        impureExtents.forEach(extent -> impureFiles.add(extent.file()));
      }
      rewriteReplicas(
          new Pass(
              runChooser,
              keptExtents -> {
                impureFiles.addAll(
                    Sets.difference(
                        CompactionPolicy.findFilesWithGarbage(keptExtents), exemptFiles));
                return impureFiles;
              },
              Long.MAX_VALUE,
              outputListener,
              erasure));
    } while (!Collections.disjoint(listCurrentFiles(), impureFiles));
  }

  private Set<DataFile> listCurrentFiles() {
    return replicas.listCurrent().stream()
        .flatMap(snapshot -> snapshot.getVersion().listExtents().stream())
        .map(Extent::file)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Erasure createErasure(Map<Integer, Set<Integer>> droppedColumns) {
    return new Erasure(droppedColumns, new StatisticsPurger(droppedColumns, scratchFactory));
  }

  private static void checkNotInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the purge was interrupted");
    }
  }

  private boolean rewriteReplicas(Pass pass) {
    Map<PartitionSnapshot, RunRange> ranges = new LinkedHashMap<>();
    List<Extent> keptExtents = new ArrayList<>();
    for (PartitionSnapshot snapshot : replicas.listCurrent()) {
      RunRange runs = pass.runChooser.apply(snapshot);
      ranges.put(snapshot, runs);
      keptExtents.addAll(listKeptExtents(snapshot, runs, pass.erasure));
    }
    Set<DataFile> filesToEmpty =
        Sets.union(pass.fileChooser.apply(keptExtents), replicas.getMissingFiles());
    Deque<Map.Entry<PartitionSnapshot, RunRange>> pending = new ArrayDeque<>(ranges.entrySet());
    pending.removeIf(
        entry ->
            entry.getValue().isEmpty()
                && !CompactionPolicy.needsDeletionMerge(entry.getKey())
                && entry.getKey().getVersion().listExtents().stream()
                    .map(Extent::file)
                    .noneMatch(filesToEmpty::contains));
    boolean hasWork = !pending.isEmpty();
    while (!pending.isEmpty() && !Thread.currentThread().isInterrupted()) {
      writeFile(pending, filesToEmpty, pass);
      replicas.saveManifest();
    }
    return hasWork;
  }

  /** Compacts partitions from the head of {@code pending} into one new file. */
  private void writeFile(
      Deque<Map.Entry<PartitionSnapshot, RunRange>> pending,
      Set<DataFile> filesToEmpty,
      Pass pass) {
    try (DataFileWriter file = replicas.createFile();
        Scratch scratch = scratchFactory.get()) {
      pass.outputListener.accept(file.getFile());
      List<Task> tasks = new ArrayList<>();
      Map<Extent, Extent> copies = new HashMap<>();
      while (!pending.isEmpty() && file.getByteCount() < TARGET_FILE_SIZE) {
        PartitionSnapshot snapshot = pending.getFirst().getKey();
        RunRange runs = pending.removeFirst().getValue();
        if (mustAwaitTurn(snapshot, runs)) {
          continue;
        }
        try {
          tasks.add(
              new Task(
                  snapshot.getPartitionIndex(),
                  runs.isEmpty()
                      ? null
                      : PageChecksums.runRead(
                          () -> rewriteRuns(snapshot, runs, pass.erasure, file, scratch))));
        } catch (CorruptDataException exception) {
          LOGGER.error("Cannot compact partition {}", snapshot.getPartitionIndex(), exception);
          continue;
        }
        for (Extent extent : listKeptExtents(snapshot, runs, pass.erasure)) {
          if (filesToEmpty.contains(extent.file()) && file.getByteCount() < pass.maxFileSize) {
            copies.put(extent, file.writeExtent(output -> output.writeMemory(extent.getMemory())));
          }
        }
      }
      file.syncFile();
      replicas.updateReplicas(() -> publishTasks(tasks, copies, file, pass.erasure));
    }
  }

  private RunRewrite rewriteRuns(
      PartitionSnapshot snapshot,
      RunRange runs,
      Erasure erasure,
      DataFileWriter file,
      Scratch scratch) {

    if (runs.reclaimsGarbage()) {
      for (Extent run : snapshot.getVersion().runs().subList(runs.start(), runs.end())) {
        // Copying a file for a tiny part of it would cost far more than it frees.
        if (run.length() >= MIN_RECLAIMED_FRACTION * run.file().getByteCount()) {
          reclaimedFiles.add(run.file());
        }
      }
    }
    return runs.end() < snapshot.getRuns().size()
        ? new RunShrinker(snapshot, runs.start(), file, scratch)
        : new RunMerger(snapshot, runs.start(), erasure.droppedColumns, file, scratch);
  }

  private void publishTasks(
      List<Task> tasks, Map<Extent, Extent> copies, DataFileWriter file, Erasure erasure) {
    Map<PartitionVersion, PartitionSnapshot> basesByVersion = new LinkedHashMap<>();
    for (Task task : tasks) {
      PartitionSnapshot latest = replicas.getCurrent(task.partitionIndex);
      if (latest.getContentId() != 0 && (task.rewrite == null || task.rewrite.canRebase(latest))) {
        PartitionVersion version =
            task.rewrite == null
                ? mergeDeletionSets(latest, file)
                : task.rewrite.rebaseVersion(latest);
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
      PartitionSnapshot snapshot, RunRange runs, Erasure erasure) {
    List<Extent> extents = snapshot.getVersion().listExtents();
    List<Extent> rewrittenRuns = extents.subList(runs.start(), runs.end());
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
