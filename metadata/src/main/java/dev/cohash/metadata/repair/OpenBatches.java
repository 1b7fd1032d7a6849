package dev.cohash.metadata.repair;

import com.google.common.collect.Sets;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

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

  private record ListClaims(boolean awaitsPendingClaims) implements Request<Claims> {}

  private record Claims(Set<Long> stagingIds) {}

  private final Consensus consensus;
  private final Transport transport;
  private final Supplier<Collection<Address>> coordinatorAddresses;
  private final Set<Long> claimedStagingIds = ConcurrentHashMap.newKeySet();

  /** The batches that may be open already, but whose ids this coordinator has yet to learn. */
  private final Set<CompletableFuture<Void>> pendingClaims = ConcurrentHashMap.newKeySet();

  // Confined to the event loop.
  private final Map<Long, Integer> unclaimedCheckCounts = new TreeMap<>();

  public OpenBatches(
      Consensus consensus,
      Transport transport,
      Supplier<Collection<Address>> coordinatorAddresses) {
    this.consensus = consensus;
    this.transport = transport;
    this.coordinatorAddresses = coordinatorAddresses;
    transport.registerRequestHandler(ListClaims.class, this::listClaims);
    transport.getEventLoop().scheduleRepeatedly(CHECK_INTERVAL, this::checkClaims);
  }

  /** Opens a batch, which this coordinator claims until {@link #releaseClaim}. */
  public CompletableFuture<Long> beginBatch(int randomBits, Duration timeout) {
    return claimStagingId(new Command.BeginBatch(randomBits), timeout);
  }

  /** Like {@link #beginBatch}, for a further staging id of an open batch. */
  public CompletableFuture<Long> beginStep(int randomBits, Duration timeout) {
    return claimStagingId(new Command.BeginStep(randomBits), timeout);
  }

  @SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity.
  private CompletableFuture<Long> claimStagingId(Command command, Duration timeout) {
    CompletableFuture<Void> pendingClaim = new CompletableFuture<>();
    pendingClaims.add(pendingClaim);
    return consensus
        .submitCommand(command, timeout)
        .thenApply(
            result -> {
              long stagingId = ((CommandResult.BatchOpened) result).stagingId();
              claimedStagingIds.add(stagingId);
              return stagingId;
            })
        .whenComplete(
            (_, _) -> {
              pendingClaims.remove(pendingClaim);
              pendingClaim.complete(null);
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

  /**
   * Returns those of {@code openStagingIds} that no coordinator is loading. They must have been
   * open before this call. Fails unless every coordinator responds.
   */
  public CompletableFuture<Set<Long>> findOrphanedBatches(
      Set<Long> openStagingIds, Duration timeout) {
    CompletableFuture<Set<Long>> orphanedIds = CompletableFuture.completedFuture(openStagingIds);
    for (Address address : coordinatorAddresses.get()) {
      orphanedIds =
          orphanedIds.thenCombine(
              transport.sendRequest(address, new ListClaims(true), timeout),
              (ids, claims) -> Sets.difference(ids, claims.stagingIds()));
    }
    return orphanedIds;
  }

  private CompletableFuture<Claims> listClaims(ListClaims request) {
    Set<CompletableFuture<Void>> awaitedClaims =
        request.awaitsPendingClaims() ? pendingClaims : Set.of();
    return CompletableFuture.allOf(awaitedClaims.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new Claims(Set.copyOf(claimedStagingIds)));
  }

  private void checkClaims() {
    Set<Long> openStagingIds = consensus.getLocalState().staging().openStagingIds();
    if (!consensus.isLeader() || openStagingIds.isEmpty()) {
      unclaimedCheckCounts.clear();
      return;
    }
    Futures.collectSuccesses(
            coordinatorAddresses.get(),
            address -> transport.sendRequest(address, new ListClaims(false), REQUEST_TIMEOUT))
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
