package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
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

  /** Separates a load version from the name, in the id of a directory whose files changed back. */
  private static final String VERSION_MARK = "~";

  private record CommittedId(String text, DirectoryBatchId id) {
    boolean hasName(String name) {
      String versionPrefix = text.substring(0, text.indexOf(VERSION_MARK) + 1);
      return text.equals(id.formatId(name)) || text.equals(id.formatId(versionPrefix + name));
    }
  }

  /** Reads the files when a hash is first needed. */
  private record Directory(BatchFiles batch, Supplier<DirectoryBatchId> id) {}

  private final TargetCatalog catalog;
  private final long lastKnownVersion;
  private final List<BatchFiles> batches;
  private final @Nullable DuplicateAction duplicateAction;
  private final boolean upsert;
  private final Map<BatchFiles.TableFile, String> contentHashes = new ConcurrentHashMap<>();
  private final Map<BatchFiles, Directory> directories = new HashMap<>();
  private final SetMultimap<String, CommittedId> idsByFingerprint = LinkedHashMultimap.create();

  /** In the order of their commits. */
  private final SetMultimap<String, CommittedId> idsByLocation = LinkedHashMultimap.create();

  /** For each name, the directories of each fingerprint in load order. */
  private final Map<String, Supplier<Map<String, List<Directory>>>> duplicates = new HashMap<>();

  ResumePlanner(
      TargetCatalog catalog,
      List<BatchFiles> batches,
      @Nullable DuplicateAction duplicateAction,
      boolean upsert) {
    this.catalog = catalog;
    lastKnownVersion = catalog.committedVersions().values().stream().reduce(0L, Math::max);
    this.batches = batches;
    this.duplicateAction = duplicateAction;
    this.upsert = upsert;
    catalog.committedVersions().entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .forEach(this::addCommittedId);
    batches.stream()
        .filter(BatchFiles::identifiedByContent)
        .map(this::addDirectory)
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
    Directory directory = directories.get(batch);
    if (directory == null) {
      return new Plan(batch.name(), batch);
    }
    DirectoryBatchId id = directory.id().get();
    String location = id.location();
    List<CommittedId> relevantIds = listMatchingIds(id);
    if (relevantIds.stream().noneMatch(committed -> committed.id().location().equals(id.location()))
        && !relevantIds.isEmpty()) {
      // Each earlier load that no duplicate of this command accounts for stands for one of them.
      List<String> ownLocations = listDuplicateLocations(directory);
      List<String> loadedLocations =
          relevantIds.stream().map(committed -> committed.id().location()).distinct().toList();
      List<String> foreignLocations = subtractLocations(loadedLocations, ownLocations);
      int index = subtractLocations(ownLocations, loadedLocations).indexOf(location);
      if (duplicateAction == null && !foreignLocations.isEmpty()) {
        throw createDuplicateError(batch);
      }
      if (duplicateAction == DuplicateAction.SKIP && index < foreignLocations.size()) {
        location = foreignLocations.get(index);
      }
    }
    Plan plan =
        upsert && location.equals(id.location()) && isReverted(batch, id, relevantIds)
            ? new Plan(id.formatId(lastKnownVersion + VERSION_MARK + batch.name()), batch)
            : planTables(
                batch,
                new DirectoryBatchId(id.fingerprint(), id.oidFingerprint(), location, id.tables()),
                relevantIds);
    if (duplicateAction == DuplicateAction.LOAD || plan.remainingFiles().files().isEmpty()) {
      return plan;
    }
    Set<BatchFiles.TableFile> loadedFiles =
        upsert || !relevantIds.isEmpty() ? Set.of() : findLoadedFiles(batch, id);
    if (duplicateAction == null && !loadedFiles.isEmpty()) {
      throw createAdditionError(batch, loadedFiles.size());
    }
    return new Plan(
        plan.batchId(),
        plan.remainingFiles().selectFiles(file -> !loadedFiles.contains(file)),
        id.formatExclusion(lastKnownVersion, listDuplicateLocations(directory)));
  }

  /** Returns a planner for the same batches and tables that knows {@code committedVersions}. */
  ResumePlanner withCommittedVersions(Map<String, Long> committedVersions) {
    return new ResumePlanner(
        new TargetCatalog(catalog.tables(), committedVersions), batches, duplicateAction, upsert);
  }

  long getCommittedVersion(String batchId) {
    return requireNonNull(catalog.committedVersions().get(batchId));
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
   * Returns the files with which the directory was loaded, if it has since only gained newer ones.
   * An id has no hash of a single file, so this tries each prefix in order of modification time.
   */
  private Set<BatchFiles.TableFile> findLoadedFiles(BatchFiles batch, DirectoryBatchId id) {
    Set<String> fingerprints =
        listLoadedIds(batch, id).stream()
            .map(committed -> committed.id().oidFingerprint())
            .collect(toSet());
    if (fingerprints.isEmpty()) {
      return Set.of();
    }
    Map<BatchFiles.TableFile, Long> modificationTimes =
        Maps.toMap(batch.files(), file -> file.path().toFile().lastModified());
    List<BatchFiles.TableFile> files =
        batch.files().stream().sorted(Comparator.comparing(modificationTimes::get)).toList();
    for (int fileCount = files.size() - 1; fileCount > 0; fileCount--) {
      Set<BatchFiles.TableFile> prefix = Set.copyOf(files.subList(0, fileCount));
      if (fingerprints.contains(computeId(batch.selectFiles(prefix::contains)).oidFingerprint())) {
        return prefix;
      }
    }
    return Set.of();
  }

  /** Keeps the files whose tables were created after the directory was loaded. */
  private Plan planTables(BatchFiles batch, DirectoryBatchId id, List<CommittedId> committedIds) {
    Plan plan = new Plan(id.formatId(batch.name()), batch);
    for (CommittedId committed : committedIds) {
      if (committed.id().location().equals(id.location())
          && committed.id().tables().equals(id.tables())) {
        return new Plan(committed.text(), batch.selectFiles(_ -> false));
      }
    }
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

  private List<String> listDuplicateLocations(Directory directory) {
    Map<String, List<Directory>> groups =
        requireNonNull(duplicates.get(directory.batch().name())).get();
    return requireNonNull(groups.get(directory.id().get().fingerprint())).stream()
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
      idsByLocation.put(id.get().location(), new CommittedId(text, id.get()));
      idsByFingerprint.put(id.get().fingerprint(), new CommittedId(text, id.get()));
      idsByFingerprint.put(id.get().oidFingerprint(), new CommittedId(text, id.get()));
    }
  }

  private Directory addDirectory(BatchFiles batch) {
    Directory directory = new Directory(batch, Suppliers.memoize(() -> computeId(batch)));
    directories.put(batch, directory);
    return directory;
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
        formatHash(nameHasher),
        formatHash(oidHasher),
        requireNonNull(batch.directory()).toUri().getRawPath(),
        batch.files().stream().map(file -> catalog.getTable(file).id()).toList());
  }

  static String hashFile(BatchFiles.TableFile file) {
    Hasher hasher = Hashing.sha256().newHasher().putLong(file.byteCount());
    try {
      MoreFiles.asByteSource(file.path()).copyTo(Funnels.asOutputStream(hasher));
    } catch (IOException e) {
      throw BadRows.addFile(file, new SqlException(SqlState.IO_ERROR, "reading failed: " + e));
    }
    return formatHash(hasher);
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

  private static SqlException createAdditionError(BatchFiles batch, int loadedCount) {
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "%s was loaded when it had %d of its %d files"
            .formatted(batch.directory(), loadedCount, batch.files().size()),
        "Pass --duplicates skip to load only the added files, or --duplicates load to load all.");
  }

  private static SqlException createRecreationError(CommittedId committed) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a table was recreated after batch %s, which has too many tables to tell which"
            .formatted(committed.text()),
        "Empty all its tables, and load the directories under a new --batch-id.");
  }
}
