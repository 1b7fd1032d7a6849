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

  /** Limits the backoff while a long read keeps the files mapped. */
  private static final int MAX_SKIPPED_CHECK_COUNT = 127;

  private record Mapping(long fileId, WeakReference<MemorySegment.Scope> scope, long byteCount) {}

  private final List<Mapping> mappings = new ArrayList<>();

  /** The files that the last collection was meant to unmap. */
  private List<Mapping> collectedMappings = List.of();

  private int backoffCheckCount;
  private int skippedCheckCount;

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
    Set<Long> retainedIds = isExcessive(mappings) ? retainedFileIds.get() : Set.of();
    List<Mapping> unused =
        mappings.stream().filter(mapping -> !retainedIds.contains(mapping.fileId)).toList();
    if (!isExcessive(unused)) {
      backoffCheckCount = 0;
      return false;
    }
    boolean hasFailed =
        isExcessive(collectedMappings.stream().filter(old -> !old.scope.refersTo(null)).toList());
    if (hasFailed && skippedCheckCount++ <= backoffCheckCount) {
      return false;
    }
    backoffCheckCount =
        hasFailed ? Math.min(2 * backoffCheckCount + 1, MAX_SKIPPED_CHECK_COUNT) : 0;
    skippedCheckCount = 0;
    collectedMappings = unused;
    return true;
  }

  private static boolean isExcessive(List<Mapping> mappings) {
    return mappings.size() > MAX_FILE_COUNT
        || mappings.stream().mapToLong(Mapping::byteCount).sum() > MAX_BYTE_COUNT;
  }
}
