package dev.cohash.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.digest.BatchDigest;
import dev.cohash.load.digest.ContentDigest;
import dev.cohash.load.request.ReplicaRefusalException;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.load.step.CheckedStep;
import dev.cohash.load.step.StepChain;
import dev.cohash.load.step.TransientRows;
import dev.cohash.metadata.VersionLeaseSender;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.state.CatalogOverlay;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the steps of a batch in one log entry. If a concurrent batch may have written the same
 * keys, it checks them again at the new version.
 */
final class BatchCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCommitter.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_ATTEMPT_COUNT = 50;

  /** A batch claims priority after this many attempts. */
  private static final int UNCLAIMED_ATTEMPT_COUNT = 3;

  /**
   * The deltas of {@code sources}, each a partition index and a staging id, copied under one
   * staging id.
   */
  private record Concatenation(
      long stagingId, List<Map.Entry<Integer, Long>> sources, DeltaStager stager) {}

  private final LoadContext context;
  private final StepChain steps;
  private final CatalogOverlay overlay;
  private final CommitRequest request;
  private final ContentDigest digest;

  /** Of the tables that the transaction truncated, and then replaced by a copy. */
  private final Set<Integer> truncatedLineageIds;

  private final CommitPriority priority;
  private @Nullable Concatenation concatenation;

  /** Of the state that was read last. */
  private VersionLeaseSender.@Nullable Registration lease;

  BatchCommitter(
      LoadContext context,
      StepChain steps,
      CatalogOverlay overlay,
      CommitRequest request,
      ContentDigest digest,
      Set<Integer> truncatedLineageIds) {
    this.context = context;
    this.steps = steps;
    this.overlay = overlay;
    this.request = request;
    this.digest = digest;
    this.truncatedLineageIds = truncatedLineageIds;
    priority = new CommitPriority(context);
  }

  /**
   * Starts over while replicas refuse, since they may have a later version or take new deltas.
   *
   * @param appendLastStep runs in each attempt, with a committed state that lacks the batch id,
   *     since {@code overlay} may conflict with a state that has it
   */
  LoadResult commitBatch(Consumer<ClusterState> appendLastStep) {
    Stopwatch sinceRefusal = Stopwatch.createUnstarted();
    while (true) {
      try {
        return stageAndCommit(appendLastStep);
      } catch (ReplicaRefusalException refusal) {
        if (!sinceRefusal.isRunning()) {
          sinceRefusal.start();
        } else if (sinceRefusal.elapsed().compareTo(context.availabilityTimeout()) > 0) {
          throw refusal;
        }
      } catch (SqlException error) {
        if (error.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
          // Statements do not read a withheld batch, so a retry would conflict with it again.
          context.awaitCompletion(context.metadata().awaitLastKnownVersion());
        }
        throw error;
      }
    }
  }

  private LoadResult stageAndCommit(Consumer<ClusterState> appendLastStep) {
    try {

      for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
        Stopwatch attemptStopwatch = Stopwatch.createStarted();
        // The state is read first: a batch with this id that it contains is then found below.
        ClusterState committedState = readState();
        Optional<LoadResult> repeat = findRepeat();
        if (repeat.isPresent()) {
          return repeat.get();
        }
        try {
          request.historyCheck().accept(committedState.catalog());
        } catch (SqlException e) {
          // The load that it found may be a concurrent attempt of the same batch.
          return findRepeat().orElseThrow(() -> e);
        }
        if (PartitionRepairer.isRepairDue(context.metadata())) {
          priority.releaseClaim();
          try (PartitionRepairer repairer = new PartitionRepairer(context)) {
            repairer.completeRepair();
          }
          continue;
        }
        ClusterState state = overlay.applyChanges(committedState);
        appendLastStep.accept(committedState);
        BatchCommit commit =
            createCommit(steps.checkSteps(committedState), state, committedState.catalog());
        attemptStopwatch.stop();
        priority.awaitEarlierClaims(commit.tableWrites(), state.catalog());
        context.checkCancellation();
        long commitStartNanos = System.nanoTime();
        switch (context.metadata().commitBatch(commit)) {
          case CommitResult.Committed(long loadVersion) -> {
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
              priority.claimAfterConflict(commit.tableWrites(), state, attemptStopwatch.elapsed());
              priority.awaitEarlierClaims(commit.tableWrites(), state.catalog());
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

  /** Checks the keys of {@code contents}, which follow the steps. */
  void checkKeys(BatchContents contents) {
    try {
      steps.checkKeys(contents, overlay, readState());
    } finally {
      releaseLease();
    }
  }

  /** Merges {@code checked}, without the tables that the transaction has dropped since. */
  private BatchCommit createCommit(
      List<CheckedStep> checked, ClusterState state, Catalog committed) {
    Set<Integer> tableIds =
        state.catalog().tables().stream().map(Table::id).collect(Collectors.toSet());
    Map<Integer, TableWrite> tableWrites = new TreeMap<>();
    Map<Integer, Batch> splitRows = new TreeMap<>();
    for (CheckedStep step : checked) {
      step.tableWrites()
          .forEach(write -> tableWrites.merge(write.tableId(), write, TableWrite::computeUnion));
      splitRows.putAll(step.splitRows());
    }
    // A replica may still join the rows of a dropped table to their parents, so those must stay.
    for (int ancestorId :
        steps.listAncestorIds(Sets.difference(tableWrites.keySet(), tableIds), committed)) {
      tableWrites.putIfAbsent(ancestorId, createKeylessWrite(ancestorId, false));
    }
    for (Table table : state.catalog().tables()) {
      if (truncatedLineageIds.contains(table.getLineageId())) {
        tableWrites.merge(
            table.id(), createKeylessWrite(table.id(), true), TableWrite::computeUnion);
      }
    }
    tableWrites.keySet().retainAll(tableIds);
    splitRows.keySet().retainAll(tableIds);
    List<StagedDeltas> staged = checked.stream().flatMap(step -> step.deltas().stream()).toList();
    long stagingId = checked.getLast().stagingId();
    long stagedRevision = checked.getLast().stagedRevision();
    List<PartitionDelta> deltas = staged.stream().map(StagedDeltas::toPartitionDelta).toList();
    if (staged.stream()
        .anyMatch(partition -> partition.stagingId() != checked.getLast().stagingId())) {
      deltas = concatenateDeltas(staged);
      stagingId = requireNonNull(concatenation).stagingId();
      stagedRevision = concatenation.stager().getStagedRevision();
    }
    return new BatchCommit(
            stagingId,
            createIdentity(),
            state.getLoadVersion(),
            List.copyOf(tableWrites.values()),
            deltas,
            stagedRevision,
            splitRows,
            request.changes(),
            state.catalog().tables().stream()
                .filter(table -> checked.size() > 1 && TransientRows.mayExist(table, checked))
                .map(Table::id)
                .toList(),
            request.files())
        .retainStatistics(tableIds);
  }

  private static TableWrite createKeylessWrite(int tableId, boolean isTruncation) {
    return new TableWrite(
        tableId,
        KeyRanges.EMPTY,
        false,
        TableWrite.NO_READ_VERSION,
        KeyRanges.EMPTY,
        KeyRanges.EMPTY,
        isTruncation);
  }

  /**
   * A log entry names one staging id, so the nodes copy all steps of each partition to a new one.
   */
  private List<PartitionDelta> concatenateDeltas(List<StagedDeltas> staged) {
    List<Map.Entry<Integer, Long>> sources =
        staged.stream()
            .map(deltas -> Map.entry(deltas.partitionIndex(), deltas.stagingId()))
            .toList();
    if (concatenation == null || !concatenation.sources().equals(sources)) {
      abortStaging();
      long stagingId = context.metadata().beginBatch();
      concatenation =
          new Concatenation(
              stagingId, sources, DeltaStager.concatenateSteps(context, stagingId, staged));
    }
    // The same deltas may remove other rows at a later version.
    Map<Integer, PartitionStatistics> statistics =
        staged.stream()
            .collect(
                Collectors.toMap(
                    StagedDeltas::partitionIndex,
                    StagedDeltas::statistics,
                    PartitionStatistics::merge));
    return concatenation.stager().stageDeltas().stream()
        .map(
            held ->
                new PartitionDelta(
                    held.partitionIndex(),
                    requireNonNull(statistics.get(held.partitionIndex())),
                    held.holderNodeIds()))
        .toList();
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

  private @Nullable BatchIdentity createIdentity() {
    // Without rows, only the statements tell two batches apart.
    String rowDigest = digest.isEmpty() ? "" : digest.formatDigest();
    return request.batchId() == null
        ? null
        : new BatchIdentity(
            request.batchId(),
            new BatchDigest(
                    rowDigest,
                    request.requestDigest(),
                    request.startTime(),
                    request.schemaDigest(),
                    request.session())
                .formatDigest(),
            null,
            request.statements());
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
    Optional<BatchDigest> stored = BatchDigest.parseDigest(committed);
    boolean hasSameSession =
        stored.map(other -> other.matchesSession(request.session())).orElse(true);
    boolean hasSameRequest =
        stored.filter(other -> other.matchesRequest(request.requestDigest())).isPresent();
    if (!hasSameSession
        || (!hasSameRequest && !digest.matchesBatch(committed, request::matchesSchema))) {
      String hint =
          stored.isPresent()
              ? "If this is another batch, give it its own cohash.batch_id. If it is the same one, it is already stored."
              : "An earlier release committed that id, and stored too little to recognize every resend. If this is the same batch, it is already stored; only another batch needs its own cohash.batch_id.";
      throw new SqlException(
          SqlState.UNIQUE_VIOLATION,
          "batch id \"%s\" was committed at load version %d with different rows or statements%s"
              .formatted(
                  batchId,
                  committed.loadVersion(),
                  hasSameSession ? "" : ": its writes depend on a role or setting that differs"),
          "Nothing changed. " + hint);
    }
    return Optional.of(new LoadResult(committed.loadVersion(), true));
  }

  private void abortStaging() {
    if (concatenation != null) {
      context.metadata().abortBatch(concatenation.stagingId());
      concatenation = null;
    }
  }
}
