package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.cli.load.HistorySnapshot.LegacyLoad;
import dev.cohash.coordinator.history.LegacyBatchId;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import java.nio.file.InvalidPathException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives entries of the load history from the {@link LegacyBatchId}s of earlier releases. An id
 * has one hash for all its files, so its entries depend on the directory that is compared with it.
 */
final class LegacyIdReader {
  private static final int SHORT_HASH_CHARS = 8;
  private static final int MIN_TRUNCATED_CHARS = 64;

  private final TargetCatalog catalog;
  private final FileInspector inspector;

  /** By the name, location, inode, file hashes and row hashes of their ids. */
  private final ListMultimap<String, LegacyLoad> loadsByKey = ArrayListMultimap.create();

  /** The locations of the command, by their hashes. */
  private final Map<String, String> locations = new HashMap<>();

  LegacyIdReader(
      List<LegacyLoad> loads,
      String label,
      Collection<SourceDirectory> directories,
      TargetCatalog catalog,
      FileInspector inspector) {
    this.catalog = catalog;
    this.inspector = inspector;
    directories.forEach(
        directory ->
            locations.put(LegacyBatchId.hashLocation(directory.location), directory.location));
    for (LegacyLoad load : loads) {
      LegacyBatchId id = load.id();
      // A long name was truncated, and with it perhaps the label.
      if (id.getLabel().equals(label)
          || (id.name().length() >= MIN_TRUNCATED_CHARS && label.startsWith(id.name()))) {
        Stream.of(
                List.of(id.anchor().isEmpty() ? id.name() : id.anchor(), id.location()),
                id.listHints('h'),
                id.listHints('i'),
                listRowHashes(id))
            .flatMap(List::stream)
            .forEach(key -> loadsByKey.put(key, load));
      }
    }
  }

  /** Returns the location of {@code id} if the command has it, and otherwise a unique text. */
  String getLocation(LegacyBatchId id) {
    return locations.getOrDefault(
        id.location(), "unknown:" + (id.location().isEmpty() ? id.fingerprint() : id.location()));
  }

  /** Returns the loads that may have had files or rows of {@code directory}, in commit order. */
  List<PastLoad> listLoads(SourceDirectory directory) {
    if (loadsByKey.isEmpty()) {
      return List.of();
    }
    List<LegacyLoad> candidates = loadsByKey.get(LegacyBatchId.hashLocation(directory.location));
    Map<String, Set<TableFile>> subsets = findSubsets(directory, candidates);
    // The loads of other paths cannot matter to a directory that is unchanged.
    if (candidates.isEmpty()
        || !Set.copyOf(directory.batch.files())
            .equals(subsets.get(getFingerprint(candidates.getLast().id())))
        || !mayHavePartitionValues(candidates.getLast().id(), directory)) {
      candidates = findCandidates(directory);
      subsets = findSubsets(directory, candidates);
    }
    List<PastLoad> loads = new ArrayList<>();
    Set<List<Object>> storedFiles = new HashSet<>();
    for (LegacyLoad load : candidates) {
      Set<TableFile> subset = subsets.get(getFingerprint(load.id()));
      // An id of release 0.2.0 or 0.3.0 may share only its name, as unrelated directories do.
      if (subset != null || !load.id().anchor().isEmpty() || isAtLocation(load.id(), directory)) {
        for (int tableOid : load.tableOids()) {
          if (directory.filesByTable.containsKey(tableOid)) {
            loads.add(deriveLoad(directory, load, tableOid, subset, storedFiles));
          }
        }
      }
    }
    return List.copyOf(loads);
  }

  private List<LegacyLoad> findCandidates(SourceDirectory directory) {
    List<String> keys = new ArrayList<>();
    keys.add(LegacyBatchId.hashLocation(directory.location));
    keys.add(formatIdentity(directory));
    keys.add(directory.batch.name());
    for (TableFile file : directory.batch.files()) {
      keys.add(getShortHash(file));
      inspector
          .hashLeadingRows(file)
          .forEach(hash -> keys.add(HexFormat.of().toHexDigits((int) hash)));
    }
    Set<LegacyLoad> candidates = new TreeSet<>(Comparator.comparingLong(LegacyLoad::loadVersion));
    keys.forEach(key -> candidates.addAll(loadsByKey.get(key)));
    return List.copyOf(candidates);
  }

  /**
   * @param subset the files of the load, or null if the directory lacks some of them
   * @param storedFiles identifies those of the earlier loads, which this one may have skipped
   */
  private PastLoad deriveLoad(
      SourceDirectory directory,
      LegacyLoad load,
      int tableOid,
      @Nullable Set<TableFile> subset,
      Set<List<Object>> storedFiles) {
    LegacyBatchId id = load.id();
    String location = findLocation(id, directory);
    List<LoadedFile> files = new ArrayList<>();
    for (TableFile file : directory.listFiles(tableOid)) {
      String shortHash = getShortHash(file);
      if (subset != null
          ? subset.contains(file)
          : id.anchor().equals(shortHash) || id.listHints('h').contains(shortHash)) {
        LoadedFile current = inspector.describeFile(file);
        boolean isFirst = storedFiles.add(List.of(location, file));
        files.add(
            new LoadedFile(
                current.name(),
                current.byteCount(),
                current.hasRows(),
                0,
                0,
                current.contentHash(),
                ImmutableIntArray.of(),
                isFirst || id.hints().contains("w")));
      }
    }
    if (subset == null) {
      files.add(
          new LoadedFile(
              "",
              0,
              true,
              0,
              0,
              PastLoad.createUnknownHash(load.loadVersion(), ""),
              ImmutableIntArray.copyOf(
                  listRowHashes(id).stream()
                      .limit(LoadedFile.MAX_SAMPLE_SIZE)
                      .mapToInt(hash -> Integer.parseUnsignedInt(hash, 16))),
              true));
    }
    List<Long> partitionHashes = directory.getPartitionHashes(tableOid);
    return new PastLoad(
        load.loadVersion(),
        tableOid,
        PastLoad.LEGACY_JOB_ID,
        id.getLabel(),
        location,
        id.listHints('i').contains(formatIdentity(directory)) ? directory.attributes.identity() : 0,
        0,
        mayHavePartitionValues(id, directory)
            ? partitionHashes
            : partitionHashes.stream().map(hash -> ~hash).toList(),
        FileSet.Scope.WHOLE,
        files);
  }

  /** Returns, by fingerprint, the files of each of {@code loads} that the directory has whole. */
  private Map<String, Set<TableFile>> findSubsets(
      SourceDirectory directory, Collection<LegacyLoad> loads) {
    Set<String> shortHashes =
        directory.batch.files().stream().map(this::getShortHash).collect(toSet());
    Map<String, Set<TableFile>> subsets = new HashMap<>();
    for (List<LegacyBatchId> ids :
        loads.stream()
            .map(LegacyLoad::id)
            .filter(id -> id.anchor().isEmpty() || shortHashes.contains(id.anchor()))
            .collect(groupingBy(id -> List.of(getName(id, directory), id.tableOids())))
            .values()) {
      String name = getName(ids.getFirst(), directory);
      List<TableFile> files =
          directory.batch.files().stream()
              .filter(file -> ids.getFirst().mayHaveTable(catalog.getTable(file).id()))
              .toList();
      String oidFingerprint = hashByOid(name, files);
      Set<String> searchedFingerprints = new HashSet<>();
      for (LegacyBatchId id : ids) {
        boolean hasAllFiles =
            id.location().isEmpty()
                ? id.fingerprint().equals(hashBytes(files))
                : id.oidFingerprint().equals(oidFingerprint)
                    // A table that was created again has kept only its name.
                    || id.fingerprint().equals(hashByName(name, directory.batch.files()));
        if (hasAllFiles) {
          subsets.put(getFingerprint(id), Set.copyOf(files));
        } else if (isAtLocation(id, directory)
            || !(id.location().isEmpty() || locations.containsKey(id.location()))) {
          // Many directories of a command may share a file, and each search is expensive.
          searchedFingerprints.add(id.oidFingerprint());
        }
      }
      if (!searchedFingerprints.isEmpty()) {
        subsets.putAll(
            new SubsetSearch(
                    searchedFingerprints,
                    subset -> hashByOid(name, files.stream().filter(subset::contains).toList()))
                .findSubsets(files));
      }
    }
    return subsets;
  }

  private static String getFingerprint(LegacyBatchId id) {
    return id.location().isEmpty() ? id.fingerprint() : id.oidFingerprint();
  }

  /** The id has only the start of a long name. */
  private static String getName(LegacyBatchId id, SourceDirectory directory) {
    return isAtLocation(id, directory) ? directory.batch.name() : id.name();
  }

  private static boolean isAtLocation(LegacyBatchId id, SourceDirectory directory) {
    return id.location().equals(LegacyBatchId.hashLocation(directory.location));
  }

  /** The name of the id leads to its location if that is beside {@code directory}. */
  private String findLocation(LegacyBatchId id, SourceDirectory directory) {
    try {
      String name = id.name().substring(id.name().lastIndexOf('/') + 1);
      String sibling = SourceDirectory.formatLocation(directory.path.resolveSibling(name));
      return LegacyBatchId.hashLocation(sibling).equals(id.location()) ? sibling : getLocation(id);
    } catch (InvalidPathException _) {
      return getLocation(id);
    }
  }

  /** Releases hashed different spellings. Hashes of different numbers of values tell nothing. */
  private boolean mayHavePartitionValues(LegacyBatchId id, SourceDirectory directory) {
    List<PathValues> values =
        directory.batch.files().stream().map(inspector::getPathValues).toList();
    List<String> hashes =
        List.of(
            hashValues(values, PathValues::canonicalTexts, text -> text),
            hashValues(values, PathValues::rawTexts, text -> text),
            hashValues(values, PathValues::texts, text -> text),
            hashValues(
                values, PathValues::texts, text -> text.replaceAll("(?<![\\d.])0+(?=\\d)", "")),
            hashValues(
                values,
                PathValues::texts,
                text -> text.replaceAll("(?<![\\d.])\\d(?!\\d)", "0$0")));
    return id.partitionHash().isEmpty()
        || id.partitionHash().charAt(0) != hashes.getFirst().charAt(0)
        || hashes.contains(id.partitionHash())
        || id.listHints('s').stream().anyMatch(hashes::contains);
  }

  private static String hashValues(
      List<PathValues> pathValues,
      Function<PathValues, List<@Nullable String>> form,
      Function<String, String> speller) {
    List<String> values =
        pathValues.stream()
            .map(form)
            .distinct()
            .sorted(Comparator.comparing(List::toString))
            .flatMap(List::stream)
            .map(value -> value == null ? "" : "=" + speller.apply(value))
            .toList();
    return "%x%.10s"
        .formatted(values.size() % 16, LegacyBatchId.hashText(String.join("\0", values)));
  }

  private String hashByOid(String name, List<TableFile> files) {
    Hasher hasher = Hashing.sha256().newHasher().putString(name + "\0oid\0", UTF_8);
    files.stream()
        .sorted(Comparator.comparingInt(file -> catalog.getTable(file).id()))
        .forEachOrdered(
            file ->
                hasher
                    .putInt(catalog.getTable(file).id())
                    .putString(inspector.getContentHash(file).toString(), UTF_8));
    return FileInspector.shortenHash(hasher).toString();
  }

  private String hashByName(String name, List<TableFile> files) {
    Hasher hasher = Hashing.sha256().newHasher().putString(name + "\0name\0", UTF_8);
    for (TableFile file : files) {
      hasher.putString(
          catalog.getTable(file).name() + "\0" + inspector.getContentHash(file), UTF_8);
    }
    return FileInspector.shortenHash(hasher).toString();
  }

  private String hashBytes(List<TableFile> files) {
    Hasher hasher = Hashing.sha256().newHasher();
    files.forEach(file -> FileInspector.putFile(hasher.putInt(catalog.getTable(file).id()), file));
    return FileInspector.shortenHash(hasher).toString();
  }

  private String getShortHash(TableFile file) {
    return inspector.getContentHash(file).toString().substring(0, SHORT_HASH_CHARS);
  }

  private static String formatIdentity(SourceDirectory directory) {
    return "%012x".formatted(directory.attributes.identity());
  }

  private static List<String> listRowHashes(LegacyBatchId id) {
    return id.listHints('r').stream()
        .flatMap(Splitter.fixedLength(SHORT_HASH_CHARS)::splitToStream)
        .toList();
  }
}
