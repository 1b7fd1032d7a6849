package dev.cohash.cli.load;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the subsets of a directory's files that have given fingerprints, since a legacy batch id
 * has no hash of each file.
 */
final class SubsetSearch {
  /** Limits subsets times files: every subset of 16 files, or all but any one of 1,024. */
  private static final int MAX_COST = 1 << 20;

  /** Unlike the modification time, the status change time is not preserved by a copy. */
  private static final List<String> TIME_ATTRIBUTES = List.of("unix:ctime", "lastModifiedTime");

  private final Set<String> fingerprints;
  private final Function<Set<TableFile>, String> hashFunction;
  private final Map<String, Set<TableFile>> subsets = new HashMap<>();

  SubsetSearch(Set<String> fingerprints, Function<Set<TableFile>, String> hashFunction) {
    this.fingerprints = fingerprints;
    this.hashFunction = hashFunction;
  }

  /**
   * Returns the proper subset of {@code files} for each fingerprint that is found within {@link
   * #MAX_COST}. File times only select the first candidates.
   */
  Map<String, Set<TableFile>> findSubsets(List<TableFile> files) {
    for (String attribute : TIME_ATTRIBUTES) {
      Map<TableFile, FileTime> times = Maps.toMap(files, file -> readTime(file, attribute));
      List<TableFile> sortedFiles =
          files.stream().sorted(Comparator.comparing(times::get)).toList();
      for (int fileCount = files.size() - 1; fileCount > 0; fileCount--) {
        if (testSubset(Set.copyOf(sortedFiles.subList(0, fileCount)))) {
          return subsets;
        }
      }
    }
    int cost = 0;
    for (int fileCount = files.size() - 1; fileCount > 0; fileCount--) {
      for (Set<TableFile> subset : Sets.combinations(new LinkedHashSet<>(files), fileCount)) {
        cost += files.size();
        if (cost > MAX_COST || testSubset(subset)) {
          return subsets;
        }
      }
    }
    return subsets;
  }

  /** Records {@code subset} if it matches, and returns whether every fingerprint has been found. */
  private boolean testSubset(Set<TableFile> subset) {
    String fingerprint = hashFunction.apply(subset);
    if (fingerprints.contains(fingerprint)) {
      subsets.putIfAbsent(fingerprint, subset);
    }
    return subsets.size() == fingerprints.size();
  }

  private static FileTime readTime(TableFile file, String attribute) {
    try {
      return (FileTime) Files.getAttribute(file.path(), attribute);
    } catch (IOException e) {
      throw BadRows.addFile(
          file,
          new SqlException(SqlState.IO_ERROR, "reading %s failed: %s".formatted(attribute, e)));
    }
  }
}
