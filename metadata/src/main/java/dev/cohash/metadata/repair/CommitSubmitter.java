package dev.cohash.metadata.repair;

import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CommitCodec;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.Staging;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a staged batch through the log, and has the nodes apply it. A batch with deltas is
 * withheld from queries until then. Thread-safe.
 */
public record CommitSubmitter(VersionPublisher publisher, OpenBatches openBatches) {
  public Consensus consensus() {
    return publisher.getConsensus();
  }

  /** {@code entryTimeout} applies to each of the commit's log entries. */
  public CompletableFuture<CommitResult> commitBatch(BatchCommit commit, Duration entryTimeout) {
    Staging staging = consensus().getLocalState().staging();
    if (!commit.deltas().isEmpty() && staging.openStagingIds().contains(commit.stagingId())) {
      staging.checkBacklog();
    }
    boolean changesCatalog =
        commit.transaction() != null && !commit.transaction().catalogChanges().isEmpty();
    return publisher
        .getAdmission()
        .admitCommit(changesCatalog, () -> submitEntries(commit, entryTimeout))
        .thenCompose(
            decided -> {
              CommitResult result = ((CommandResult.CommitDecided) decided).result();
              return switch (result) {
                case CommitResult.Conflict _, CommitResult.CopiesLost _ ->
                    CompletableFuture.completedFuture(result);
                case CommitResult.Committed(long loadVersion) ->
                    finishCommit(commit, loadVersion).thenApply(_ -> result);
                case CommitResult.Duplicate(long loadVersion) ->
                    finishCommit(commit, loadVersion).thenApply(_ -> result);
                case CommitResult.DigestMismatch(long loadVersion) ->
                    finishCommit(commit, loadVersion).thenApply(_ -> result);
              };
            });
  }

  private CompletableFuture<CommandResult> submitEntries(
      BatchCommit commit, Duration entryTimeout) {
    CompletableFuture<CommandResult> decision =
        CompletableFuture.completedFuture(CommandResult.APPLIED);
    for (Command command : CommitCodec.encodeCommit(commit, !commit.deltas().isEmpty())) {
      decision = decision.thenCompose(_ -> consensus().submitCommand(command, entryTimeout));
    }
    return decision;
  }

  private CompletableFuture<Void> finishCommit(BatchCommit commit, long loadVersion) {
    openBatches.releaseClaim(commit.stagingId());
    return publisher.publishVersion(loadVersion);
  }
}
