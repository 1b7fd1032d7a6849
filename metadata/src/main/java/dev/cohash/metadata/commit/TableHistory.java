package dev.cohash.metadata.commit;

import com.google.common.hash.HashCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The files that a table has loaded since it was created or last truncated.
 *
 * @param loads in the order of their commits
 * @param staleVersion the table may have lost rows or columns of the loads up to this version
 * @param truncationVersion of the last truncation since format 6, or else 0
 */
public record TableHistory(List<FileLoad> loads, long staleVersion, long truncationVersion) {
  public static final TableHistory EMPTY = new TableHistory(List.of(), 0, 0);

  /** Returns the loads with a greater version than {@code loadVersion}. */
  public List<FileLoad> listLoadsAfter(long loadVersion) {
    int low = 0;
    for (int high = loads.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (loads.get(middle).loadVersion() > loadVersion) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return loads.subList(low, loads.size());
  }

  /**
   * Returns the test for the loads that may have rows of {@code fileSets}: those of another job
   * with the same label, and with one of their directories, files or sampled rows. Files that a
   * client names are loaded whatever the history has.
   */
  public static Predicate<FileLoad> createOverlapTest(FileJob job, List<FileSet> fileSets) {
    List<FileSet> directories =
        fileSets.stream().filter(fileSet -> fileSet.scope() != FileSet.Scope.NAMED).toList();
    Set<HashCode> contentHashes = new HashSet<>();
    Set<Long> identities = new HashSet<>();
    Set<Integer> rowHashes = new HashSet<>();
    for (FileSet directory : directories) {
      for (LoadedFile file : directory.files().unpackFiles()) {
        if (file.hasRows()) {
          contentHashes.add(file.contentHash());
          identities.add(file.identity());
          file.rowSample().forEach(rowHashes::add);
        }
      }
    }
    identities.remove(0L);
    Predicate<LoadedFile> isShared =
        file ->
            contentHashes.contains(file.contentHash())
                || identities.contains(file.identity())
                || 2 * file.rowSample().stream().filter(rowHashes::contains).count()
                    > file.rowSample().length();
    return load ->
        !directories.isEmpty()
            && load.job().id() != job.id()
            && load.job().label().equals(job.label())
            && (directories.stream().anyMatch(load.fileSet()::isSameDirectory)
                || load.fileSet().files().unpackFiles().stream().anyMatch(isShared));
  }
}
