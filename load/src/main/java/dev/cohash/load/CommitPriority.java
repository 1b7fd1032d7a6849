package dev.cohash.load;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.load.context.LoadContext;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets a batch commit whose key checks take longer than the interval between conflicting batches.
 * After repeated conflicts it claims priority, and the others wait while it checks once more.
 */
final class CommitPriority {
  private static final long NO_CLAIM = Long.MAX_VALUE;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A claim's timeout is this plus {@link #TIMEOUT_FACTOR} times the duration of an attempt. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

  private static final int TIMEOUT_FACTOR = 3;

  /** Of the key ranges in a claim, at up to 9 bytes each. */
  private static final int MAX_BOUND_COUNT = 1 << 17;

  private final LoadContext context;
  private long claimId = NO_CLAIM;
  private boolean claimsWholeTables;

  CommitPriority(LoadContext context) {
    this.context = context;
  }

  /** Claims priority for {@code tableWrites}, unless the batch has a claim that has not ended. */
  void claimPriority(List<TableWrite> tableWrites, Duration attemptDuration) {
    if (!isClaimOpen(claimId)) {
      releaseClaim();
      claimId = context.metadata().beginBatch();
      Duration timeout = MIN_TIMEOUT.plus(attemptDuration.multipliedBy(TIMEOUT_FACTOR));
      context
          .metadata()
          .claimPriority(
              new PriorityClaim(claimId, shortenWrites(tableWrites), timeout.toMillis()));
    }
  }

  /**
   * Like {@link #claimPriority}. If the keys written since {@code checkedState} are no longer
   * known, any write of a related table conflicts, so the claim is for whole tables.
   */
  void claimAfterConflict(
      List<TableWrite> tableWrites, ClusterState checkedState, Duration attemptDuration) {
    if (!claimsWholeTables
        && context.metadata().hasEvictedWritesAfter(checkedState.getLoadVersion())) {
      claimsWholeTables = true;
      releaseClaim();
    }
    claimPriority(
        claimsWholeTables ? coverTables(tableWrites, checkedState.catalog()) : tableWrites,
        attemptDuration);
  }

  /**
   * Waits for each earlier claim that conflicts with {@code tableWrites}, oldest first. One that
   * times out is ended, since its coordinator may have failed.
   */
  void awaitEarlierClaims(List<TableWrite> tableWrites, Catalog catalog) {
    for (PriorityClaim claim : context.metadata().listPriorityClaims()) {
      if (claim.stagingId() < claimId && claim.conflictsWith(tableWrites, catalog)) {
        awaitClaim(claim);
      }
    }
  }

  void releaseClaim() {
    if (claimId != NO_CLAIM) {
      context.metadata().abortBatch(claimId);
      claimId = NO_CLAIM;
    }
  }

  /**
   * A claim is one log entry, so many tables share its room. Wider ranges only delay more batches.
   */
  private static List<TableWrite> shortenWrites(List<TableWrite> tableWrites) {
    boolean fitsEntry =
        tableWrites.stream().mapToLong(write -> write.keys().bounds().length).sum()
            <= MAX_BOUND_COUNT;
    return tableWrites.stream()
        .map(
            write ->
                new TableWrite(
                    write.tableId(),
                    fitsEntry || write.keys().bounds().length <= 2 ? write.keys() : KeyRanges.ALL,
                    write.removesRows()))
        .toList();
  }

  /** A removal conflicts with all writes of its table, and of those that reference it. */
  private static List<TableWrite> coverTables(List<TableWrite> tableWrites, Catalog catalog) {
    return Stream.concat(
            tableWrites.stream().map(write -> new TableWrite(write.tableId(), KeyRanges.ALL, true)),
            tableWrites.stream()
                .flatMap(write -> catalog.getTable(write.tableId()).foreignKeys().stream())
                .map(ForeignKey::referencedTableId)
                .distinct()
                .map(tableId -> new TableWrite(tableId, KeyRanges.ALL, false)))
        .toList();
  }

  private void awaitClaim(PriorityClaim claim) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (isClaimOpen(claim.stagingId())) {
      if (stopwatch.elapsed().toMillis() > claim.timeoutMillis()) {
        context.metadata().endPriorityClaim(claim);
        return;
      }
      context.checkCancellation();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private boolean isClaimOpen(long stagingId) {
    return context.metadata().listPriorityClaims().stream()
        .anyMatch(claim -> claim.stagingId() == stagingId);
  }
}
