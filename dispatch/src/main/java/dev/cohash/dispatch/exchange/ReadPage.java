package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;

/**
 * Reads a page of the result of a {@link ConsumeRange}. Idempotent. It fails with SQLSTATE 08006
 * once the inputs of that request are closed.
 *
 * @param resultId random, so that a restarted node has no other result with this id
 */
public record ReadPage(long resultId, long offset) implements Request<ReadPage.Response>, Bulk {
  /** {@code rows} is an encoded batch. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Response(byte[] rows) {}
}
