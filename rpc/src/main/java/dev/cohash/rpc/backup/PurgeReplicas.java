package dev.cohash.rpc.backup;

import dev.cohash.rpc.Request;

/**
 * Has a node remove from its disk every row that was deleted or replaced up to a load version.
 *
 * @param jobId random, and the same in each repetition
 * @param revision a revision of the metadata at which the deltas up to that version are released
 */
public record PurgeReplicas(long jobId, long loadVersion, long revision)
    implements Request<JobStatus> {}
