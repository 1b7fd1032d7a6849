package dev.cohash.rpc.load;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/** Deletes the unfinished file of a transfer of {@link StageDeltas}, if the node has one. */
public record DiscardTransfer(long transferId) implements Request<Acknowledgement> {}
