package dev.cohash.metadata.repair;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets queries read a withheld load version once the replicas have applied it. Until then they read
 * the previous one, and so never wait for a large batch. Its loader does this before it
 * acknowledges the batch, and so does the leader, in case the loader fails. See
 * journal/withheld-versions.md.
 */
public final class VersionPublisher {
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A third of the time for which a node keeps a superseded version. */
  private static final Duration APPLY_TIMEOUT = Duration.ofMinutes(5);

  private final Consensus consensus;
  private final NodeSynchronizer synchronizer;
  private final EventLoop eventLoop;
  private final CopyConfirmer copyConfirmer;

  public VersionPublisher(Consensus consensus, NodeSynchronizer synchronizer, EventLoop eventLoop) {
    this.consensus = consensus;
    this.synchronizer = synchronizer;
    this.eventLoop = eventLoop;
    copyConfirmer = new CopyConfirmer(consensus, synchronizer, eventLoop);
  }

  public Consensus getConsensus() {
    return consensus;
  }

  CopyConfirmer getCopyConfirmer() {
    return copyConfirmer;
  }

  public NodeSynchronizer getSynchronizer() {
    return synchronizer;
  }

  /**
   * Completes when {@code loadVersion}, which has committed, may be acknowledged; else fails with
   * 08007.
   */
  public CompletableFuture<Void> publishVersion(long loadVersion) {
    return awaitVisibility(loadVersion).thenCompose(_ -> confirmCopies(loadVersion));
  }

  /** Completes when {@code loadVersion}, which has committed, is visible; else fails with 08007. */
  public CompletableFuture<Void> awaitVisibility(long loadVersion) {
    return consensus
        .readLatestState(CONSENSUS_TIMEOUT)
        .thenCompose(
            state ->
                state.getVisibleVersion() >= loadVersion
                    ? CompletableFuture.<Void>completedFuture(null)
                    : publishWhenApplied(state, eventLoop.getTimeNanos()))
        .exceptionally(
            failure -> {
              throw new SqlException(
                  SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                  "the batch committed as load version %d, but no quorum confirmed that queries see it"
                      .formatted(loadVersion),
                  "Send the batch again with the same cohash.batch_id.",
                  failure);
            });
  }

  /**
   * Completes when two nodes have confirmed each delta of {@code loadVersion}, which the local
   * state includes; else fails with 08007.
   */
  CompletableFuture<Void> confirmCopies(long loadVersion) {
    return copyConfirmer.confirmCopies(
        new CopyConfirmer.Scope(
            CopyConfirmer.Kind.ROWS, loadVersion, delta -> delta.loadVersion() == loadVersion));
  }

  public WitnessConfirmer getWitnessConfirmer() {
    return new WitnessConfirmer(consensus, synchronizer, eventLoop);
  }

  private CompletableFuture<Void> publishWhenApplied(MetadataState state, long startNanos) {
    return synchronizer
        .announceCommit(state, List.of(REPLICATED_PARTITION_INDEX), POLL_TIMEOUT)
        .thenCompose(
            isApplying -> {
              if (consensus.getLocalState().getVisibleVersion() >= state.getLoadVersion()) {
                return CompletableFuture.completedFuture(null);
              }
              if (isApplying && eventLoop.getTimeNanos() - startNanos < APPLY_TIMEOUT.toNanos()) {
                return Futures.createDelay(eventLoop, POLL_INTERVAL)
                    .thenCompose(_ -> publishWhenApplied(state, startNanos));
              }
              return consensus
                  .submitCommand(
                      new Command.PublishVersion(state.getLoadVersion()), CONSENSUS_TIMEOUT)
                  .thenAccept(_ -> {});
            });
  }
}
