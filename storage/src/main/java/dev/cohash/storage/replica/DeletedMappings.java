package dev.cohash.storage.replica;

import dev.cohash.storage.file.DataFile;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The deleted data files that are still mapped, and so occupy the disk. Only a garbage collection
 * can unmap them safely, and this decides when one is worth its cost. Thread-safe.
 */
final class DeletedMappings {
  private static final int MAX_FILE_COUNT = 2000;
  private static final long MAX_BYTE_COUNT = 256 << 20;

  /** The serial collector of a small node stops the process, so collections are spaced. */
  private static final int MIN_SKIPPED_CHECK_COUNT = 5;

  /** Limits the backoff while a long read keeps the files mapped. */
  private static final int MAX_SKIPPED_CHECK_COUNT = 127;

  private record Mapping(long fileId, WeakReference<MemorySegment.Scope> scope, long byteCount) {}

  private final List<Mapping> mappings = new ArrayList<>();

  /** The files that the last collection was meant to unmap. */
  private List<Mapping> collectedMappings = List.of();

  private int backoffCheckCount = MIN_SKIPPED_CHECK_COUNT;
  private int skippedCheckCount = MAX_SKIPPED_CHECK_COUNT;

  synchronized void addFile(DataFile file) {
    mappings.add(
        new Mapping(
            file.getId(), new WeakReference<>(file.getMemory().scope()), file.getByteCount()));
  }

  /**
   * Returns whether the caller must collect garbage now.
   *
   * @param retainedFileIds the files of versions that must stay readable, which it cannot unmap
   */
  synchronized boolean checkCollection(Supplier<Set<Long>> retainedFileIds) {
    mappings.removeIf(mapping -> mapping.scope.refersTo(null));
    boolean hasFailed =
        isExcessive(collectedMappings.stream().filter(old -> !old.scope.refersTo(null)).toList());
    backoffCheckCount = hasFailed ? backoffCheckCount : MIN_SKIPPED_CHECK_COUNT;
    if (skippedCheckCount < backoffCheckCount) {
      skippedCheckCount++;
      return false;
    }
    Set<Long> retainedIds = isExcessive(mappings) ? retainedFileIds.get() : Set.of();
    List<Mapping> unused =
        mappings.stream().filter(mapping -> !retainedIds.contains(mapping.fileId)).toList();
    if (!isExcessive(unused)) {
      return false;
    }
    if (hasFailed) {
      backoffCheckCount = Math.min(2 * backoffCheckCount, MAX_SKIPPED_CHECK_COUNT);
    }
    skippedCheckCount = 0;
    collectedMappings = unused;
    return true;
  }

  private static boolean isExcessive(List<Mapping> mappings) {
    return mappings.size() > MAX_FILE_COUNT
        || mappings.stream().mapToLong(Mapping::byteCount).sum() > MAX_BYTE_COUNT;
  }
}
