package dev.cohash.cli.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.history.FileRequest;
import dev.cohash.metadata.commit.FileList;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One run of the command, and what its batches add to the load history. Thread-safe. */
final class LoadJob {
  /** What to do with files that were loaded from another path, or whose directory has changed. */
  enum DuplicateAction {
    SKIP,
    LOAD
  }

  final long id = new SecureRandom().nextLong(PastLoad.LEGACY_JOB_ID + 1, Long.MAX_VALUE);
  final String label;
  final @Nullable DuplicateAction duplicateAction;
  final boolean isUpsert;
  final TargetCatalog catalog;
  final FileInspector inspector;
  final OriginalFiles originals;
  private final boolean ignoresColumns;
  private final Map<BatchFiles, SourceDirectory> directories = new LinkedHashMap<>();

  /** {@code label} is the {@code --batch-id} of a command that loads directories, or empty. */
  LoadJob(
      List<BatchFiles> batches,
      String label,
      @Nullable DuplicateAction duplicateAction,
      boolean isUpsert,
      boolean ignoresColumns,
      TargetCatalog catalog,
      FileInspector inspector) {
    this.label = label;
    this.duplicateAction = duplicateAction;
    this.isUpsert = isUpsert;
    this.ignoresColumns = ignoresColumns;
    this.catalog = catalog;
    this.inspector = inspector;
    for (BatchFiles batch : batches) {
      if (batch.isDirectory()) {
        directories.put(batch, new SourceDirectory(directories.size(), batch, catalog, inspector));
      }
    }
    originals = new OriginalFiles(directories.values(), duplicateAction == DuplicateAction.SKIP);
  }

  /** In the order in which they are loaded. */
  Collection<SourceDirectory> listDirectories() {
    return directories.values();
  }

  @Nullable SourceDirectory findDirectory(BatchFiles batch) {
    return directories.get(batch);
  }

  Set<Integer> listTableOids(Collection<TableFile> files) {
    return files.stream().map(file -> catalog.getTable(file).id()).collect(toSet());
  }

  /** Every role can read the id, so it tells nothing of the files. */
  String createBatchId() {
    return (label.isEmpty() ? "" : "%.200s/".formatted(label)) + "load-" + UUID.randomUUID();
  }

  /**
   * Describes {@code storedFiles}, and the other files of their directory that the history does not
   * yet have under its path.
   */
  FileRequest describeDirectory(
      DirectoryComparison comparison, BatchFiles storedFiles, long knownVersion) {
    SourceDirectory directory = comparison.directory;
    Set<TableFile> stored = Set.copyOf(storedFiles.files());
    Map<Long, List<FileSet>> fileSets = new TreeMap<>();
    directory.filesByTable.forEach(
        (tableOid, files) -> {
          List<LoadedFile> records = new ArrayList<>();
          for (TableFile file : files) {
            PastLoad.Entry entry = comparison.currentFiles.get(file);
            if (stored.contains(file)
                || entry == null
                || entry.load().jobId() == PastLoad.LEGACY_JOB_ID) {
              records.add(inspector.describeFile(file).withStored(stored.contains(file)));
            }
          }
          if (!records.isEmpty()) {
            fileSets.put(
                (long) tableOid,
                List.of(
                    new FileSet(
                        directory.location,
                        directory.attributes.identity(),
                        directory.attributes.version(),
                        directory.getPartitionHashes(tableOid),
                        records.size() == files.size() ? FileSet.Scope.WHOLE : FileSet.Scope.ADDED,
                        FileList.packFiles(records))));
          }
        });
    return new FileRequest(
        id, label, ignoresColumns, fileSets, knownVersion, duplicateAction == DuplicateAction.LOAD);
  }

  FileRequest describeNamedFiles(BatchFiles batch) {
    Map<Long, List<FileSet>> fileSets = new TreeMap<>();
    for (List<TableFile> files :
        batch.files().stream()
            .collect(
                groupingBy(
                    file -> List.of(catalog.getTable(file).id(), getParent(file)),
                    LinkedHashMap::new,
                    toList()))
            .values()) {
      fileSets
          .computeIfAbsent((long) catalog.getTable(files.getFirst()).id(), _ -> new ArrayList<>())
          .add(
              new FileSet(
                  SourceDirectory.formatLocation(getParent(files.getFirst())),
                  0,
                  0,
                  inspector.hashPartitionValues(files),
                  FileSet.Scope.NAMED,
                  FileList.packFiles(files.stream().map(inspector::describeFile).toList())));
    }
    return new FileRequest(id, label, ignoresColumns, fileSets, 0, true);
  }

  private static Path getParent(TableFile file) {
    try {
      return file.path().toAbsolutePath().resolveSibling("").toRealPath();
    } catch (IOException e) {
      throw BadRows.addFile(file, new SqlException(SqlState.IO_ERROR, "reading failed: " + e));
    }
  }
}
