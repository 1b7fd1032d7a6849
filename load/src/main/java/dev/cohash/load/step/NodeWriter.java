package dev.cohash.load.step;

import com.google.common.collect.Multimaps;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.SpooledChanges;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.load.request.WriteRun;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FetchRows;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.rpc.load.WriteTask;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link NodeWrite}. The nodes stage the rows whose keys one partition can check, and stream
 * the others to the coordinator's spool. If the outcome needs a check across both, the statement
 * runs again and streams all rows.
 *
 * @param state what the statement reads, with its target table in the catalog
 * @param progressListener receives the number of rows that have been computed so far
 */
record NodeWriter(
    LoadContext context,
    NodeWrite write,
    ClusterState state,
    SpoolFile spool,
    LongSupplier stagingIdSupplier,
    LongConsumer progressListener) {
  /** {@code step} is null if the nodes have staged nothing. */
  record Outcome(@Nullable NodeStep step, SpooledChanges routedChanges, long rowCount) {}

  Outcome writeRows(boolean allowsStaging) {
    return tryWriteRows(allowsStaging ? selectLocalKinds() : Set.of())
        .or(() -> tryWriteRows(Set.of()))
        .orElseThrow();
  }

  private Set<RowChange.Kind> selectLocalKinds() {
    Table table = write.table();
    LocalConstraints constraints = new LocalConstraints(table, state);
    // After a discard, partitions may repeat keys until they are repaired.
    boolean hasValidKeys =
        context.metadata().getLosses().values().stream().allMatch(PartitionLoss::isComplete);
    return write.changes().stream()
        .map(RowChange::kind)
        .filter(_ -> hasValidKeys && !write.readsPinnedVersion() && !table.isReplicated())
        .filter(
            _ ->
                table.primaryKey().isEmpty()
                    || table.hasColocatedKey()
                    || table.findParentKey().isPresent())
        .filter(
            kind ->
                switch (kind) {
                  case INSERT ->
                      constraints.hasLocalReferences()
                          && (table.hasColocatedKey() || write.hasDistinctKeys());
                  case INSERT_IF_ABSENT -> false;
                  case UPSERT -> constraints.hasLocalReferences();
                  case DELETE -> constraints.isLocallyReferenced();
                })
        .collect(Collectors.toSet());
  }

  /**
   * Returns empty if the nodes cannot decide whether their changes of {@code localKinds} are valid.
   */
  private Optional<Outcome> tryWriteRows(Set<RowChange.Kind> localKinds) {
    NodeStep step =
        new NodeStep(
            context, write.table(), localKinds, write.hasDistinctKeys(), state, stagingIdSupplier);
    boolean keepsStep = false;
    try {
      SpooledChanges routed = new SpooledChanges();
      LongAdder rowCount = new LongAdder();
      rowCount.add(write.coordinatorRows().rowCount());
      write
          .changes()
          .forEach(change -> spoolRows(change, change.selectRows(write.coordinatorRows()), routed));
      runWriters(createTarget(localKinds), step, routed, rowCount);
      if (step.isEmpty()) {
        return Optional.of(new Outcome(null, routed, rowCount.sum()));
      }
      keepsStep = validateStep(step, routed, localKinds);
      return keepsStep ? Optional.of(new Outcome(step, routed, rowCount.sum())) : Optional.empty();
    } finally {
      if (!keepsStep) {
        step.close();
      }
    }
  }

  private boolean validateStep(
      NodeStep step, SpooledChanges routed, Set<RowChange.Kind> localKinds) {
    int tableId = write.table().id();
    // A routed row would replace a staged one that has its key, instead of failing.
    boolean mayReplaceTwice =
        !write.hasDistinctKeys()
            && localKinds.contains(RowChange.Kind.UPSERT)
            && routed.pages().stream()
                .anyMatch(page -> page.getOnConflict() == ConflictAction.REPLACE);
    if (mayReplaceTwice
        || (state.manifest().hasRows(tableId)
            && step.mayRepeatRemoteKeys(context.getWrittenKeys(tableId)))) {
      return false;
    }
    try {
      var _ = step.checkStep(state, () -> state);
      return step.hasFoundDeletedRows();
    } catch (SqlException e) {
      if (e.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION && write.defersReferences()) {
        return false;
      }
      throw e;
    }
  }

  private WriteTask.Target createTarget(Set<RowChange.Kind> localKinds) {
    List<Table> lineage = state.catalog().listLineage(write.table());
    return new WriteTask.Target(
        lineage,
        state.catalog().partitionCount(),
        write.changes(),
        List.copyOf(localKinds),
        state.manifest().splitRows().get(lineage.getLast().id()),
        CopyParser.MAX_FIELD_CHARS);
  }

  /** Adds the writers' deltas to {@code step}, and the rows that they return to {@code routed}. */
  private void runWriters(
      WriteTask.Target target, NodeStep step, SpooledChanges routed, LongAdder rowCount) {
    WriteRun run =
        new WriteRun(
            context,
            state,
            "the rows for table \"%s\" cannot be computed".formatted(write.table().name()));
    var _ = step.getStagingId(0); // Opens the batch, which may be refused, before any work.
    try (TableWriters writers =
        new TableWriters(context, run, step::getStagingId, this::spoolPages)) {
      run.writeRows(
          new WriteTask.WriteRows(target),
          write.source(),
          writers,
          (receipts, copyTimeout) -> {
            step.addReceipts(receipts, copyTimeout);
            for (WriteReceipt receipt : receipts) {
              routed.addChanges(writers.acceptWriter(receipt));
              rowCount.add(receipt.rowCount());
            }
          },
          progressListener);
    }
    progressListener.accept(rowCount.sum() - write.coordinatorRows().rowCount());
  }

  /** Concatenates {@code pages} first, since small partitions return small ones. */
  private void spoolPages(List<FetchRows.Page> pages, SpooledChanges returned) {
    Multimaps.index(pages, FetchRows.Page::changeIndex)
        .asMap()
        .forEach(
            (changeIndex, group) -> {
              List<Batch> batches = group.stream().map(FetchRows.Page::rows).toList();
              spoolRows(
                  write.changes().get(changeIndex),
                  Batch.concatenateBatches(batches.getFirst().types(), batches),
                  returned);
            });
  }

  private void spoolRows(RowChange change, Batch rows, SpooledChanges target) {
    target.spoolRows(write.table(), change.kind(), rows, write.limitedColumns(), spool);
  }
}
