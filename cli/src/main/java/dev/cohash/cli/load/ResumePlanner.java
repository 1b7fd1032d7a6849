package dev.cohash.cli.load;

import static dev.cohash.cli.load.CommittedId.PARTITION_HASH_CHARS;
import static dev.cohash.cli.load.CommittedId.VERSION_MARK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the committed batch ids, which files of a directory remain to be loaded.
 * Directories with the same name and files are called duplicates. Thread-safe.
 */
final class ResumePlanner {
  /**
   * What to do with files that were loaded from a path outside this command, or before their
   * directory gained others.
   */
  enum DuplicateAction {
    SKIP,
    LOAD
  }

  /**
   * @param batchId the id to commit under or, if no file remains, the one that has committed
   * @param exclusion the value of {@code cohash.batch_exclusion} that names the duplicates which
   *     would invalidate this plan, if another command committed one meanwhile
   */
  record Plan(String batchId, BatchFiles remainingFiles, @Nullable String exclusion) {
    Plan(String batchId, BatchFiles remainingFiles) {
      this(batchId, remainingFiles, null);
    }
  }

  /** Reads the files when a hash is first needed. */
  private record Directory(
      int index,
      BatchFiles batch,
      Supplier<DirectoryBatchId> id,
      Supplier<String> partitionPrefix,
      Supplier<String> spelledPrefix,
      Supplier<String> rawPrefix,
      Supplier<List<String>> respelledPrefixes) {
    boolean hasValuesOf(CommittedId committed) {
      return Stream.concat(
              Stream.of(committed.getPartitionPrefix()),
              committed.id().findSpellingHash().map(hash -> hash + "#").stream())
          .anyMatch(List.of(partitionPrefix.get(), spelledPrefix.get(), rawPrefix.get())::contains);
    }

    boolean mayHaveValuesOf(CommittedId committed) {
      return committed.mayHavePartitionValues(partitionPrefix.get())
          || hasValuesOf(committed)
          || respelledPrefixes.get().contains(committed.getPartitionPrefix());
    }

    /** Is empty if the path spells its values canonically. */
    String getSpellingHash() {
      return rawPrefix.get().equals(partitionPrefix.get()) ? "" : rawPrefix.get().replace("#", "");
    }

    String hashInode() {
      return OriginalDirectory.hashInode(requireNonNull(batch.directory()));
    }

    String formatName() {
      return partitionPrefix.get() + batch.name();
    }
  }

  /**
   * @param sampleHashes those of a directory's {@link RowSample}
   * @param loadedHashes those of its leading rows that committed ids have
   */
  private record LeadingRows(List<String> sampleHashes, Set<String> loadedHashes) {}

  private final TargetCatalog catalog;
  private final long lastKnownVersion;
  private final List<BatchFiles> batches;
  private final @Nullable DuplicateAction duplicateAction;
  private final boolean upsert;
  private final Function<BatchFiles.TableFile, PathValues> pathValueReader;
  private final Function<BatchFiles.TableFile, List<String>> rowHasher;
  private final Map<Directory, List<CommittedId>> relevantIdsByDirectory =
      new ConcurrentHashMap<>();
  private final Map<BatchFiles.TableFile, String> contentHashes = new ConcurrentHashMap<>();
  private final Map<BatchFiles.TableFile, Boolean> hasRowsByFile = new ConcurrentHashMap<>();
  private final Map<BatchFiles, Directory> directories = new HashMap<>();
  private final SetMultimap<String, CommittedId> idsByFingerprint = LinkedHashMultimap.create();

  private final SetMultimap<String, CommittedId> idsByAnchor = LinkedHashMultimap.create();

  private final SetMultimap<String, CommittedId> idsByFileHash = LinkedHashMultimap.create();

  private final SetMultimap<String, CommittedId> idsByRowHash = LinkedHashMultimap.create();

  private final SetMultimap<String, CommittedId> idsByInodeHash = LinkedHashMultimap.create();

  private final SetMultimap<String, Directory> directoriesByLocation = LinkedHashMultimap.create();

  /** In the order of their commits. */
  private final SetMultimap<String, CommittedId> idsByLocation = LinkedHashMultimap.create();

  /** For each name, the directories of each fingerprint in load order. */
  private final Map<String, Supplier<Map<String, List<Directory>>>> duplicates = new HashMap<>();

  /** The names of the ids {@code NAME@HASH}, which releases up to 0.2.0 gave to directories. */
  private final Set<String> legacyNames = new HashSet<>();

  /** For each batch id, the location of the directory that {@link #claimLoad} accepted. */
  private final Map<String, String> renamedLocations = new ConcurrentHashMap<>();

  private final Supplier<Map<Integer, Integer>> lastSkippedIndexes =
      Suppliers.memoize(this::findLastSkippedIndexes);

  private final Supplier<List<Directory>> changedDirectories =
      Suppliers.memoize(this::findChangedDirectories);

  private final Supplier<Map<Directory, SqlException>> movedFileErrors =
      Suppliers.memoize(this::findMovedFileErrors);

  /**
   * @param pathValueReader returns the column values that the path of a file supplies
   * @param rowHasher returns the hashes of the leading rows of a file
   */
  ResumePlanner(
      TargetCatalog catalog,
      List<BatchFiles> batches,
      @Nullable DuplicateAction duplicateAction,
      boolean upsert,
      Function<BatchFiles.TableFile, PathValues> pathValueReader,
      Function<BatchFiles.TableFile, List<String>> rowHasher) {
    this.catalog = catalog;
    lastKnownVersion = catalog.committedVersions().values().stream().reduce(0L, Math::max);
    this.batches = batches;
    this.duplicateAction = duplicateAction;
    this.upsert = upsert;
    this.pathValueReader = pathValueReader;
    this.rowHasher = rowHasher;
    catalog.committedVersions().entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .forEach(this::addCommittedId);
    IntStream.range(0, batches.size())
        .filter(index -> batches.get(index).identifiedByContent())
        .mapToObj(this::addDirectory)
        .collect(groupingBy(directory -> directory.batch().name()))
        .forEach(
            (name, group) ->
                duplicates.put(
                    name,
                    Suppliers.memoize(
                        () ->
                            group.stream()
                                .collect(groupingBy(other -> other.id().get().fingerprint())))));
  }

  /** Only a fingerprint proves the content, so the server compares the rows of any other id. */
  Plan planBatch(BatchFiles batch) {
    return planBatch(batch, true);
  }

  private Plan planBatch(BatchFiles batch, boolean checksOtherBatches) {
    Directory directory = directories.get(batch);
    if (directory == null) {
      return new Plan(batch.name(), batch);
    }
    DirectoryBatchId id = directory.id().get();
    String location = id.location();
    List<CommittedId> relevantIds = getRelevantIds(directory);
    if (duplicateAction != DuplicateAction.SKIP
        && hasOtherPartitionValues(directory, relevantIds)) {
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "%s was loaded with other partition values".formatted(batch.directory()),
          "Pass --duplicates skip if a table has gained a partition column. If a symbolic link supplies new values, replace it by a copy.");
    }
    if (relevantIds.stream().noneMatch(committed -> committed.id().location().equals(id.location()))
        && !relevantIds.isEmpty()) {
      // Each earlier load that no duplicate of this command accounts for stands for one of them.
      List<String> ownLocations =
          listDuplicateLocations(
              directory, other -> getRelevantIds(other).stream().anyMatch(relevantIds::contains));
      List<String> loadedLocations =
          relevantIds.stream().map(committed -> committed.id().location()).distinct().toList();
      List<String> foreignLocations = subtractLocations(loadedLocations, ownLocations);
      int index = subtractLocations(ownLocations, loadedLocations).indexOf(location);
      if (duplicateAction == null && !foreignLocations.isEmpty() && hasRows(batch.files())) {
        throw createDuplicateError(batch);
      }
      if (duplicateAction == DuplicateAction.SKIP && index < foreignLocations.size()) {
        location = foreignLocations.get(index);
      }
    }
    Supplier<LeadingRows> rows = Suppliers.memoize(() -> readLeadingRows(batch));
    Supplier<DirectoryBatchId> newId =
        () ->
            id.addHints(
                directory.getSpellingHash(),
                rows.get().sampleHashes(),
                isRepeatedInCommand(directory) ? "" : directory.hashInode());
    boolean isUnchanged =
        relevantIds.stream().map(committed -> committed.id().location()).anyMatch(location::equals);
    boolean isWholeUpsert = upsert && !isUnchanged && duplicateAction != DuplicateAction.SKIP;
    Plan plan =
        upsert && location.equals(id.location()) && isReverted(batch, id, relevantIds)
            ? new Plan(
                newId
                    .get()
                    .markWholeUpsert()
                    .formatId(lastKnownVersion + VERSION_MARK + directory.formatName()),
                batch)
            : planTables(
                directory,
                location,
                () -> isWholeUpsert ? newId.get().markWholeUpsert() : newId.get(),
                relevantIds);
    if (plan.remainingFiles().files().isEmpty()) {
      return plan;
    }
    long afterVersion = mayHaveUnlistedLoad(batch) ? 0 : lastKnownVersion;
    if (duplicateAction == DuplicateAction.LOAD) {
      // The same files at the same path have another id on another machine.
      return new Plan(
          plan.batchId(),
          plan.remainingFiles(),
          isRepeatedInCommand(directory) ? null : afterVersion + " " + id.formatRepetitionPart());
    }
    Map<String, Set<BatchFiles.TableFile>> renamedLoads =
        isUnchanged || !listLoadedIds(batch, id).isEmpty() ? Map.of() : findRenamedLoads(directory);
    for (Map.Entry<String, Set<BatchFiles.TableFile>> load : renamedLoads.entrySet()) {
      if (duplicateAction == null) {
        throw createRenameError(batch, load.getKey());
      }
      if (load.getValue().containsAll(batch.files())) {
        return new Plan(load.getKey(), batch.selectFiles(_ -> false));
      }
    }
    Set<BatchFiles.TableFile> loadedFiles =
        isUnchanged || (upsert && duplicateAction == null)
            ? Set.of()
            : findLoadedFiles(directory, renamedLoads.values());
    if (duplicateAction == null && !loadedFiles.isEmpty()) {
      throw createAdditionError(batch, loadedFiles.size());
    }
    BatchFiles remainingFiles =
        plan.remainingFiles().selectFiles(file -> !loadedFiles.contains(file));
    if (!upsert && !isUnchanged && !remainingFiles.files().isEmpty()) {
      checkSharedFiles(directory, remainingFiles.files());
      if (loadedFiles.isEmpty()) {
        checkSharedRows(directory, rows.get().loadedHashes());
        checkMovedInode(directory);
      }
      if (checksOtherBatches) {
        checkChangedDirectories(directory, loadedFiles);
        checkMovedFiles(directory);
      }
    }
    if (checksOtherBatches && upsert && loadedFiles.isEmpty()) {
      checkUpsertOrder(directory);
    }
    return new Plan(
        plan.batchId(),
        remainingFiles,
        id.formatExclusion(afterVersion, listDuplicateLocations(directory, _ -> true))
            + formatLocationExclusion(directory));
  }

  /**
   * Returns whether only the server can tell if the directory was loaded. Its id need not be equal
   * then, since the hints depend on the release, the options and the file system.
   */
  boolean mayHaveUnlistedLoad(BatchFiles batch) {
    Directory directory = directories.get(batch);
    return directory != null
        && catalog.committedVersions().size() >= TargetCatalog.MAX_LISTED_ID_COUNT
        && !idsByLocation.containsKey(directory.id().get().location())
        && !idsByFingerprint.containsKey(directory.id().get().oidFingerprint());
  }

  /**
   * Returns the word of {@code cohash.batch_exclusion} for loads of the directory with other files,
   * which must not match the batches of this command.
   */
  private String formatLocationExclusion(Directory directory) {
    DirectoryBatchId id = directory.id().get();
    List<Directory> others =
        directoriesByLocation.get(id.location()).stream()
            .filter(other -> !other.equals(directory))
            .toList();
    if (others.stream().anyMatch(other -> other.id().get().tables().startsWith(id.tables()))) {
      return isRepeatedInCommand(directory) ? "" : " +" + id.formatRepetitionPart();
    }
    return " +_" + id.location() + "_" + (others.isEmpty() ? "" : id.tables());
  }

  /**
   * Returns whether the command has the same files at the same real path again, as through links in
   * two partitions. No exclusion can tell that batch from a concurrent command's, so the id must be
   * equal on every machine.
   */
  private boolean isRepeatedInCommand(Directory directory) {
    DirectoryBatchId id = directory.id().get();
    return directoriesByLocation.get(id.location()).stream()
        .filter(other -> !other.equals(directory))
        .anyMatch(other -> other.id().get().oidFingerprint().equals(id.oidFingerprint()));
  }

  /** Returns a planner for the same batches and tables that knows {@code committedVersions}. */
  ResumePlanner withCommittedVersions(Map<String, Long> committedVersions) {
    return new ResumePlanner(
        new TargetCatalog(catalog.tables(), committedVersions),
        batches,
        duplicateAction,
        upsert,
        pathValueReader,
        rowHasher);
  }

  boolean isCommitted(String batchId) {
    return catalog.committedVersions().containsKey(batchId);
  }

  long getCommittedVersion(String batchId) {
    return requireNonNull(catalog.committedVersions().get(batchId));
  }

  /**
   * Returns whether the directory was loaded only with other partition values. Either a symbolic
   * link supplies new values, or a table has gained a partition column and the rows are loaded.
   */
  private static boolean hasOtherPartitionValues(Directory directory, List<CommittedId> ids) {
    return !ids.isEmpty()
        && ids.stream()
            .noneMatch(id -> id.getPartitionPrefix().isEmpty() || directory.hasValuesOf(id));
  }

  private List<CommittedId> getRelevantIds(Directory directory) {
    return relevantIdsByDirectory.computeIfAbsent(directory, this::selectRelevantIds);
  }

  /**
   * Returns the matching ids of the directory's location, or else those of its partition values, or
   * else those that record another number of partition values.
   */
  private List<CommittedId> selectRelevantIds(Directory directory) {
    DirectoryBatchId id = directory.id().get();
    List<CommittedId> matchingIds = listMatchingIds(id);
    return Stream.<Predicate<CommittedId>>of(
            committed -> committed.id().location().equals(id.location()),
            directory::hasValuesOf,
            committed -> directory.mayHaveValuesOf(committed))
        .map(filter -> matchingIds.stream().filter(filter).toList())
        .filter(ids -> !ids.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Returns the committed ids that have a fingerprint and a table of {@code id}. */
  private List<CommittedId> listMatchingIds(DirectoryBatchId id) {
    return Sets.union(
            idsByFingerprint.get(id.fingerprint()), idsByFingerprint.get(id.oidFingerprint()))
        .stream()
        .filter(committed -> sharesTable(committed.id(), id))
        .toList();
  }

  /**
   * Returns whether the directory was loaded with these files, and last with others. It then needs
   * an id that differs from the first.
   */
  private boolean isReverted(BatchFiles batch, DirectoryBatchId id, List<CommittedId> matchingIds) {
    List<CommittedId> loadedIds = listLoadedIds(batch, id);
    return !Collections.disjoint(loadedIds, matchingIds)
        && !matchingIds.contains(loadedIds.getLast());
  }

  /** Returns the ids under which the directory was loaded with any files, in commit order. */
  private List<CommittedId> listLoadedIds(BatchFiles batch, DirectoryBatchId id) {
    return idsByLocation.get(id.location()).stream()
        .filter(committed -> sharesTable(committed.id(), id) && committed.hasName(batch.name()))
        .toList();
  }

  /**
   * Returns the files with which the directory was loaded.
   *
   * @param renamedSubsets the files of its loads under other names
   * @throws SqlException if it cannot be determined which files were added
   */
  private Set<BatchFiles.TableFile> findLoadedFiles(
      Directory directory, Collection<Set<BatchFiles.TableFile>> renamedSubsets) {
    BatchFiles batch = directory.batch();
    DirectoryBatchId id = directory.id().get();
    Set<String> anchors = listAnchors(batch);
    List<Set<BatchFiles.TableFile>> subsets = new ArrayList<>(findOwnSubsets(batch, id, anchors));
    subsets.addAll(findMovedSubsets(directory, anchors));
    subsets.addAll(renamedSubsets);
    // Subsets may differ in their choice among identical files, so each content counts as often as
    // in the subset that has it most.
    Map<List<Object>, List<BatchFiles.TableFile>> filesByContent = new HashMap<>();
    for (Set<BatchFiles.TableFile> subset : subsets) {
      subset.stream()
          .collect(
              groupingBy(
                  file ->
                      List.<Object>of(
                          catalog.getTable(file).id(), requireNonNull(contentHashes.get(file)))))
          .forEach(
              (content, files) ->
                  filesByContent.merge(
                      content, files, BinaryOperator.maxBy(Comparator.comparingInt(List::size))));
    }
    return filesByContent.values().stream().flatMap(List::stream).collect(toSet());
  }

  /** Returns the files of each earlier load from the directory's own path that it contains. */
  private Collection<Set<BatchFiles.TableFile>> findOwnSubsets(
      BatchFiles batch, DirectoryBatchId id, Set<String> anchors) {
    List<DirectoryBatchId> loadedIds =
        listLoadedIds(batch, id).stream().map(CommittedId::id).toList();
    if (loadedIds.isEmpty()) {
      return List.of();
    }
    Set<String> retainedAnchors =
        Sets.intersection(
            anchors, loadedIds.stream().map(DirectoryBatchId::anchor).collect(toSet()));
    if (retainedAnchors.isEmpty()) {
      throw createUnknownChangeError(batch);
    }
    Map<String, Set<BatchFiles.TableFile>> subsets = findSubsets(batch, loadedIds);
    if (!subsets.containsKey(loadedIds.getLast().oidFingerprint())) {
      throw createUnknownChangeError(batch);
    }
    return subsets.values();
  }

  /** As {@link #findOwnSubsets}, for loads under its name from other paths. */
  private Collection<Set<BatchFiles.TableFile>> findMovedSubsets(
      Directory directory, Set<String> anchors) {
    BatchFiles batch = directory.batch();
    List<CommittedId> duplicateIds = listMatchingIds(directory.id().get());
    List<DirectoryBatchId> loadedIds =
        anchors.stream()
            .flatMap(anchor -> idsByAnchor.get(anchor).stream())
            .filter(
                committed ->
                    !duplicateIds.contains(committed)
                        && committed.hasName(batch.name())
                        && sharesTable(committed.id(), directory.id().get())
                        && directory.mayHaveValuesOf(committed)
                        && mayHaveRowsOf(batch, committed))
            .map(CommittedId::id)
            .filter(id -> !isAtOriginalPath(id))
            .toList();
    if (loadedIds.isEmpty()) {
      return List.of();
    }
    Map<String, Set<BatchFiles.TableFile>> subsets = findSubsets(batch, loadedIds);
    // An id without an anchor shares only its name, as unrelated directories often do.
    if (loadedIds.stream()
        .anyMatch(id -> !id.anchor().isEmpty() && !subsets.containsKey(id.oidFingerprint()))) {
      throw createUnknownChangeError(batch);
    }
    return subsets.values().stream().filter(this::hasRows).toList();
  }

  /**
   * Returns false if {@code batch}, which has the largest file of {@code load}, has neither rows in
   * that file nor all files of the load with some rows. Unrelated days often share an empty file.
   */
  private boolean mayHaveRowsOf(BatchFiles batch, CommittedId load) {
    BatchFiles.TableFile anchorFile =
        batch.files().stream()
            .filter(file -> getAnchor(file).equals(load.id().anchor()))
            .findFirst()
            .orElse(null);
    if (anchorFile == null || hasRows(List.of(anchorFile))) {
      return hasRows(batch.files());
    }
    BatchFiles candidates =
        new BatchFiles(
                load.hasName(batch.name()) ? batch.name() : load.getName(),
                batch.directory(),
                batch.files())
            .selectFiles(file -> file.byteCount() <= anchorFile.byteCount());
    return hasRows(candidates.files())
        && (computeId(candidates).oidFingerprint().equals(load.id().oidFingerprint())
            || findSubsets(candidates, List.of(load.id())).values().stream()
                .anyMatch(this::hasRows));
  }

  private boolean hasRows(Collection<BatchFiles.TableFile> files) {
    return files.stream()
        .anyMatch(
            file -> hasRowsByFile.computeIfAbsent(file, _ -> !rowHasher.apply(file).isEmpty()));
  }

  /** Returns, by batch id, the files of each load that had another name, or recorded no path. */
  private Map<String, Set<BatchFiles.TableFile>> findRenamedLoads(Directory directory) {
    BatchFiles batch = directory.batch();
    DirectoryBatchId id = directory.id().get();
    String batchIdPrefix = getBatchIdPrefix(batch.name());
    List<CommittedId> candidates =
        listAnchors(batch).stream()
            .flatMap(anchor -> idsByAnchor.get(anchor).stream())
            .filter(
                committed ->
                    !isAtOriginalPath(committed.id())
                        && sharesTable(committed.id(), id)
                        && !committed.hasName(batch.name())
                        && getBatchIdPrefix(committed.getName()).equals(batchIdPrefix)
                        && directory.mayHaveValuesOf(committed)
                        && mayHaveRowsOf(batch, committed))
            .toList();
    Map<String, Set<BatchFiles.TableFile>> loads = new HashMap<>();
    if (legacyNames.contains(batch.name())) {
      String legacyId = computeLegacyId(batch);
      if (catalog.committedVersions().containsKey(legacyId) && claimLoad(legacyId, id)) {
        loads.put(legacyId, Set.copyOf(batch.files()));
      }
    }
    for (CommittedId committed : candidates) {
      DirectoryBatchId loadedId = committed.id();
      BatchFiles original = new BatchFiles(committed.getName(), batch.directory(), batch.files());
      boolean isIdentical = computeId(original).oidFingerprint().equals(loadedId.oidFingerprint());
      if ((!isIdentical && loadedId.anchor().isEmpty()) || hasOriginalSibling(batch, committed)) {
        continue;
      }
      Set<BatchFiles.TableFile> files =
          isIdentical
              ? Set.copyOf(batch.files())
              : findSubsets(original, List.of(loadedId)).get(loadedId.oidFingerprint());
      if (files == null && !upsert && loadedId.anchor().equals(id.anchor())) {
        throw createSharedFileError(batch, "the largest file", committed.text());
      }
      if (files != null && claimLoad(committed.text(), id)) {
        loads.put(committed.text(), files);
      }
    }
    return loads;
  }

  /**
   * Refuses a file of {@code remainingFiles} that may have been moved from a loaded directory,
   * alone or with it. A file that several directories had, or that has no rows, does not identify
   * one of them.
   */
  private void checkSharedFiles(Directory directory, List<BatchFiles.TableFile> remainingFiles) {
    BatchFiles batch = directory.batch();
    for (BatchFiles.TableFile file : remainingFiles) {
      String hash = getAnchor(file);
      CommittedId load =
          findMovedLoad(directory, Sets.union(idsByAnchor.get(hash), idsByFileHash.get(hash)))
              .orElse(null);
      if (load != null
          && !(isAtOriginalPath(load.id()) && isAtOriginalPath(load.id(), hash))
          && !OriginalDirectory.isSibling(
              requireNonNull(batch.directory()), load.getName(), load.id(), file)
          && hasRows(List.of(file))) {
        throw createSharedFileError(batch, "the file " + file.path().getFileName(), load.text());
      }
    }
  }

  /** As {@link #checkSharedFiles}, for the majority of the sampled rows of a load. */
  private void checkSharedRows(Directory directory, Set<String> rowHashes) {
    BatchFiles batch = directory.batch();
    // Samples of the same rows have the same smallest hash, unlike those of merged directories.
    SetMultimap<String, CommittedId> loadsBySmallestHash = LinkedHashMultimap.create();
    for (String hash : rowHashes) {
      for (CommittedId load : idsByRowHash.get(hash)) {
        List<String> sample = load.id().listRowHashes();
        List<String> sharedHashes = sample.stream().filter(rowHashes::contains).toList();
        if (2 * sharedHashes.size() > sample.size() && directory.mayHaveValuesOf(load)) {
          loadsBySmallestHash.put(sharedHashes.getFirst(), load);
        }
      }
    }
    for (Collection<CommittedId> loads : loadsBySmallestHash.asMap().values()) {
      CommittedId load = findMovedLoad(directory, loads).orElse(null);
      if (load != null
          && !isAtOriginalPath(load.id())
          && !OriginalDirectory.isSibling(
              requireNonNull(batch.directory()), load.getName(), load.id())) {
        throw new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "%s has rows that were loaded in batch %s, and it is unknown which of its rows are new"
                .formatted(batch.directory(), load.text()),
            "Move the new rows to another directory, or pass --duplicates load to load all.");
      }
    }
  }

  /** Refuses a directory that was loaded from another path, whatever its files have become. */
  private void checkMovedInode(Directory directory) {
    CommittedId load =
        findMovedLoad(directory, idsByInodeHash.get(directory.hashInode())).orElse(null);
    if (load != null && !isAtOriginalPath(load.id())) {
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "%s was moved and changed after batch %s loaded it, and it is unknown which of its rows are new"
              .formatted(directory.batch().directory(), load.text()),
          "Move the new rows to another directory, or pass --duplicates load to load all.");
    }
  }

  /**
   * Returns the latest of {@code candidates}, if all may be loads of one directory whose files may
   * have moved to {@code directory}.
   */
  private Optional<CommittedId> findMovedLoad(
      Directory directory, Collection<CommittedId> candidates) {
    List<CommittedId> loads =
        candidates.stream().filter(load -> sharesTable(load.id(), directory.id().get())).toList();
    return loads.stream()
        .max(Comparator.comparingLong(load -> getCommittedVersion(load.text())))
        .filter(
            load ->
                loads.stream().allMatch(earlier -> load.id().mayBeLaterLoadOf(earlier.id()))
                    && !renamedLocations.containsKey(load.text())
                    && !getRelevantIds(directory).contains(load)
                    && getBatchIdPrefix(load.getName())
                        .equals(getBatchIdPrefix(directory.batch().name()))
                    && directory.mayHaveValuesOf(load));
  }

  /**
   * Refuses new files while another directory of this command may have lost files of their tables,
   * since an id does not record every file. The command would stop at that directory anyway. A load
   * that has moved to {@code directory} whole is among its {@code loadedFiles}.
   */
  private void checkChangedDirectories(Directory directory, Set<BatchFiles.TableFile> loadedFiles) {
    Set<String> anchors = loadedFiles.stream().map(this::getAnchor).collect(toSet());
    for (Directory changed : changedDirectories.get()) {
      if (listLoadedIds(changed.batch(), changed.id().get()).stream()
          .filter(
              load ->
                  isAtOriginalPath(load.id())
                      || !anchors.contains(load.id().anchor())
                      || !directory.mayHaveValuesOf(load))
          .anyMatch(load -> sharesTable(load.id(), directory.id().get()))) {
        throw createUnknownChangeError(changed.batch());
      }
    }
  }

  /**
   * Refuses new files if the command would stop at a file of their tables that has left a loaded
   * directory. Its unrecorded files may have moved to {@code directory}.
   */
  private void checkMovedFiles(Directory directory) {
    movedFileErrors
        .get()
        .forEach(
            (other, error) -> {
              if (sharesTable(other.id().get(), directory.id().get())) {
                throw error;
              }
            });
  }

  /** Reads every directory, but only if the command lacks the original path of some load. */
  private Map<Directory, SqlException> findMovedFileErrors() {
    Set<String> fileHashes = new HashSet<>();
    for (CommittedId load : idsByLocation.values()) {
      if (!directoriesByLocation.containsKey(load.id().location())) {
        fileHashes.add(load.id().anchor());
        fileHashes.addAll(load.id().listFileHashes());
      }
    }
    Map<Directory, SqlException> errors = new LinkedHashMap<>();
    for (BatchFiles batch : fileHashes.isEmpty() ? List.<BatchFiles>of() : batches) {
      Directory directory = requireNonNull(directories.get(batch));
      try {
        if (batch.files().stream().map(this::getAnchor).anyMatch(fileHashes::contains)
            && !changedDirectories.get().contains(directory)) {
          Plan _ = planBatch(batch, false);
        }
      } catch (SqlException e) {
        // The batch reports any other error in its turn.
        if (e.getSqlState() == SqlState.UNIQUE_VIOLATION) {
          errors.put(directory, e);
        }
      }
    }
    return errors;
  }

  /** Returns the loaded directories of this command that have changed other than by added files. */
  private List<Directory> findChangedDirectories() {
    return Sets.intersection(directoriesByLocation.keySet(), idsByLocation.keySet()).stream()
        .flatMap(location -> directoriesByLocation.get(location).stream())
        .filter(this::hasUnknownChange)
        .toList();
  }

  private boolean hasUnknownChange(Directory directory) {
    try {
      DirectoryBatchId id = directory.id().get();
      if (listMatchingIds(id).isEmpty()) {
        findOwnSubsets(directory.batch(), id, listAnchors(directory.batch()));
      }
      return false;
    } catch (SqlException e) {
      // The batch reports any other error in its turn.
      return e.getSqlState() == SqlState.UNIQUE_VIOLATION;
    }
  }

  private LeadingRows readLeadingRows(BatchFiles batch) {
    RowSample sample = new RowSample();
    Set<String> loadedHashes = new HashSet<>();
    for (BatchFiles.TableFile file : batch.files()) {
      for (String hash : rowHasher.apply(file)) {
        sample.addHash(hash);
        if (idsByRowHash.containsKey(hash)) {
          loadedHashes.add(hash);
        }
      }
    }
    return new LeadingRows(sample.listHashes(), loadedHashes);
  }

  /** Returns whether no other directory has been recognized as the load {@code batchId}. */
  private boolean claimLoad(String batchId, DirectoryBatchId id) {
    return renamedLocations.computeIfAbsent(batchId, _ -> id.location()).equals(id.location());
  }

  private boolean hasOriginalSibling(BatchFiles batch, CommittedId committed) {
    return batch.files().stream()
        .filter(file -> getAnchor(file).startsWith(committed.id().anchor()))
        .limit(1)
        .anyMatch(
            file ->
                OriginalDirectory.isSibling(
                    requireNonNull(batch.directory()), committed.getName(), committed.id(), file));
  }

  private static String getBatchIdPrefix(String batchName) {
    return batchName.substring(0, batchName.lastIndexOf('/') + 1);
  }

  /** Refuses an upsert that could overwrite the newer rows of a batch that will not be repeated. */
  private void checkUpsertOrder(Directory directory) {
    BatchFiles batch = directory.batch();
    for (BatchFiles.TableFile file : batch.files()) {
      Integer lastIndex = lastSkippedIndexes.get().get(catalog.getTable(file).id());
      if (lastIndex != null && lastIndex > directory.index()) {
        throw createOrderError(batch, batches.get(lastIndex).name());
      }
    }
    DirectoryBatchId id = directory.id().get();
    List<CommittedId> repeatedIds =
        listAnchors(batch).stream()
            .flatMap(anchor -> idsByAnchor.get(anchor).stream())
            .filter(
                committed ->
                    sharesTable(committed.id(), id) && mayBeEarlierLoad(committed, directory))
            .toList();
    // A later load of the directory may have applied only added files, so the first one counts.
    long firstVersion = getFirstVersion(repeatedIds);
    Set<String> ownLocations =
        repeatedIds.stream().map(committed -> committed.id().location()).collect(toSet());
    for (CommittedId other : idsByLocation.values()) {
      if (getCommittedVersion(other.text()) > firstVersion
          && !ownLocations.contains(other.id().location())
          && sharesTable(other.id(), id)
          && !isOrderedByCommand(other, directory, repeatedIds)) {
        throw createOrderError(batch, other.getName());
      }
    }
  }

  /**
   * The directory has the largest file of {@code committed}. Under another name, no other load may
   * have had it.
   */
  private boolean mayBeEarlierLoad(CommittedId committed, Directory directory) {
    DirectoryBatchId loadedId = committed.id();
    String name = directory.batch().name();
    if (loadedId.location().equals(directory.id().get().location())) {
      return committed.hasName(name);
    }
    return !loadedId.anchor().isEmpty()
        && !isAtOriginalPath(loadedId)
        && directory.mayHaveValuesOf(committed)
        && mayHaveRowsOf(directory.batch(), committed)
        && (committed.hasName(name)
            || (getBatchIdPrefix(committed.getName()).equals(getBatchIdPrefix(name))
                && idsByAnchor.get(loadedId.anchor()).stream()
                    .allMatch(other -> other.id().location().equals(loadedId.location()))
                && !hasOriginalSibling(directory.batch(), committed)));
  }

  /**
   * Returns whether this command has the directory of {@code load} either after {@code directory},
   * or before it as in both the first of {@code repeatedIds} and a later one that had every file.
   */
  private boolean isOrderedByCommand(
      CommittedId load, Directory directory, List<CommittedId> repeatedIds) {
    String location = load.id().location();
    return directoriesByLocation.get(location).stream()
        .anyMatch(
            other ->
                other.index() >= directory.index()
                    || (getFirstVersion(idsByLocation.get(location)) < getFirstVersion(repeatedIds)
                        && repeatedIds.stream()
                            .anyMatch(
                                own ->
                                    own.id().isWholeUpsert()
                                        && getCommittedVersion(own.text())
                                            > getCommittedVersion(load.text()))));
  }

  /** Returns {@code Long.MAX_VALUE} if {@code ids} is empty. */
  private long getFirstVersion(Collection<CommittedId> ids) {
    return ids.stream()
        .mapToLong(id -> getCommittedVersion(id.text()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns, for each table's OID, the index of its last batch that omits committed files. */
  private Map<Integer, Integer> findLastSkippedIndexes() {
    Map<Integer, Integer> indexes = new HashMap<>();
    if (idsByLocation.isEmpty() && legacyNames.isEmpty()) {
      return indexes;
    }
    for (int index = 0; index < batches.size(); index++) {
      for (BatchFiles.TableFile file : listSkippedFiles(batches.get(index))) {
        indexes.put(catalog.getTable(file).id(), index);
      }
    }
    return indexes;
  }

  /** A directory that asks for {@code --duplicates} may have committed any of its files. */
  private Collection<BatchFiles.TableFile> listSkippedFiles(BatchFiles batch) {
    try {
      return Sets.difference(
          Set.copyOf(batch.files()), Set.copyOf(planBatch(batch, false).remainingFiles().files()));
    } catch (SqlException e) {
      // The batch reports any other error in its turn.
      return e.getSqlState() == SqlState.UNIQUE_VIOLATION ? batch.files() : List.of();
    }
  }

  /**
   * Returns whether this command has a directory at the path of {@code id} that retains its anchor.
   * Otherwise the files may have moved, even if others have replaced them.
   */
  private boolean isAtOriginalPath(DirectoryBatchId id) {
    return isAtOriginalPath(id, id.anchor());
  }

  private boolean isAtOriginalPath(DirectoryBatchId id, String fileHash) {
    return directoriesByLocation.get(id.location()).stream()
        .anyMatch(directory -> listAnchors(directory.batch()).contains(fileHash));
  }

  /** Returns the anchors that earlier loads of the files may have, including the empty one. */
  private Set<String> listAnchors(BatchFiles batch) {
    return Stream.concat(Stream.of(""), batch.files().stream().map(this::getAnchor))
        .collect(toSet());
  }

  private Map<String, Set<BatchFiles.TableFile>> findSubsets(
      BatchFiles batch, List<DirectoryBatchId> ids) {
    return new SubsetSearch(
            ids.stream().map(DirectoryBatchId::oidFingerprint).collect(toSet()),
            files -> computeId(batch.selectFiles(files::contains)).oidFingerprint())
        .findSubsets(batch.files());
  }

  /** Keeps the files whose tables were created after the directory was loaded. */
  private Plan planTables(
      Directory directory,
      String location,
      Supplier<DirectoryBatchId> newId,
      List<CommittedId> committedIds) {
    BatchFiles batch = directory.batch();
    DirectoryBatchId id = directory.id().get().withLocation(location);
    for (CommittedId committed : committedIds) {
      if (committed.id().location().equals(id.location())
          && committed.id().tables().equals(id.tables())) {
        return new Plan(committed.text(), batch.selectFiles(_ -> false));
      }
    }
    Plan plan =
        new Plan(newId.get().withLocation(location).formatId(directory.formatName()), batch);
    for (CommittedId committed : committedIds) {
      if (committed.id().location().equals(id.location())) {
        Set<Integer> loadedOids =
            committed.id().decodeTableOids().orElseThrow(() -> createRecreationError(committed));
        BatchFiles remainingFiles =
            plan.remainingFiles()
                .selectFiles(file -> !loadedOids.contains(catalog.getTable(file).id()));
        if (remainingFiles.files().isEmpty()) {
          return new Plan(committed.text(), remainingFiles);
        }
        plan = new Plan(plan.batchId(), remainingFiles);
      }
    }
    return plan;
  }

  /** A batch whose tables were all dropped has left no rows. */
  private static boolean sharesTable(DirectoryBatchId first, DirectoryBatchId second) {
    Optional<Set<Integer>> firstOids = first.decodeTableOids();
    Optional<Set<Integer>> secondOids = second.decodeTableOids();
    return firstOids.isEmpty()
        || secondOids.isEmpty()
        || !Collections.disjoint(firstOids.get(), secondOids.get());
  }

  private List<String> listDuplicateLocations(Directory directory, Predicate<Directory> filter) {
    Map<String, List<Directory>> groups =
        requireNonNull(duplicates.get(directory.batch().name())).get();
    return requireNonNull(groups.get(directory.id().get().fingerprint())).stream()
        .filter(filter)
        .map(other -> other.id().get().location())
        .distinct()
        .toList();
  }

  private static List<String> subtractLocations(List<String> locations, List<String> excluded) {
    Set<String> excludedSet = new HashSet<>(excluded);
    return locations.stream().filter(location -> !excludedSet.contains(location)).toList();
  }

  private void addCommittedId(String text) {
    Optional<DirectoryBatchId> id = DirectoryBatchId.parseId(text);
    if (id.isPresent()) {
      idsByAnchor.put(id.get().anchor(), new CommittedId(text, id.get()));
      id.get()
          .listRowHashes()
          .forEach(hash -> idsByRowHash.put(hash, new CommittedId(text, id.get())));
      id.get()
          .listFileHashes()
          .forEach(hash -> idsByFileHash.put(hash, new CommittedId(text, id.get())));
      id.get()
          .findInodeHash()
          .ifPresent(hash -> idsByInodeHash.put(hash, new CommittedId(text, id.get())));
      idsByLocation.put(id.get().location(), new CommittedId(text, id.get()));
      idsByFingerprint.put(id.get().fingerprint(), new CommittedId(text, id.get()));
      idsByFingerprint.put(id.get().oidFingerprint(), new CommittedId(text, id.get()));
    } else if (text.contains("@")) {
      legacyNames.add(text.substring(0, text.lastIndexOf('@')));
    }
  }

  private Directory addDirectory(int index) {
    BatchFiles batch = batches.get(index);
    Directory directory =
        new Directory(
            index,
            batch,
            Suppliers.memoize(() -> computeId(batch)),
            Suppliers.memoize(
                () ->
                    computePartitionPrefix(
                        listPathValues(batch, PathValues::canonicalTexts), value -> value)),
            Suppliers.memoize(
                () ->
                    computePartitionPrefix(
                        listPathValues(batch, PathValues::texts), value -> value)),
            Suppliers.memoize(
                () ->
                    computePartitionPrefix(
                        listPathValues(batch, PathValues::rawTexts), value -> value)),
            Suppliers.memoize(
                () -> computeRespelledPrefixes(listPathValues(batch, PathValues::texts))));
    directories.put(batch, directory);
    directoriesByLocation.put(DirectoryBatchId.hashText(getRawPath(batch)), directory);
    return directory;
  }

  private List<List<@Nullable String>> listPathValues(
      BatchFiles batch, Function<PathValues, List<@Nullable String>> form) {
    return batch.files().stream().map(pathValueReader).map(form).toList();
  }

  /** Returns the prefixes without and with leading zeros, either of which 0.4.0 may have hashed. */
  private static List<String> computeRespelledPrefixes(List<List<@Nullable String>> pathValues) {
    return List.of(
        computePartitionPrefix(pathValues, value -> value.replaceAll("(?<![\\d.])0+(?=\\d)", "")),
        computePartitionPrefix(
            pathValues, value -> value.replaceAll("(?<![\\d.])\\d(?!\\d)", "0$0")));
  }

  /** Returns an empty string if no path supplies a value. */
  private static String computePartitionPrefix(
      List<List<@Nullable String>> pathValues, UnaryOperator<String> speller) {
    // Distinct lists, so that a further file of the same table leaves the prefix unchanged.
    List<String> values =
        pathValues.stream()
            .distinct()
            .sorted(Comparator.comparing(List::toString))
            .flatMap(List::stream)
            .map(value -> value == null ? "" : "=" + speller.apply(value))
            .toList();
    if (values.isEmpty()) {
      return "";
    }
    String hash = DirectoryBatchId.hashText(String.join("\0", values));
    return "%x%s#".formatted(values.size() % 16, hash.substring(0, PARTITION_HASH_CHARS - 1));
  }

  private String getAnchor(BatchFiles.TableFile file) {
    return contentHashes
        .computeIfAbsent(file, ResumePlanner::hashFile)
        .substring(0, DirectoryBatchId.ANCHOR_CHARS);
  }

  private static String getRawPath(BatchFiles batch) {
    return requireNonNull(batch.directory()).toUri().getRawPath();
  }

  private DirectoryBatchId computeId(BatchFiles batch) {
    Hasher nameHasher = Hashing.sha256().newHasher().putString(batch.name() + "\0name\0", UTF_8);
    Hasher oidHasher = Hashing.sha256().newHasher().putString(batch.name() + "\0oid\0", UTF_8);

    for (BatchFiles.TableFile file : batch.files()) {
      String contentHash = contentHashes.computeIfAbsent(file, ResumePlanner::hashFile);
      nameHasher.putString(catalog.getTable(file).name().toString() + '\0' + contentHash, UTF_8);
    }
    // Renaming a table and its files can change the order of the files.
    batch.files().stream()
        .sorted(Comparator.comparingInt(file -> catalog.getTable(file).id()))
        .forEachOrdered(
            file ->
                oidHasher
                    .putInt(catalog.getTable(file).id())
                    .putString(requireNonNull(contentHashes.get(file)), UTF_8));
    return DirectoryBatchId.createId(
        batch.files().stream()
            .sorted(
                Comparator.comparingLong(BatchFiles.TableFile::byteCount)
                    .thenComparing(this::getAnchor)
                    .reversed())
            .map(this::getAnchor)
            .toList(),
        formatHash(nameHasher),
        formatHash(oidHasher),
        getRawPath(batch),
        batch.files().stream().map(file -> catalog.getTable(file).id()).toList());
  }

  private String computeLegacyId(BatchFiles batch) {
    Hasher hasher = Hashing.sha256().newHasher();
    batch.files().forEach(file -> putFile(hasher.putInt(catalog.getTable(file).id()), file));
    return batch.name() + "@" + formatHash(hasher);
  }

  static String hashFile(BatchFiles.TableFile file) {
    return formatHash(putFile(Hashing.sha256().newHasher(), file));
  }

  private static Hasher putFile(Hasher hasher, BatchFiles.TableFile file) {
    hasher.putLong(file.byteCount());
    try {
      MoreFiles.asByteSource(file.path()).copyTo(Funnels.asOutputStream(hasher));
    } catch (IOException e) {
      throw BadRows.addFile(file, new SqlException(SqlState.IO_ERROR, "reading failed: " + e));
    }
    return hasher;
  }

  private static String formatHash(Hasher hasher) {
    return hasher.hash().toString().substring(0, DirectoryBatchId.FINGERPRINT_CHARS);
  }

  private static SqlException createDuplicateError(BatchFiles batch) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s has the name and files of a directory that was loaded from another path"
            .formatted(batch.directory()),
        "Pass --duplicates skip if it was moved or copied, or --duplicates load if it is further data.");
  }

  private static SqlException createRenameError(BatchFiles batch, String batchId) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s has the files of a directory that was loaded as batch %s"
            .formatted(batch.directory(), batchId),
        "Pass --duplicates skip if it is that directory, under any name, or --duplicates load if it is further data.");
  }

  private static SqlException createSharedFileError(
      BatchFiles batch, String fileDescription, String batchId) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s of %s was loaded in batch %s, and it is unknown which of its files are new"
            .formatted(fileDescription, batch.directory(), batchId),
        "Move the new files to another directory, or pass --duplicates load to load all.");
  }

  private static SqlException createOrderError(BatchFiles batch, String laterName) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "upserting %s could overwrite the newer rows of %s, which has committed"
            .formatted(batch.directory(), laterName),
        "Pass --duplicates skip if it has only gained files, a new --batch-id to apply all directories in order, or --duplicates load to upsert it regardless.");
  }

  private static SqlException createAdditionError(BatchFiles batch, int loadedCount) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s was loaded when it had %d of its %d files"
            .formatted(batch.directory(), loadedCount, batch.files().size()),
        "Pass --duplicates skip to load only the added files, or --duplicates load to load all.");
  }

  private static SqlException createUnknownChangeError(BatchFiles batch) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s has changed since it was loaded, and it is unknown which of its %d files are new"
            .formatted(batch.directory(), batch.files().size()),
        "Move the new files to another directory, or pass --duplicates load to load all.");
  }

  private static SqlException createRecreationError(CommittedId committed) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a table was recreated after batch %s, which has too many tables to tell which"
            .formatted(committed.text()),
        "Empty all its tables, and load the directories under a new --batch-id.");
  }
}
