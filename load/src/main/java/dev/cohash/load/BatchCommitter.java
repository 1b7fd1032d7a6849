package dev.cohash.load;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.digest.BatchDigest;
import dev.cohash.load.digest.ContentDigest;
import dev.cohash.load.request.RemovalMeasurement;
import dev.cohash.load.request.ReplicaRefusalException;
import dev.cohash.load.routing.BatchRouter;
import dev.cohash.load.routing.ReadRowCheck;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.metadata.VersionLeaseSender;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchExclusion;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.state.CatalogOverlay;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes spooled rows through routing, staging and the Raft commit. If a concurrent batch may have
 * written the same keys, it checks them again at the new version, and stages again only if a row's
 * partition changed.
 */
final class BatchCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_ATTEMPT_COUNT = 50;

  /** A batch claims priority after this many attempts. */
  private static final int UNCLAIMED_ATTEMPT_COUNT = 3;

  private record StagedBatch(
      long stagingId,
      ClusterState state,
      BatchRouter.Routing routing,
      DeltaStager stager,
      Set<Integer> removingPartitions) {}

  private final LoadContext context;
  private final BatchContents contents;
  private final CatalogOverlay overlay;
  private final CommitRequest request;
  private final ContentDigest digest;
  private final CommitPriority priority;
  private @Nullable Long openStagingId;

  /** Stays open until the batch ends, for deltas that lose a copy before the commit. */
  private @Nullable SpoolFile openSpool;

  /** Of the state that was read last. */
  private VersionLeaseSender.@Nullable Registration lease;

  private boolean countsStoredRows = true;

  BatchCommitter(
      LoadContext context,
      BatchContents contents,
      CatalogOverlay overlay,
      CommitRequest request,
      ContentDigest digest) {
    this.context = context;
    this.contents = contents;
    this.overlay = overlay;
    this.request = request;
    this.digest = digest;
    priority = new CommitPriority(context);
  }

  /** Starts over while replicas refuse, since they may have a later version or take new deltas. */
  LoadResult commitBatch() {
    if (!request.isResend()) {
      new ReadRowCheck(context).confirmSkippedKeys(contents);
    }
    Stopwatch sinceRefusal = Stopwatch.createUnstarted();
    while (true) {
      try {
        return stageAndCommit();
      } catch (ReplicaRefusalException refusal) {
        if (!sinceRefusal.isRunning()) {
          sinceRefusal.start();
        } else if (sinceRefusal.elapsed().compareTo(context.availabilityTimeout()) > 0) {
          throw refusal;
        }
      }
    }
  }

  private LoadResult stageAndCommit() {
    try {
      StagedBatch staged = null;
      for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
        Stopwatch attemptStopwatch = Stopwatch.createStarted();
        // The state is read first: a batch with this id that it contains is then found below.
        ClusterState committedState = readState();
        Optional<LoadResult> repeat = findRepeat();
        if (repeat.isPresent()) {
          return repeat.get();
        }
        checkExclusion();
        if (PartitionRepairer.isRepairDue(context.metadata())) {
          priority.releaseClaim();
          try (PartitionRepairer repairer = new PartitionRepairer(context)) {
            repairer.completeRepair();
          }
          continue;
        }
        ClusterState state = applyOverlay(committedState);
        if (staged != null && lostSplitRace(staged, state)) {
          countsStoredRows = false;
          staged = null;
        }
        BatchRouter.Routing routing = staged == null ? null : routeRows(state, (_, _, _, _) -> {});
        if (staged == null
            || routing == null
            || routing.routeDigest() != staged.routing().routeDigest()) {
          staged = stageRows(state);
          routing = staged.routing();
        }
        List<PartitionDelta> deltas =
            new RemovalMeasurement(context, state, staged.stagingId())
                .subtractRemovedRows(staged.stager().stageDeltas(), staged.removingPartitions());
        attemptStopwatch.stop();
        priority.awaitEarlierClaims(routing.tableWrites(), state.catalog());
        context.checkCancellation();
        long commitStartNanos = System.nanoTime();
        switch (context
            .metadata()
            .commitBatch(
                new BatchCommit(
                    staged.stagingId(),
                    createIdentity(),
                    state.getLoadVersion(),
                    routing.tableWrites(),
                    deltas,
                    staged.stager().getStagedRevision(),
                    routing.splitRows(),
                    request.changes()))) {
          case CommitResult.Committed(long loadVersion) -> {
            openStagingId = null;
            LOG.info(
                "Committed load version {}: log and nodes {} ms",
                loadVersion,
                (System.nanoTime() - commitStartNanos) / 1_000_000);
            return new LoadResult(loadVersion, false);
          }
          case CommitResult.Duplicate _, CommitResult.DigestMismatch _ -> {
            return findRepeat().orElseThrow();
          }
          case CommitResult.Conflict _ -> {
            if (attemptIndex + 1 >= UNCLAIMED_ATTEMPT_COUNT) {
              priority.claimAfterConflict(routing.tableWrites(), state, attemptStopwatch.elapsed());
              priority.awaitEarlierClaims(routing.tableWrites(), state.catalog());
            }
          }
          case CommitResult.CopiesLost() ->
              LOG.info("Staging again for nodes that have restarted or were given up");
        }
      }
      throw LoadContext.createRetryableError(
          "the batch conflicted with concurrent batches or node restarts %d times"
              .formatted(MAX_ATTEMPT_COUNT));
    } finally {
      abortStaging();
      priority.releaseClaim();
      releaseLease();
    }
  }

  void checkKeys() {
    try {
      var _ = routeRows(applyOverlay(readState()), (_, _, _, _) -> {});
    } finally {
      releaseLease();
    }
  }

  /**
   * Returns whether the batch changes split keys that a concurrent batch has changed first. It then
   * splits only the keys that its own rows make heavy, and leaves the others to a later batch; else
   * only one of many concurrent batches would commit in each round of staging.
   */
  @SuppressWarnings("ReferenceEquality") // A manifest shares the unchanged rows of its predecessor.
  private static boolean lostSplitRace(StagedBatch staged, ClusterState state) {
    return staged.routing().splitRows().keySet().stream()
        .anyMatch(
            tableId ->
                state.manifest().splitRows().get(tableId)
                    != staged.state().manifest().splitRows().get(tableId));
  }

  private ClusterState readState() {
    StateRead read = context.metadata().readState(READ_TIMEOUT);
    context.metadata().checkLinearizable(read);
    request.changes().checkAccess(read.state().catalog());
    releaseLease();
    lease = context.metadata().leaseVersion(read.state());
    return read.state();
  }

  private void releaseLease() {
    if (lease != null) {
      lease.close();
      lease = null;
    }
  }

  private ClusterState applyOverlay(ClusterState committedState) {
    ClusterState state = overlay.applyChanges(committedState);
    Stream.concat(
            contents.deletions().stream().map(DeletedKeys.Page::table),
            contents.pages().stream().map(SpooledPage::getTable))
        .distinct()
        .forEach(table -> LoadContext.checkTableUnchanged(table, state.catalog()));
    return state;
  }

  private StagedBatch stageRows(ClusterState state) {
    abortStaging();
    long startNanos = System.nanoTime();
    SpoolFile deltaSpool = new SpoolFile(context.spoolDirectory());
    openSpool = deltaSpool;
    BatchRouter.Routing routing;
    SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas;
    long routedNanos;
    try (DeltaBuilder builder =
        new DeltaBuilder(context, state.catalog(), contents.estimateByteCount())) {
      routing = routeRows(state, builder);
      routedNanos = System.nanoTime();
      deltas = builder.encodeDeltas(deltaSpool);
    }
    long encodedNanos = System.nanoTime();
    long stagingId = context.metadata().beginBatch();
    openStagingId = stagingId;
    DeltaStager stager = new DeltaStager(context, stagingId, deltas, deltaSpool);
    List<PartitionDelta> staged = stager.stageDeltas();
    LOG.info(
        "Staged {} rows as {} bytes for {} partitions: routing {} ms, encoding {} ms, staging {} ms",
        contents.getRowCount(),
        deltaSpool.getSize(),
        staged.size(),
        (routedNanos - startNanos) / 1_000_000,
        (encodedNanos - routedNanos) / 1_000_000,
        (System.nanoTime() - encodedNanos) / 1_000_000);
    return new StagedBatch(
        stagingId,
        state,
        routing,
        stager,
        Set.copyOf(Maps.filterValues(deltas, DeltaBuilder.PartitionDeltas::removesRows).keySet()));
  }

  private BatchRouter.Routing routeRows(ClusterState state, BatchRouter.RowSink sink) {
    try (BatchRouter router = new BatchRouter(context, state, contents, sink)) {
      return router.routeBatch(countsStoredRows);
    }
  }

  private @Nullable BatchIdentity createIdentity() {
    // Without rows, only the statements tell two batches apart.
    String rowDigest = digest.isEmpty() ? "" : digest.formatDigest();
    return request.batchId() == null
        ? null
        : new BatchIdentity(
            request.batchId(),
            new BatchDigest(
                    rowDigest, request.requestDigest(), request.startTime(), request.schemaDigest())
                .formatDigest(),
            request.exclusion(),
            request.statements());
  }

  /** The client may rely on the excluded batch, so that must be durable and visible first. */
  private void checkExclusion() {
    BatchExclusion exclusion = request.exclusion();
    String excludedId =
        exclusion == null ? null : context.metadata().findExcludedId(exclusion).orElse(null);
    // A concurrent attempt of the same batch is a repeat, which the commit detects.
    if (excludedId == null || excludedId.equals(request.batchId())) {
      return;
    }
    context
        .metadata()
        .findBatch(excludedId)
        .ifPresent(batch -> context.metadata().publishVersion(batch.loadVersion()));
    throw new SqlException(
        SqlState.EXCLUSION_VIOLATION,
        "batch \"%s\" has committed, and matches cohash.batch_exclusion".formatted(excludedId),
        "Nothing was stored.");
  }

  /** Returns the result of the batch that has this id, or fails if that had other contents. */
  private Optional<LoadResult> findRepeat() {
    String batchId = request.batchId();
    CommittedBatch committed =
        batchId == null ? null : context.metadata().findBatch(batchId).orElse(null);
    if (committed == null) {
      if (request.isResend()) {
        throw LoadContext.createRetryableError(
            "batch id \"%s\" expired during its resend".formatted(batchId));
      }
      return Optional.empty();
    }
    context.metadata().publishVersion(committed.loadVersion());
    boolean hasSameRequest =
        BatchDigest.parseDigest(committed)
            .filter(other -> other.matchesRequest(request.requestDigest()))
            .isPresent();
    if (!hasSameRequest && !digest.matchesBatch(committed, request::matchesSchema)) {
      String hint =
          BatchDigest.parseDigest(committed).isPresent()
              ? "If this is another batch, give it its own cohash.batch_id. If it is the same one, it is already stored."
              : "An earlier release committed that id, and stored too little to recognize every resend. If this is the same batch, it is already stored; only another batch needs its own cohash.batch_id.";
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "batch id \"%s\" was committed at load version %d with different rows or statements"
              .formatted(batchId, committed.loadVersion()),
          "Nothing changed. " + hint);
    }
    return Optional.of(new LoadResult(committed.loadVersion(), true));
  }

  private void abortStaging() {
    if (openSpool != null) {
      openSpool.close();
      openSpool = null;
    }
    if (openStagingId != null) {
      context.metadata().abortBatch(openStagingId);
      openStagingId = null;
    }
  }
}
