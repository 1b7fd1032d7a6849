package dev.cohash.cli.load;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.cli.load.PastLoad.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Distinguishes a file that was moved or copied from one that merely has the bytes of a loaded
 * file. The directories of one command are not copies of each other, nor is {@code day-2} one of an
 * equal {@code day-1} that is still beside it. Thread-safe.
 */
final class OriginalFiles {
  private record Claim(TableFile file, SourceDirectory directory) {}

  private final ListMultimap<String, SourceDirectory> directoriesByLocation;
  private final boolean hasExclusiveClaims;
  private final Map<List<Object>, Claim> claims = new ConcurrentHashMap<>();

  /**
   * @param hasExclusiveClaims whether a loaded file stands for at most one file of the command, as
   *     it must if that file is then skipped
   */
  OriginalFiles(Collection<SourceDirectory> directories, boolean hasExclusiveClaims) {
    directoriesByLocation = Multimaps.index(directories, directory -> directory.location);
    this.hasExclusiveClaims = hasExclusiveClaims;
  }

  /** Returns the directories of the command at {@code location}. */
  List<SourceDirectory> listDirectories(String location) {
    return directoriesByLocation.get(location);
  }

  /** Returns whether {@code file} may be taken for {@code entry}, and if so records that. */
  boolean claimEntry(Entry entry, TableFile file, SourceDirectory directory) {
    return !hasExclusiveClaims
        || claims
            .computeIfAbsent(entry.getKey(), _ -> new Claim(file, directory))
            .file
            .equals(file);
  }

  void releaseEntry(Entry entry) {
    claims.remove(entry.getKey());
  }

  boolean isClaimed(Entry entry) {
    return claims.containsKey(entry.getKey());
  }

  /** Returns whether {@code entry} is still where it was loaded, and so is not {@code file}. */
  boolean hasOriginal(Entry entry, TableFile file, SourceDirectory directory) {
    if (streamOwners(entry.load()).anyMatch(owner -> owner.hasContent(entry))) {
      return true;
    }
    Path original = entry.findPath().orElse(null);
    try {
      return original != null
          && isSibling(entry.load(), directory)
          && !Files.isSameFile(original, file.path())
          && Files.mismatch(original, file.path()) < 0;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns whether another directory than {@code directory} has files of {@code load}.
   *
   * @param acceptsSibling whether that may be a sibling that is not in the command
   */
  boolean isAccountedFor(PastLoad load, SourceDirectory directory, boolean acceptsSibling) {
    // The files of a legacy id are not all known.
    boolean isLegacy = load.jobId() == PastLoad.LEGACY_JOB_ID;
    List<Entry> entries =
        load.listEntries().stream().filter(entry -> entry.file().hasRows()).toList();
    return streamOwners(load)
            .anyMatch(
                owner ->
                    entries.stream().anyMatch(owner::hasContent) || (isLegacy && acceptsSibling))
        || entries.stream()
            .map(entry -> claims.get(entry.getKey()))
            .anyMatch(claim -> claim != null && !claim.directory.equals(directory))
        || (acceptsSibling
            && isSibling(load, directory)
            && (isLegacy
                ? load.findDirectory().filter(Files::exists).isPresent()
                : entries.stream().anyMatch(OriginalFiles::isUnmodified)));
  }

  /** Returns whether the directory of {@code entry} is known to have lost it. */
  boolean hasDisappeared(Entry entry) {
    return entry.findPath().filter(path -> !Files.exists(path)).isPresent()
        && !isClaimed(entry)
        && streamOwners(entry.load()).noneMatch(owner -> owner.hasContent(entry));
  }

  /** Returns whether the path of {@code entry} still has its bytes. */
  static boolean isUnmodified(Entry entry) {
    long byteCount = entry.file().byteCount();
    return entry
        .findPath()
        .filter(path -> Files.isRegularFile(path) && path.toFile().length() == byteCount)
        .map(path -> FileInspector.hashFile(new TableFile("", path, byteCount)))
        .filter(entry.file().contentHash()::equals)
        .isPresent();
  }

  private Stream<SourceDirectory> streamOwners(PastLoad load) {
    return listDirectories(load.location()).stream().filter(owner -> owner.ownsLoad(load));
  }

  private static boolean isSibling(PastLoad load, SourceDirectory directory) {
    return load.findDirectory()
        .filter(path -> Objects.equals(path.getParent(), directory.path.getParent()))
        .isPresent();
  }
}
