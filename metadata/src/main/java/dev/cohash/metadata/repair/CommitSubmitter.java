package dev.cohash.metadata.repair;

import dev.cohash.metadata.BatchCommit;
import dev.cohash.metadata.CommitResult;
import dev.cohash.metadata.PartitionDelta;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CommitCodec;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits a staged batch through the log, and publishes it to the nodes. Thread-safe. */
public record CommitSubmitter(
    Consensus consensus, NodeSynchronizer synchronizer, OpenBatches openBatches) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_APPLY_TIMEOUT = Duration.ofMillis(1_500);
  private static final long MIN_APPLIED_ROWS_PER_MILLISECOND = 100;

  /** {@code entryTimeout} applies to each of the commit's log entries. */
  public CompletableFuture<CommitResult> commitBatch(BatchCommit commit, Duration entryTimeout) {
    CompletableFuture<CommandResult> decision =
        CompletableFuture.completedFuture(CommandResult.APPLIED);
    for (Command command : CommitCodec.encodeCommit(commit)) {
      decision = decision.thenCompose(_ -> consensus.submitCommand(command, entryTimeout));
    }
    List<Integer> partitionIndexes =
        commit.deltas().stream().map(PartitionDelta::partitionIndex).toList();
    return decision.thenCompose(
        decided -> {
          CommitResult result = ((CommandResult.CommitDecided) decided).result();
          if (result instanceof CommitResult.Conflict
              || result instanceof CommitResult.CopiesLost) {
            return CompletableFuture.completedFuture(result);
          }
          openBatches.releaseClaim(commit.stagingId());
          // The batch is durable whether or not this succeeds; nodes that miss it are polled.
          return consensus
              .readLatestState(READ_TIMEOUT)
              .thenCompose(
                  state ->
                      synchronizer.publishCommit(
                          state, partitionIndexes, computeApplyTimeout(commit, state)))
              .handle((_, _) -> result);
        });
  }

  /** Lets a large batch be applied before its loader sends more, and a small one wait little. */
  private static Duration computeApplyTimeout(BatchCommit commit, MetadataState state) {
    long rowCount =
        commit.deltas().stream().mapToLong(delta -> Math.abs(delta.statistics().countRows())).sum();
    long nodeRowCount =
        rowCount * state.placement().replicationFactor() / state.membership().nodes().size();
    return MIN_APPLY_TIMEOUT.plusMillis(nodeRowCount / MIN_APPLIED_ROWS_PER_MILLISECOND);
  }
}
