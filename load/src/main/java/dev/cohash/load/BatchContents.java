package dev.cohash.load;

import java.util.List;
import java.util.Map;

/**
 * The spooled statements of a batch.
 *
 * @param readVersions by table id, the earliest version from whose rows its writes were derived
 */
record BatchContents(
    List<DeletedKeys.Chunk> deletions,
    List<RowChunk.Spooled> chunks,
    Map<Integer, Long> readVersions) {}
