package dev.cohash.rpc;

import java.util.concurrent.atomic.LongAdder;

/**
 * The encoded bytes of the {@link Message}s that a process has exchanged with others: those of
 * queries and of pings. Loads, repair and heartbeats use {@link Request}s.
 */
public record MessageTraffic(LongAdder sentBytes, LongAdder receivedBytes) {}
