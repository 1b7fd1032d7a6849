package dev.cohash.rpc.replication;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/**
 * Tells a node that {@code version} includes every change that was acknowledged before its process
 * started. Once the process has acted on that version, no restore of its disk affects its reports.
 */
public record VerifyProcess(long processId, MetadataVersion version)
    implements Request<Acknowledgement> {}
