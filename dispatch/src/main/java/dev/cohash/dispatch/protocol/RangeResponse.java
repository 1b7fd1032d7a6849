package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.RemoteError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to the {@link RangeRequest} with the same {@code id}: all its rows, or none.
 *
 * @param suspicions if there is any, the request may succeed with other nodes or fewer results
 * @param error fails the query
 */
public record RangeResponse(
    long id, byte @Nullable [] rows, List<Suspicion> suspicions, @Nullable RemoteError error)
    implements Message {
  /** {@code suspect} did not answer {@code reporter}, or if they are equal, lacks a result. */
  public record Suspicion(Address reporter, Address suspect) {}

  public static RangeResponse fromSuspicion(long id, Address reporter, Address suspect) {
    return new RangeResponse(id, null, List.of(new Suspicion(reporter, suspect)), null);
  }

  public static RangeResponse fromError(long id, RemoteError error) {
    return new RangeResponse(id, null, List.of(), error);
  }
}
