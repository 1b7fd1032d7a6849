package dev.cohash.load.batch;

import dev.cohash.load.spool.SpooledChunk;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The spooled statements of a batch.
 *
 * @param skippedKeys the stored keys for which ON CONFLICT DO NOTHING skipped a row
 * @param readVersions by table id, the earliest version from whose rows its writes were derived
 */
public record BatchContents(
    Set<Integer> truncatedTableIds,
    List<DeletedKeys.Chunk> deletions,
    List<DeletedKeys.Chunk> skippedKeys,
    List<SpooledChunk> chunks,
    Map<Integer, Long> readVersions) {
  /** Returns about the size of the rows in the heap. */
  public long estimateByteCount() {
    return chunks.stream().mapToLong(SpooledChunk::estimateByteCount).sum();
  }

  public long getRowCount() {
    return chunks.stream().mapToLong(SpooledChunk::getRowCount).sum();
  }
}
