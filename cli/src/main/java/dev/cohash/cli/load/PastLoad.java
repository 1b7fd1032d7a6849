package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An entry of the load history, with the components of a {@link FileSet}.
 *
 * @param jobId {@link #LEGACY_JOB_ID} if the entry was derived from the id of an earlier release
 */
record PastLoad(
    long loadVersion,
    int tableOid,
    long jobId,
    String label,
    String location,
    long identity,
    long version,
    List<Long> partitionHashes,
    FileSet.Scope scope,
    List<LoadedFile> files) {
  static final long LEGACY_JOB_ID = 0;

  /** One file of a load. */
  record Entry(PastLoad load, LoadedFile file) {
    /** Returns a value that is equal in every reading of the history. */
    List<Object> getKey() {
      return List.of(load.loadVersion, load.tableOid, load.location, file.name());
    }

    Optional<Path> findPath() {
      return load.findDirectory().map(directory -> directory.resolve(file.name()));
    }
  }

  List<Entry> listEntries() {
    return files.stream().map(file -> new Entry(this, file)).toList();
  }

  /** Returns a value that the loads of one directory in one batch share. */
  List<Object> getBatchKey() {
    return List.of(loadVersion, location);
  }

  /** Is empty for a location that is not on a file system. The directory need not exist. */
  Optional<Path> findDirectory() {
    try {
      return location.startsWith("file:")
          ? Optional.of(Path.of(URI.create(location)))
          : Optional.empty();
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Returns whether the values are equal, apart from columns that the table has gained or lost. */
  boolean hasPartitionValues(List<Long> hashes) {
    if (hashes.size() == partitionHashes.size()) {
      return IntStream.range(0, hashes.size())
          .allMatch(index -> isSameValue(hashes.get(index), partitionHashes.get(index)));
    }
    boolean hasFewer = partitionHashes.size() < hashes.size();
    List<Long> superset = hasFewer ? hashes : partitionHashes;
    return (hasFewer ? partitionHashes : hashes)
        .stream().allMatch(hash -> superset.stream().anyMatch(other -> isSameValue(hash, other)));
  }

  /** Different numbers of values may be two layouts of the same partition. */
  boolean mayHavePartitionValues(List<Long> hashes) {
    return hashes.size() != partitionHashes.size() || hasPartitionValues(hashes);
  }

  /** A new spelling keeps the canonical text, and a new column type keeps the spelling. */
  private static boolean isSameValue(long first, long second) {
    return first >> Integer.SIZE == second >> Integer.SIZE || (int) first == (int) second;
  }

  /** Returns the hash for a file whose content is unknown, and so equals that of no other. */
  static HashCode createUnknownHash(long loadVersion, String name) {
    return FileInspector.shortenHash(
        Hashing.sha256().newHasher().putLong(-loadVersion).putString(name, UTF_8));
  }
}
