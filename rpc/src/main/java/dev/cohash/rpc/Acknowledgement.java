package dev.cohash.rpc;

/** The response to a {@link Request} that returns no data. */
public record Acknowledgement() {}
