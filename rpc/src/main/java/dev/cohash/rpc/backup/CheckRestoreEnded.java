package dev.cohash.rpc.backup;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/**
 * Fails with 55000 if the node may still read a partition from the backup that is being restored.
 */
public record CheckRestoreEnded(int partitionIndex) implements Request<Acknowledgement> {}
