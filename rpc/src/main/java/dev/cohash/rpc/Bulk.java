package dev.cohash.rpc;

/**
 * Marks a {@link Message} or {@link Request} that is large or has a large response. It uses a
 * separate connection and decoding thread, so it does not delay heartbeats or queries.
 */
public interface Bulk {}
