package dev.cohash.load.request;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/**
 * Every live replica of a partition lacks the version or the staged deltas that a batch asked
 * about. Waiting does not help if they restarted, moved or were substituted, but a new attempt
 * does.
 */
public final class ReplicaRefusalException extends SqlException {
  ReplicaRefusalException(String problem, int partitionIndex) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "%s: no live replica of partition %d is current; see cohash.lost_partitions"
            .formatted(problem, partitionIndex),
        "Nothing was loaded. Send the batch again.");
  }
}
