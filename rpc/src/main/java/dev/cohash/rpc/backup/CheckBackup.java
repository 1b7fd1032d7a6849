package dev.cohash.rpc.backup;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/** Fails if a node cannot read a backup's index, or has failed to restore a partition from it. */
public record CheckBackup(String indexFile) implements Request<Acknowledgement> {}
