package dev.cohash.rpc;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/**
 * No response arrived: the request timed out, its connection failed or its write queue was full.
 * The destination may or may not have executed the request.
 */
public final class TransportException extends SqlException {
  public TransportException(Address destination, String reason) {
    super(SqlState.CONNECTION_FAILURE, "no response from %s: %s".formatted(destination, reason));
  }
}
