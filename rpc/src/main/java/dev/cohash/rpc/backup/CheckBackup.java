package dev.cohash.rpc.backup;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/**
 * Fails if a node cannot read a backup's index, or has failed to restore a partition from it.
 *
 * @param forgetsFailures whether the node first forgets the attempts that have started so far
 */
public record CheckBackup(String indexFile, boolean forgetsFailures)
    implements Request<Acknowledgement> {}
