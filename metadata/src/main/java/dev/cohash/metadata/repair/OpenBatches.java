package dev.cohash.metadata.repair;

import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks the batches that this coordinator is loading, and, on the leader, aborts the open batches
 * that no coordinator claims. An abort is a log entry, so it is ordered against a late commit; time
 * only decides when it is attempted.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A later check repeats a failed abort.
public final class OpenBatches {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_UNCLAIMED_CHECK_COUNT = 12;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private record ListClaims() implements Request<Claims> {}

  private record Claims(Set<Long> stagingIds) {}

  private final Consensus consensus;
  private final Transport transport;
  private final List<Address> coordinatorAddresses;
  private final Set<Long> claimedStagingIds = ConcurrentHashMap.newKeySet();

  // Confined to the event loop.
  private final Map<Long, Integer> unclaimedCheckCounts = new TreeMap<>();

  public OpenBatches(Consensus consensus, Transport transport, List<Address> coordinatorAddresses) {
    this.consensus = consensus;
    this.transport = transport;
    this.coordinatorAddresses = coordinatorAddresses;
    transport.registerRequestHandler(
        ListClaims.class,
        _ -> CompletableFuture.completedFuture(new Claims(Set.copyOf(claimedStagingIds))));
    transport.getEventLoop().scheduleRepeatedly(CHECK_INTERVAL, this::checkClaims);
  }

  /** Opens a batch, which this coordinator claims until {@link #releaseClaim}. */
  public CompletableFuture<Long> beginBatch(int randomBits, Duration timeout) {
    return consensus
        .submitCommand(new Command.BeginBatch(randomBits), timeout)
        .thenApply(
            result -> {
              long stagingId = ((CommandResult.BatchOpened) result).stagingId();
              claimedStagingIds.add(stagingId);
              return stagingId;
            });
  }

  public void releaseClaim(long stagingId) {
    claimedStagingIds.remove(stagingId);
  }

  public void abortBatch(long stagingId) {
    if (claimedStagingIds.remove(stagingId)) {
      consensus.submitCommand(new Command.AbortBatch(stagingId), REQUEST_TIMEOUT);
    }
  }

  private void checkClaims() {
    Set<Long> openStagingIds = consensus.getLocalState().staging().openStagingIds();
    if (!consensus.isLeader() || openStagingIds.isEmpty()) {
      unclaimedCheckCounts.clear();
      return;
    }
    Futures.collectSuccesses(
            coordinatorAddresses,
            address -> transport.sendRequest(address, new ListClaims(), REQUEST_TIMEOUT))
        .thenAccept(claims -> abortUnclaimedBatches(openStagingIds, claims.values()));
  }

  private void abortUnclaimedBatches(Set<Long> openStagingIds, Collection<Claims> claims) {
    unclaimedCheckCounts.keySet().retainAll(openStagingIds);
    for (long stagingId : openStagingIds) {
      if (claims.stream().anyMatch(claim -> claim.stagingIds().contains(stagingId))) {
        unclaimedCheckCounts.remove(stagingId);
      } else if (unclaimedCheckCounts.merge(stagingId, 1, Integer::sum)
          >= MAX_UNCLAIMED_CHECK_COUNT) {
        consensus.submitCommand(new Command.AbortBatch(stagingId), REQUEST_TIMEOUT);
      }
    }
  }
}
