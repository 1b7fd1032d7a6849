package dev.cohash.dispatch.fault;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;

/** Makes a node that was started with fault injection stop its whole process for a time. */
public record PauseInjection(int durationSeconds) implements Request<Acknowledgement> {}
