package dev.cohash.rpc.backup;

import dev.cohash.rpc.Request;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has a node remove from its disk every row that was deleted or replaced up to a load version.
 *
 * @param jobId random, and the same in each repetition
 * @param revision a revision of the metadata at which the deltas up to that version are released
 * @param droppedColumns the indexes of the columns to erase, by table id
 * @param purgedImportRevision the node's result in the previous round of this purge, if any. It has
 *     nothing to do unless it has copied a replica since.
 * @param precedesRemoval whether the node waits for the open batches whose deltas it has, however
 *     long
 */
public record PurgeReplicas(
    long jobId,
    long loadVersion,
    long revision,
    Map<Integer, Set<Integer>> droppedColumns,
    @Nullable Long purgedImportRevision,
    boolean precedesRemoval)
    implements Request<JobStatus> {}
