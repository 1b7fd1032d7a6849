package dev.cohash.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.cli.load.PastLoad.Entry;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.history.FileRequest;
import dev.cohash.metadata.commit.FileSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides, from the load history, which files of a directory remain to be loaded. Thread-safe. */
final class ResumePlanner {
  /**
   * @param files what the commit adds to the load history; null if it adds nothing
   * @param skippedVersion the last load version that had one of the other files, or else 0
   */
  record Plan(
      String batchId,
      BatchFiles remainingFiles,
      @Nullable FileRequest files,
      long skippedVersion) {}

  /** The part of a load that decides the order of upserts. */
  private record Write(long loadVersion, int tableOid, long jobId, String location) {}

  private final LoadJob job;
  private final HistorySnapshot history;
  private final HistoryIndex index;
  private final LegacyIdReader legacyIds;
  private final List<Write> writes = new ArrayList<>();
  private final Map<SourceDirectory, Supplier<DirectoryComparison>> comparisons = new HashMap<>();

  private final Supplier<List<DirectoryComparison>> changedDirectories =
      Suppliers.memoize(this::findChangedDirectories);

  private final Supplier<Map<Integer, SourceDirectory>> lastSkippedDirectories =
      Suppliers.memoize(this::findLastSkippedDirectories);

  ResumePlanner(LoadJob job, HistorySnapshot history) {
    this.job = job;
    this.history = history;
    index =
        new HistoryIndex(history.loads().stream().filter(load -> load.label().equals(job.label)));
    legacyIds =
        new LegacyIdReader(
            history.legacyLoads(), job.label, job.listDirectories(), job.catalog, job.inspector);
    for (HistorySnapshot.LegacyLoad load : history.legacyLoads()) {
      String location = legacyIds.getLocation(load.id());
      load.tableOids()
          .forEach(
              oid ->
                  writes.add(new Write(load.loadVersion(), oid, PastLoad.LEGACY_JOB_ID, location)));
    }
    for (PastLoad load : history.loads()) {
      if (load.files().stream().anyMatch(file -> file.isStored() && file.hasRows())) {
        writes.add(new Write(load.loadVersion(), load.tableOid(), load.jobId(), load.location()));
      }
    }
    for (SourceDirectory directory : job.listDirectories()) {
      comparisons.put(directory, Suppliers.memoize(() -> compareDirectory(directory)));
    }
  }

  long getKnownVersion() {
    return history.getKnownVersion();
  }

  /** Fails with 23505 if only the user can tell which files are new. */
  Plan planBatch(BatchFiles batch) {
    SourceDirectory directory = job.findDirectory(batch);
    if (directory == null) {
      return new Plan(batch.name(), batch, job.describeNamedFiles(batch), 0);
    }
    DirectoryComparison comparison = getComparison(directory);
    BatchFiles remainingFiles = selectFiles(comparison);
    if (remainingFiles.files().isEmpty()) {
      long loadVersion =
          batch.files().stream()
              .flatMap(file -> comparison.findEntry(file).stream())
              .mapToLong(entry -> entry.load().loadVersion())
              .max()
              .orElseThrow();
      return new Plan("", remainingFiles, null, loadVersion);
    }
    if (job.duplicateAction != LoadJob.DuplicateAction.LOAD && !history.isEmpty()) {
      if (!job.isUpsert) {
        checkChangedDirectories(comparison, remainingFiles);
      } else if (job.duplicateAction == null
          || (!comparison.hasGainedFiles() && comparison.movedFiles.isEmpty())) {
        checkLaterDirectories(directory, remainingFiles);
        checkRepeatedFiles(comparison, remainingFiles);
      }
    }
    return new Plan(
        job.createBatchId(),
        remainingFiles,
        job.describeDirectory(comparison, remainingFiles, history.getKnownVersion()),
        0);
  }

  private DirectoryComparison getComparison(SourceDirectory directory) {
    return requireNonNull(comparisons.get(directory)).get();
  }

  private DirectoryComparison compareDirectory(SourceDirectory directory) {
    HistoryIndex legacyIndex = new HistoryIndex(legacyIds.listLoads(directory).stream());
    return new DirectoryComparison(
        directory, List.of(legacyIndex, index), job.inspector, job.originals);
  }

  /** Returns the files to load, without regard to the other directories of the command. */
  private BatchFiles selectFiles(DirectoryComparison comparison) {
    BatchFiles batch = comparison.directory.batch;
    BatchFiles newFiles = batch.selectFiles(comparison::isNew);
    boolean hasNewRows = newFiles.files().stream().anyMatch(job.inspector::hasRows);
    boolean hasChanged =
        !comparison.lostEntries.isEmpty()
            || !comparison.restoredFiles.isEmpty()
            || !comparison.movedFiles.isEmpty()
            || comparison.hasGainedFiles();
    if (job.duplicateAction == LoadJob.DuplicateAction.LOAD) {
      return hasChanged ? batch : newFiles;
    }
    if (job.duplicateAction == null && !comparison.movedFiles.isEmpty() && !hasNewRows) {
      throw createMoveError(comparison);
    }
    if (job.duplicateAction == null && job.isUpsert) {
      return hasChanged ? batch : newFiles;
    }
    if (hasUnknownChange(comparison)) {
      throw createUnknownChangeError(comparison);
    }
    PastLoad editedLoad = hasNewRows ? comparison.findEditedLoad().orElse(null) : null;
    if (editedLoad != null) {
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "%s may have rows that load version %d read from %s, and it is unknown which of its rows are new"
              .formatted(batch.directory(), editedLoad.loadVersion(), describeLocation(editedLoad)),
          "Move the new rows to another directory, or pass --duplicates load to load all.");
    }
    if (job.duplicateAction == null && !comparison.movedFiles.isEmpty()) {
      throw createMoveError(comparison);
    }
    if (job.duplicateAction == null && comparison.hasGainedFiles()) {
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "%s was loaded when it had %d of its %d files"
              .formatted(
                  batch.directory(),
                  batch.files().size() - newFiles.files().size(),
                  batch.files().size()),
          "Pass --duplicates skip to load only the added files, or --duplicates load to load all.");
    }
    return newFiles;
  }

  /** A lost file may have become a new one. Skipping a restored upsert would keep outdated rows. */
  private boolean hasUnknownChange(DirectoryComparison comparison) {
    boolean hasRestoredFiles = !comparison.restoredFiles.isEmpty();
    return (job.isUpsert && hasRestoredFiles)
        || (!comparison.lostEntries.isEmpty()
            && (comparison.directory.batch.files().stream().anyMatch(comparison::isNew)
                || (job.duplicateAction == null && !hasRestoredFiles)));
  }

  /**
   * Refuses new files while another directory of the command has lost files of their tables, which
   * may have been edited and moved. The command would stop at that directory anyway.
   */
  private void checkChangedDirectories(DirectoryComparison comparison, BatchFiles newFiles) {
    Set<Integer> tableOids = job.listTableOids(newFiles.files());
    for (DirectoryComparison changed : changedDirectories.get()) {
      if (changed.lostEntries.stream()
          .anyMatch(
              entry ->
                  tableOids.contains(entry.load().tableOid())
                      && !comparison.directory.hasContent(entry))) {
        throw createUnknownChangeError(changed);
      }
    }
  }

  private List<DirectoryComparison> findChangedDirectories() {
    Set<String> locations = new HashSet<>();
    writes.forEach(write -> locations.add(write.location()));
    List<DirectoryComparison> changed = new ArrayList<>();
    for (SourceDirectory directory : job.listDirectories()) {
      try {
        if (locations.contains(directory.location) && hasUnknownChange(getComparison(directory))) {
          changed.add(getComparison(directory));
        }
      } catch (SqlException _) {
        // The batch reports an unreadable file in its turn.
      }
    }
    return changed;
  }

  /** Refuses an upsert that precedes a directory whose committed rows will not be repeated. */
  private void checkLaterDirectories(SourceDirectory directory, BatchFiles files) {
    for (int tableOid : job.listTableOids(files.files())) {
      SourceDirectory later = lastSkippedDirectories.get().get(tableOid);
      if (later != null && later.index > directory.index) {
        throw createOrderError(files, later.path.toString());
      }
    }
  }

  /** Returns, by table OID, the last directory that omits files of the table. */
  private Map<Integer, SourceDirectory> findLastSkippedDirectories() {
    Map<Integer, SourceDirectory> directories = new HashMap<>();
    for (SourceDirectory directory : job.listDirectories()) {
      Set<TableFile> skippedFiles = new HashSet<>(directory.batch.files());
      try {
        selectFiles(getComparison(directory)).files().forEach(skippedFiles::remove);
      } catch (SqlException e) {
        // A directory that asks for --duplicates may have committed any of its files.
        if (e.getSqlState() != SqlState.UNIQUE_VIOLATION) {
          continue;
        }
      }
      job.listTableOids(skippedFiles).forEach(tableOid -> directories.put(tableOid, directory));
    }
    return directories;
  }

  /** Refuses to upsert a file again after another directory has written its table. */
  private void checkRepeatedFiles(DirectoryComparison comparison, BatchFiles files) {
    List<Entry> entries =
        files.files().stream()
            .flatMap(file -> comparison.findEntry(file).stream())
            .filter(entry -> entry.file().hasRows())
            .toList();
    Set<String> ownLocations = new HashSet<>(Set.of(comparison.directory.location));
    Map<Integer, Long> storeVersions = new HashMap<>();
    for (Entry entry : entries) {
      ownLocations.add(entry.load().location());
      storeVersions.merge(entry.load().tableOid(), comparison.getStoreVersion(entry), Math::min);
    }
    long lastWholeVersion =
        comparison.ownLoads.stream()
            .filter(load -> load.scope() == FileSet.Scope.WHOLE)
            .filter(load -> load.files().stream().allMatch(file -> file.isStored()))
            .mapToLong(PastLoad::loadVersion)
            .max()
            .orElse(0);
    for (Write write : writes) {
      // The command repeats its later directories, and had put its earlier ones first before.
      if (write.loadVersion() > storeVersions.getOrDefault(write.tableOid(), Long.MAX_VALUE)
          && write.jobId() != job.id
          && !ownLocations.contains(write.location())
          && job.originals.listDirectories(write.location()).stream()
              .noneMatch(
                  other ->
                      other.index > comparison.directory.index
                          || write.loadVersion() < lastWholeVersion)) {
        throw createOrderError(
            files, "load version %d (%s)".formatted(write.loadVersion(), write.location()));
      }
    }
  }

  private static String describeLocation(PastLoad load) {
    return load.findDirectory().map(String::valueOf).orElse(load.location());
  }

  private static SqlException createMoveError(DirectoryComparison comparison) {
    PastLoad load = comparison.movedFiles.values().iterator().next().load();
    BatchFiles batch = comparison.directory.batch;
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s has files that were loaded from another path or with other partition values: %d of %d, as load version %d from %s"
            .formatted(
                batch.directory(),
                comparison.movedFiles.size(),
                batch.files().size(),
                load.loadVersion(),
                describeLocation(load)),
        "Pass --duplicates skip if they were moved or copied, or --duplicates load if they are further data.");
  }

  private static SqlException createUnknownChangeError(DirectoryComparison comparison) {
    BatchFiles batch = comparison.directory.batch;
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s has changed since it was loaded, and it is unknown which of its %d files are new"
            .formatted(batch.directory(), batch.files().size()),
        "Move the new files to another directory, or pass --duplicates load to load all. If files were only removed, pass --duplicates skip.");
  }

  private static SqlException createOrderError(BatchFiles batch, String laterName) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "upserting %s could overwrite the newer rows of %s, which has committed"
            .formatted(batch.directory(), laterName),
        "Pass --duplicates skip if it has only gained files, a new --batch-id to apply all directories in order, or --duplicates load to upsert it regardless.");
  }
}
