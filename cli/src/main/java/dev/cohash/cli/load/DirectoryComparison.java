package dev.cohash.cli.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.cli.load.PastLoad.Entry;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Pairs the files of a directory with the files of the load history that have their bytes. It is
 * not changed after its construction.
 */
final class DirectoryComparison {
  final SourceDirectory directory;

  /** The directory's loads from its present path, in the order of their commits. */
  final List<PastLoad> ownLoads = new ArrayList<>();

  /** Files that the directory had at its last load. */
  final Map<TableFile, Entry> currentFiles = new HashMap<>();

  /** Files that it had only before its last load. */
  final Map<TableFile, Entry> restoredFiles = new HashMap<>();

  /** Files that were loaded from another path. */
  final Map<TableFile, Entry> movedFiles = new LinkedHashMap<>();

  /** Files with rows that it had at its last load, and no longer has. */
  final List<Entry> lostEntries = new ArrayList<>();

  private final List<HistoryIndex> indexes;
  private final FileInspector inspector;
  private final OriginalFiles originals;

  DirectoryComparison(
      SourceDirectory directory,
      List<HistoryIndex> indexes,
      FileInspector inspector,
      OriginalFiles originals) {
    this.directory = directory;
    this.indexes = indexes;
    this.inspector = inspector;
    this.originals = originals;
    searchIndexes(index -> index.loadsByLocation.get(directory.location))
        .filter(directory::ownsLoad)
        .forEachOrdered(ownLoads::add);
    ownLoads.stream().collect(groupingBy(PastLoad::tableOid)).forEach(this::matchOwnFiles);
    matchMovedFiles();
  }

  Optional<Entry> findEntry(TableFile file) {
    return Stream.of(currentFiles, restoredFiles, movedFiles)
        .flatMap(entries -> Stream.ofNullable(entries.get(file)))
        .findFirst();
  }

  boolean isNew(TableFile file) {
    return findEntry(file).isEmpty();
  }

  /** Returns whether a table that has loaded rows of the directory has further files in it. */
  boolean hasGainedFiles() {
    return currentFiles.values().stream()
        .filter(entry -> entry.file().hasRows())
        .map(entry -> entry.load().tableOid())
        .distinct()
        .anyMatch(tableOid -> directory.listFiles(tableOid).stream().anyMatch(this::isNew));
  }

  /** Returns the version of the batch that last stored the rows of {@code entry}. */
  long getStoreVersion(Entry entry) {
    long version = entry.load().loadVersion();
    return entry.file().isStored()
        ? version
        : listStoredEntries(entry.load().tableOid(), entry.file().contentHash()).stream()
            .mapToLong(other -> other.load().loadVersion())
            .filter(other -> other < version)
            .max()
            .orElse(0);
  }

  private void matchOwnFiles(int tableOid, List<PastLoad> loads) {
    ListMultimap<HashCode, Entry> current = LinkedListMultimap.create();
    HistoryIndex.listCurrentEntries(loads)
        .forEach(entry -> current.put(entry.file().contentHash(), entry));
    ListMultimap<HashCode, Entry> earlier = LinkedListMultimap.create();
    loads.stream()
        .flatMap(load -> load.listEntries().stream())
        .filter(entry -> !current.containsKey(entry.file().contentHash()))
        .forEachOrdered(entry -> earlier.put(entry.file().contentHash(), entry));
    Set<String> names = new HashSet<>();
    for (TableFile file : directory.listFiles(tableOid)) {
      names.add(file.path().getFileName().toString());
      HashCode hash = inspector.getContentHash(file);
      if (current.containsKey(hash)) {
        currentFiles.put(file, current.get(hash).removeLast());
      } else if (earlier.containsKey(hash)) {
        restoredFiles.put(file, earlier.get(hash).removeLast());
      }
    }
    for (Entry entry : current.values()) {
      // A command that named its files did not record the whole directory.
      if (entry.file().hasRows()
          && (entry.load().scope() != FileSet.Scope.NAMED || names.contains(entry.file().name()))) {
        lostEntries.add(entry);
      }
    }
  }

  private void matchMovedFiles() {
    boolean hasIdentifyingFile = false;
    boolean hasNewRows = false;
    for (Map.Entry<Integer, List<TableFile>> table : directory.filesByTable.entrySet()) {
      for (TableFile file : table.getValue()) {
        if (!isNew(file) || !inspector.hasRows(file)) {
          continue;
        }
        List<Entry> entries = listStoredEntries(table.getKey(), inspector.getContentHash(file));
        Entry entry =
            entries.stream()
                .filter(other -> !directory.ownsLoad(other.load()))
                .sorted(
                    Comparator.comparing((Entry other) -> !hasSameIdentity(file, other))
                        .thenComparing(other -> !hasSameName(other.load())))
                .filter(other -> mayBeOriginal(file, other))
                .filter(other -> originals.claimEntry(other, file, directory))
                .findFirst()
                .orElse(null);
        hasNewRows |= entry == null;
        if (entry != null) {
          movedFiles.put(file, entry);
          hasIdentifyingFile |=
              hasSameIdentity(file, entry)
                  || countDirectories(entries.stream().map(Entry::load)) == 1;
        }
      }
    }
    // A file that several directories had, such as a list of regions, identifies none of them.
    if (hasNewRows && !hasIdentifyingFile) {
      movedFiles.values().forEach(originals::releaseEntry);
      movedFiles.clear();
    }
  }

  /** Equal bytes under other partition values are other rows, unless the file itself has moved. */
  private boolean mayBeOriginal(TableFile file, Entry entry) {
    PastLoad load = entry.load();
    return (load.mayHavePartitionValues(directory.getPartitionHashes(load.tableOid()))
            || load.location().equals(directory.location)
            || (hasSameIdentity(file, entry) && entry.findPath().filter(Files::exists).isEmpty()))
        && !originals.hasOriginal(entry, file, directory);
  }

  /**
   * Returns a load from another path whose rows may be among the new files, although none of those
   * has the bytes of one of its files.
   */
  Optional<PastLoad> findEditedLoad() {
    Map<Integer, List<TableFile>> newFiles = new HashMap<>();
    directory.filesByTable.forEach(
        (tableOid, files) -> {
          List<TableFile> selected =
              files.stream().filter(file -> isNew(file) && inspector.hasRows(file)).toList();
          if (!selected.isEmpty()) {
            newFiles.put(tableOid, selected);
          }
        });
    // A later load of the directory has settled what became of the files of an earlier one.
    long settledVersion =
        Stream.concat(
                ownLoads.stream(),
                movedFiles.values().stream().map(Entry::load).filter(directory::isDirectoryOf))
            .filter(load -> load.scope() != FileSet.Scope.NAMED)
            .mapToLong(PastLoad::loadVersion)
            .max()
            .orElse(0);
    Stream<PastLoad> relatedLoads =
        Stream.concat(
                searchIndexes(index -> index.loadsByIdentity.get(directory.attributes.identity())),
                searchIndexes(index -> index.loadsByVersion.get(directory.attributes.version())))
            .filter(load -> directory.isDirectoryOf(load) && load.loadVersion() > settledVersion)
            .filter(load -> !originals.isAccountedFor(load, directory, false));
    return Stream.concat(movedFiles.values().stream().map(Entry::load), relatedLoads)
        .filter(load -> load.scope() != FileSet.Scope.NAMED)
        .map(PastLoad::location)
        .distinct()
        .flatMap(location -> findIncompleteLoad(location, newFiles.keySet()).stream())
        .findFirst()
        .or(() -> findLoadOfInode(newFiles))
        .or(() -> findLoadOfRows(newFiles));
  }

  /** Returns a load from {@code location} with a file that is nowhere to be found. */
  private Optional<PastLoad> findIncompleteLoad(String location, Set<Integer> tableOids) {
    return searchIndexes(index -> index.loadsByLocation.get(location))
        .filter(load -> tableOids.contains(load.tableOid()) && !directory.ownsLoad(load))
        .filter(load -> isMatched(load) || directory.isDirectoryOf(load))
        .collect(groupingBy(PastLoad::tableOid))
        .values()
        .stream()
        .flatMap(loads -> HistoryIndex.listCurrentEntries(loads).stream())
        .filter(entry -> entry.file().hasRows() && !directory.hasContent(entry))
        .filter(entry -> !originals.isClaimed(entry) && !OriginalFiles.isUnmodified(entry))
        .map(Entry::load)
        .findFirst();
  }

  private boolean isMatched(PastLoad load) {
    return movedFiles.values().stream()
        .anyMatch(entry -> entry.load().getBatchKey().equals(load.getBatchKey()));
  }

  /** Returns a load with a file that has since been moved here and edited. */
  private Optional<PastLoad> findLoadOfInode(Map<Integer, List<TableFile>> newFiles) {
    for (Map.Entry<Integer, List<TableFile>> table : newFiles.entrySet()) {
      for (TableFile file : table.getValue()) {
        long identity = inspector.describeFile(file).identity();
        Optional<PastLoad> load =
            searchIndexes(
                    index -> identity == 0 ? List.of() : index.entriesByIdentity.get(identity))
                .filter(entry -> entry.load().tableOid() == table.getKey())
                .filter(entry -> !directory.hasContent(entry) && !originals.isClaimed(entry))
                .map(Entry::load)
                .filter(other -> !other.location().equals(directory.location))
                .findFirst();
        if (load.isPresent()) {
          return load;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns a load that has the majority of a sample among {@code newFiles}: of that of its whole
   * directory, or of that of a file which has left its path.
   */
  private Optional<PastLoad> findLoadOfRows(Map<Integer, List<TableFile>> newFiles) {
    if (indexes.stream().allMatch(index -> index.entriesByRowHash.isEmpty())) {
      return Optional.empty();
    }
    Set<Integer> sharedHashes = new HashSet<>();
    Map<List<Object>, Entry> entries = new LinkedHashMap<>();
    for (TableFile file : newFiles.values().stream().flatMap(List::stream).toList()) {
      for (int hash : inspector.hashLeadingRows(file)) {
        for (Entry entry : searchIndexes(index -> index.entriesByRowHash.get(hash)).toList()) {
          PastLoad load = entry.load();
          if (newFiles.containsKey(load.tableOid())
              && !directory.ownsLoad(load)
              && load.mayHavePartitionValues(directory.getPartitionHashes(load.tableOid()))) {
            sharedHashes.add(hash);
            entries.putIfAbsent(entry.getKey(), entry);
          }
        }
      }
    }
    Map<List<Object>, Entry> entriesByBatch = new LinkedHashMap<>();
    entries.values().forEach(entry -> entriesByBatch.put(entry.load().getBatchKey(), entry));
    return Stream.concat(
            selectIdentifying(
                    entriesByBatch.values(), entry -> getRowSample(entry.load()), sharedHashes)
                .filter(entry -> !originals.isAccountedFor(entry.load(), directory, true)),
            selectIdentifying(
                    entries.values(), entry -> entry.file().rowSample().asList(), sharedHashes)
                .filter(originals::hasDisappeared))
        .map(Entry::load)
        .findFirst();
  }

  /**
   * Selects those with most of their sample in {@code hashes}, if no other directory had it too.
   */
  private static Stream<Entry> selectIdentifying(
      Collection<Entry> entries, Function<Entry, List<Integer>> sampler, Set<Integer> hashes) {
    // Samples of the same rows have the same smallest hash, unlike those of merged directories.
    ListMultimap<Integer, Entry> entriesBySmallestHash = LinkedListMultimap.create();
    for (Entry entry : entries) {
      List<Integer> sample = sampler.apply(entry);
      List<Integer> shared = sample.stream().filter(hashes::contains).toList();
      if (2 * shared.size() > sample.size()) {
        entriesBySmallestHash.put(shared.getFirst(), entry);
      }
    }
    return entriesBySmallestHash.asMap().values().stream()
        .filter(group -> countDirectories(group.stream().map(Entry::load)) == 1)
        .map(
            group ->
                Collections.max(
                    group, Comparator.comparingLong(entry -> entry.load().loadVersion())));
  }

  /** Returns the sample of the rows that the batch of {@code load} stored from its directory. */
  private List<Integer> getRowSample(PastLoad load) {
    return RowSample.selectSample(
        searchIndexes(index -> index.loadsByLocation.get(load.location()))
            .filter(other -> other.loadVersion() == load.loadVersion())
            .flatMap(other -> other.files().stream())
            .filter(LoadedFile::isStored)
            .flatMap(file -> file.rowSample().stream().boxed())
            .collect(toSet()));
  }

  private List<Entry> listStoredEntries(int tableOid, HashCode contentHash) {
    return searchIndexes(index -> index.entriesByContent.get(contentHash))
        .filter(entry -> entry.load().tableOid() == tableOid && entry.file().isStored())
        .toList();
  }

  private boolean hasSameIdentity(TableFile file, Entry entry) {
    long identity = entry.file().identity();
    return directory.isDirectoryOf(entry.load())
        || (identity != 0 && identity == inspector.describeFile(file).identity());
  }

  private boolean hasSameName(PastLoad load) {
    return load.findDirectory()
        .filter(path -> path.endsWith(directory.path.getFileName()))
        .isPresent();
  }

  /** A directory keeps its path when it is replaced, and its identity when it is moved. */
  private static int countDirectories(Stream<PastLoad> loads) {
    List<PastLoad> list = loads.toList();
    return Math.min(
        list.stream().map(PastLoad::location).collect(toSet()).size(),
        list.stream()
            .map(load -> load.identity() == 0 ? load.location() : load.identity())
            .collect(toSet())
            .size());
  }

  private <T> Stream<T> searchIndexes(Function<HistoryIndex, List<T>> lookup) {
    return indexes.stream().flatMap(index -> lookup.apply(index).stream());
  }
}
