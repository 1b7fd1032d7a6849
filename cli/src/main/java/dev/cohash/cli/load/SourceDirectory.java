package dev.cohash.cli.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.hash.HashCode;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.metadata.commit.FileSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A batch of the command that is a directory, in the terms of the load history. Thread-safe. */
final class SourceDirectory {
  final int index;
  final BatchFiles batch;
  final Path path;
  final String location;
  final PathAttributes attributes;
  final Map<Integer, List<TableFile>> filesByTable;

  private final FileInspector inspector;
  private final Map<Integer, List<Long>> partitionHashes = new ConcurrentHashMap<>();
  private final Map<Integer, Set<HashCode>> contentHashes = new ConcurrentHashMap<>();

  /** {@code index} is its position in the order of the command. */
  SourceDirectory(int index, BatchFiles batch, TargetCatalog catalog, FileInspector inspector) {
    this.index = index;
    this.batch = batch;
    this.inspector = inspector;
    path = requireNonNull(batch.directory());
    location = formatLocation(path);
    attributes = PathAttributes.readAttributes(path);
    filesByTable =
        batch.files().stream()
            .collect(groupingBy(file -> catalog.getTable(file).id(), LinkedHashMap::new, toList()));
  }

  /** Unlike a path's string, its URI does not depend on the locale. */
  static String formatLocation(Path directory) {
    String uri = directory.toUri().toString();
    return uri.endsWith("/") ? uri : uri + "/";
  }

  /** The path by which the command reaches the files may differ from the real one. */
  boolean hasValuesInPath() throws IOException {
    return location.contains("=")
        || !PathColumns.listPartitionNames(batch.files().getFirst().path()).isEmpty();
  }

  List<TableFile> listFiles(int tableOid) {
    return filesByTable.getOrDefault(tableOid, List.of());
  }

  List<Long> getPartitionHashes(int tableOid) {
    return partitionHashes.computeIfAbsent(
        tableOid, _ -> inspector.hashPartitionValues(listFiles(tableOid)));
  }

  boolean hasContent(PastLoad.Entry entry) {
    return contentHashes
        .computeIfAbsent(
            entry.load().tableOid(),
            tableOid ->
                listFiles(tableOid).stream()
                    .map(inspector::getContentHash)
                    .collect(Collectors.toSet()))
        .contains(entry.file().contentHash());
  }

  /** Returns whether {@code load} read this path, for the same table and partition. */
  boolean ownsLoad(PastLoad load) {
    return load.location().equals(location)
        && filesByTable.containsKey(load.tableOid())
        && load.hasPartitionValues(getPartitionHashes(load.tableOid()));
  }

  /** Returns whether the file system shows this to be the directory of {@code load}. */
  boolean isDirectoryOf(PastLoad load) {
    return load.scope() != FileSet.Scope.NAMED
        && ((attributes.identity() != 0 && attributes.identity() == load.identity())
            || (attributes.isCopy()
                && attributes.version() == load.version()
                && load.findDirectory().filter(Files::exists).isEmpty()));
  }
}
