package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Message;
import java.time.Duration;
import java.util.List;

/**
 * Makes a node keep the held results of a query for another {@link #DURATION}, or drop them and
 * stop their merges.
 *
 * @param holders if there is any, the receiver only forwards the lease to them
 */
public record ResultLease(long queryId, boolean isRenewal, List<Address> holders)
    implements Message {
  public static final Duration DURATION = Duration.ofSeconds(6);
}
