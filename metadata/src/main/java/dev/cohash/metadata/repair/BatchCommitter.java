package dev.cohash.metadata.repair;

import dev.cohash.metadata.BatchCommit;
import dev.cohash.metadata.CommitResult;
import dev.cohash.metadata.PartitionDelta;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CommitCodec;
import dev.cohash.metadata.state.Consensus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits a staged batch through the log, and publishes it to the nodes. Thread-safe. */
public record BatchCommitter(
    Consensus consensus, NodeSynchronizer synchronizer, OpenBatches openBatches) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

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
          if (result instanceof CommitResult.Conflict) {
            return CompletableFuture.completedFuture(result);
          }
          openBatches.releaseClaim(commit.stagingId());
          // The batch is durable whether or not this succeeds; nodes that miss it are polled.
          return consensus
              .readLatestState(READ_TIMEOUT)
              .thenCompose(state -> synchronizer.publishCommit(state, partitionIndexes))
              .handle((_, _) -> result);
        });
  }
}
