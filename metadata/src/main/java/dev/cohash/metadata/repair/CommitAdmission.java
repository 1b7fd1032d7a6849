package dev.cohash.metadata.repair;

import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Queues commits while many versions are withheld. The log withholds a limited number, and beyond
 * it publishes versions that no replica may have applied. It does the same if a schema change
 * follows a withheld one. Thread-safe; its state is confined to the event loop.
 */
final class CommitAdmission {
  /** Half of the log's limit. The rest is for the commits that other coordinators have admitted. */
  private static final int MAX_ADMITTED_COUNT = 16;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration CONSENSUS_TIMEOUT = Duration.ofSeconds(20);

  private record QueuedCommit(boolean changesCatalog, CompletableFuture<Void> admission) {}

  private final Consensus consensus;
  private final EventLoop eventLoop;
  private final Queue<QueuedCommit> queuedCommits = new ArrayDeque<>();
  private int undecidedCount;
  private boolean hasUndecidedCatalogChange;

  CommitAdmission(Consensus consensus, EventLoop eventLoop) {
    this.consensus = consensus;
    this.eventLoop = eventLoop;
  }

  /** Starts {@code submission} in its turn. Fails with 57P03 if the quorum is lost before that. */
  <T> CompletableFuture<T> admitCommit(
      boolean changesCatalog, Supplier<CompletableFuture<T>> submission) {
    CompletableFuture<Void> admission = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          queuedCommits.add(new QueuedCommit(changesCatalog, admission));
          if (queuedCommits.size() == 1) {
            admitQueuedCommits();
          }
        });
    return admission.thenCompose(
        _ ->
            Futures.composeOn(eventLoop, submission)
                .whenCompleteAsync(
                    (_, _) -> {
                      undecidedCount--;
                      hasUndecidedCatalogChange &= !changesCatalog;
                    },
                    eventLoop));
  }

  private boolean isAdmissible(QueuedCommit commit) {
    MetadataState state = consensus.getLocalState();
    long withheldCount = state.getLoadVersion() - state.getVisibleVersion();
    boolean hasPendingCatalogChange =
        hasUndecidedCatalogChange || state.transactions().previousCatalog() != null;
    return withheldCount + undecidedCount < MAX_ADMITTED_COUNT
        && !(commit.changesCatalog() && hasPendingCatalogChange);
  }

  /** Repeats until the queue is empty. */
  private void admitQueuedCommits() {
    while (!queuedCommits.isEmpty() && isAdmissible(queuedCommits.element())) {
      QueuedCommit commit = queuedCommits.remove();
      undecidedCount++;
      hasUndecidedCatalogChange |= commit.changesCatalog();
      commit.admission().complete(null);
    }
    if (queuedCommits.isEmpty()) {
      return;
    }
    var _ =
        Futures.createDelay(eventLoop, POLL_INTERVAL)
            .thenCompose(_ -> consensus.readLatestState(CONSENSUS_TIMEOUT))
            .whenCompleteAsync(
                (_, failure) -> {
                  while (failure != null && !queuedCommits.isEmpty()) {
                    queuedCommits.remove().admission().completeExceptionally(failure);
                  }
                  admitQueuedCommits();
                },
                eventLoop);
  }
}
