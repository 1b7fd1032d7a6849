package dev.cohash.rpc.load;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;

/**
 * Tells the coordinator that a writer has rows which it cannot stage. The coordinator sends {@link
 * FetchRows} once it has the memory for them, so thousands of writers cannot exhaust its heap.
 */
public record OfferRows(long jobId, long writerId, Address writer)
    implements Request<OfferRows.Response> {
  /** If not {@code isSpooled}, the coordinator has not asked for the rows, and is asked again. */
  public record Response(boolean isSpooled) {}
}
