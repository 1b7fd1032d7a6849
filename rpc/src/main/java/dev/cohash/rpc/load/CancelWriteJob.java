package dev.cohash.rpc.load;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/**
 * Stops a {@link RunWriteJob} on its node, and deletes its unfinished file on that node or a peer.
 */
public record CancelWriteJob(long jobId) implements Request<Acknowledgement> {}
