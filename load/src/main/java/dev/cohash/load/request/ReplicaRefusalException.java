package dev.cohash.load.request;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/**
 * Every live replica of a partition lacks the version, the table or the staged deltas that a batch
 * asked about. Waiting does not help if they restarted, moved or were substituted, but a new
 * attempt does.
 */
public final class ReplicaRefusalException extends SqlException {
  ReplicaRefusalException(String problem, String cause) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        problem + ": " + cause,
        "Nothing was loaded. Send the batch again.");
  }
}
