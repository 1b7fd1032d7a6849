package dev.cohash.rpc.backup;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Map;

/**
 * Has a node write partitions to a backup directory. It skips the versions that it lacks.
 *
 * @param jobId random, and the same in each repetition
 * @param contentIds by partition index, at {@code loadVersion}
 * @param storedPieces pieces that the directory has, and that need not be written again
 */
public record WriteBackup(
    long jobId,
    String directory,
    long loadVersion,
    Map<Integer, Long> contentIds,
    List<PartitionBackup.Piece> storedPieces)
    implements Request<JobStatus>, Bulk {}
