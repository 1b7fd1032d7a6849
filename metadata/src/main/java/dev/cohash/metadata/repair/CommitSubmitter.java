package dev.cohash.metadata.repair;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CommitCodec;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.Staging;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Commits a staged batch through the log, and has the nodes apply it. Thread-safe.
 *
 * @param minWithheldRowCount a batch that costs a node as much as this many rows is withheld from
 *     queries until it is applied
 */
public record CommitSubmitter(
    VersionPublisher publisher, OpenBatches openBatches, long minWithheldRowCount) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration APPLY_TIMEOUT = Duration.ofMillis(2_500);

  /** A node applies this many rows in about 50 ms, which a query should not wait for. */
  public static final long MIN_WITHHELD_ROW_COUNT = 100_000;

  /** Searching this many stored rows for parents and replaced rows costs as much as adding one. */
  private static final long STORED_ROWS_PER_ADDED_ROW = 100;

  public Consensus consensus() {
    return publisher.getConsensus();
  }

  /** {@code entryTimeout} applies to each of the commit's log entries. */
  public CompletableFuture<CommitResult> commitBatch(BatchCommit commit, Duration entryTimeout) {
    Staging staging = consensus().getLocalState().staging();
    if (!commit.deltas().isEmpty() && staging.openStagingIds().contains(commit.stagingId())) {
      staging.checkBacklog();
    }
    boolean isWithheld =
        estimateNodeWork(commit, consensus().getLocalState()) >= minWithheldRowCount;
    CompletableFuture<CommandResult> decision =
        CompletableFuture.completedFuture(CommandResult.APPLIED);
    for (Command command : CommitCodec.encodeCommit(commit, isWithheld)) {
      decision = decision.thenCompose(_ -> consensus().submitCommand(command, entryTimeout));
    }
    return decision.thenCompose(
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

  private CompletableFuture<Void> finishCommit(BatchCommit commit, long loadVersion) {
    openBatches.releaseClaim(commit.stagingId());
    List<Integer> partitionIndexes =
        commit.deltas().stream().map(PartitionDelta::partitionIndex).toList();
    return consensus()
        .readLatestState(READ_TIMEOUT)
        .exceptionally(_ -> consensus().getLocalState())
        .thenCompose(
            state ->
                state.getVisibleVersion() < loadVersion
                    ? publisher.awaitVisibility(loadVersion)
                    // The batch is visible whether or not this succeeds; nodes that miss it are
                    // polled.
                    : publisher
                        .getSynchronizer()
                        .announceCommit(state, partitionIndexes, APPLY_TIMEOUT)
                        .handle((_, _) -> null))
        .thenCompose(_ -> publisher.confirmCopies(loadVersion));
  }

  /** Returns about how many added rows would keep the busiest node as long as {@code commit}. */
  private static long estimateNodeWork(BatchCommit commit, MetadataState state) {
    Set<Integer> writtenIds =
        commit.tableWrites().stream().map(TableWrite::tableId).collect(Collectors.toSet());
    List<Table> childTables =
        state.catalog().tables().stream()
            .filter(table -> table.findParentKey().isPresent())
            .filter(
                table ->
                    state.catalog().listLineage(table).stream()
                        .anyMatch(member -> writtenIds.contains(member.id())))
            .toList();
    LongSummaryStatistics work =
        commit.deltas().stream()
            .mapToLong(
                delta ->
                    estimateChangedRows(delta, childTables, state)
                        + state.manifest().getEntry(delta.partitionIndex()).statistics().countRows()
                            / STORED_ROWS_PER_ADDED_ROW)
            .summaryStatistics();
    return Math.max(
        work.getMax(),
        work.getSum() * state.placement().replicationFactor() / state.membership().nodes().size());
  }

  /**
   * Counts the rows that {@code delta} adds or removes, and estimates the rows of {@code
   * childTables} that its replaced rows displace, which a node writes again. The statistics have
   * only the net row count, and the rows whose addition and removal cancel.
   */
  private static long estimateChangedRows(
      PartitionDelta delta, List<Table> childTables, MetadataState state) {
    PartitionStatistics stored = state.manifest().getEntry(delta.partitionIndex()).statistics();
    long rowCount = 0;
    for (TableStatistics change : delta.statistics().tables().values()) {
      rowCount += Math.abs(change.rowCount()) + 2 * change.removedRowCount();
    }
    for (Table table : childTables) {
      double displacedShare =
          state.catalog().listLineage(table).stream()
              .skip(1)
              .mapToDouble(
                  ancestor ->
                      (double) delta.statistics().getTable(ancestor.id()).removedRowCount()
                          / Math.max(1, stored.getTable(ancestor.id()).rowCount()))
              .sum();
      rowCount += (long) (Math.min(1, displacedShare) * stored.getTable(table.id()).rowCount());
    }
    return rowCount;
  }
}
