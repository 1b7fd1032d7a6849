package dev.cohash.metadata.repair;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.TransactionState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets queries read a withheld load version once the replicas have applied it. Until then they read
 * the previous one, and so never wait for a batch. Its loader does this before it acknowledges the
 * batch, and so does the leader, in case the loader fails. See journal/withheld-versions.md.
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
  private final CommitAdmission admission;

  public VersionPublisher(Consensus consensus, NodeSynchronizer synchronizer, EventLoop eventLoop) {
    this.consensus = consensus;
    this.synchronizer = synchronizer;
    this.eventLoop = eventLoop;
    copyConfirmer = new CopyConfirmer(consensus, synchronizer, eventLoop);
    admission = new CommitAdmission(consensus, eventLoop);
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

  CommitAdmission getAdmission() {
    return admission;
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
                    : publishWhenApplied(state, loadVersion, eventLoop.getTimeNanos()))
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
   * Completes when no withheld batch of the local state changes the catalog, since a further change
   * would publish it unapplied. Without a quorum it completes too, and that change then fails.
   */
  public CompletableFuture<Void> awaitCatalogVisibility() {
    TransactionState.PreviousCatalog previous =
        consensus.getLocalState().transactions().previousCatalog();
    return previous == null
        ? CompletableFuture.completedFuture(null)
        : awaitVisibility(previous.nextLoadVersion()).exceptionally(_ -> null);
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

  /** Publishes the version of {@code state}, unless {@code loadVersion} becomes visible first. */
  private CompletableFuture<Void> publishWhenApplied(
      MetadataState state, long loadVersion, long startNanos) {
    return synchronizer
        .announceCommit(state, listWithheldPartitions(state), POLL_TIMEOUT)
        .thenCompose(
            isApplying -> {
              if (consensus.getLocalState().getVisibleVersion() >= loadVersion) {
                return CompletableFuture.completedFuture(null);
              }
              if (isApplying && eventLoop.getTimeNanos() - startNanos < APPLY_TIMEOUT.toNanos()) {
                return Futures.createDelay(eventLoop, POLL_INTERVAL)
                    .thenCompose(_ -> publishWhenApplied(state, loadVersion, startNanos));
              }
              return consensus
                  .submitCommand(
                      new Command.PublishVersion(state.getLoadVersion()), CONSENSUS_TIMEOUT)
                  .thenAccept(_ -> {});
            });
  }

  /**
   * Returns the indexes of the partitions that the withheld versions change. A delta that is no
   * longer pending has been applied.
   */
  private static List<Integer> listWithheldPartitions(MetadataState state) {
    return state.staging().pendingDeltas().entrySet().stream()
        .filter(entry -> entry.getValue().getLast().loadVersion() > state.getVisibleVersion())
        .map(Map.Entry::getKey)
        .toList();
  }
}
