package dev.cohash.rpc.load;

import dev.cohash.rpc.Address;
import java.util.List;

/**
 * Consecutive staged deltas of one partition. Every node that has deltas of one staging id and
 * partition has the same bytes, so any of {@code sources} serves.
 */
public record DeltaRange(
    long stagingId,
    int partitionIndex,
    int firstDeltaIndex,
    int deltaCount,
    List<Address> sources) {}
