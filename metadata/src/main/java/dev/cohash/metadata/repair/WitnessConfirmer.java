package dev.cohash.metadata.repair;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The last step before any change is acknowledged: a write quorum of the witnesses stores its
 * version, so that no read quorum confirms a log without it. Thread-safe.
 */
public record WitnessConfirmer(
    Consensus consensus, NodeSynchronizer synchronizer, EventLoop eventLoop) {
  static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Confirms every command that completed before this call, or fails with 08007. */
  public CompletableFuture<Void> confirmLatestVersion() {
    long startNanos = eventLoop.getTimeNanos();
    return consensus
        .readLatestState(CONSENSUS_TIMEOUT)
        .exceptionally(
            failure -> {
              throw new SqlException(
                  SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                  "the change has committed, but no majority of the coordinators has confirmed its version",
                  "Start a majority of the coordinators, and check whether the change is in effect.",
                  failure);
            })
        .thenCompose(
            state -> confirmVersion(state.getLoadVersion(), state.catalogVersion(), startNanos));
  }

  /**
   * Runs on the event loop. The local state must include both versions. Fails with 08007 once
   * {@link #CONFIRMATION_TIMEOUT} has passed since {@code startNanos}.
   */
  CompletableFuture<Void> confirmVersion(long loadVersion, long catalogVersion, long startNanos) {
    if (synchronizer.isWitnessed(loadVersion, catalogVersion)) {
      return CompletableFuture.completedFuture(null);
    }
    if (eventLoop.getTimeNanos() - startNanos > CONFIRMATION_TIMEOUT.toNanos()) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              "load version %d has committed, with any schema or role change, but fewer than half of the nodes have confirmed that version"
                  .formatted(loadVersion),
              "The change is in effect, but a restore of the coordinators could undo it unnoticed. Start the nodes that are down, or run ACCEPT METADATA if they will not return. Then send a batch again with the same cohash.batch_id."));
    }
    return synchronizer
        .announceCommit(consensus.getLocalState(), List.of(), POLL_TIMEOUT)
        .thenCompose(
            _ ->
                synchronizer.isWitnessed(loadVersion, catalogVersion)
                    ? CompletableFuture.<Void>completedFuture(null)
                    : Futures.createDelay(eventLoop, RETRY_INTERVAL))
        .thenCompose(_ -> confirmVersion(loadVersion, catalogVersion, startNanos));
  }
}
