package dev.cohash.load.step;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.RemovalMeasurement;
import dev.cohash.load.routing.BatchRouter;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.load.staging.DeltaBuilder;
import dev.cohash.load.staging.DeltaStager;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A step whose rows the coordinator has spooled. If a concurrent batch has written a related table,
 * it routes them again, and stages them again only if a row's partition changed.
 */
final class RoutedStep implements BatchStep {
  private static final Logger LOG = LoggerFactory.getLogger(RoutedStep.class);

  /**
   * {@code spool} stays open until the batch ends, for deltas that lose a copy before the commit.
   */
  private record Staging(
      long stagingId,
      ClusterState state,
      SpoolFile spool,
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas,
      DeltaStager stager) {}

  private record Validation(
      long loadVersion, BatchRouter.Routing routing, Map<Integer, PartitionDelta> netDeltas) {}

  private final LoadContext context;
  private final BatchContents contents;
  private final LongSupplier stagingIdSupplier;
  private final WriteSet writeSet;
  private @Nullable Staging staging;
  private @Nullable Validation validation;
  private boolean countsStoredRows = true;
  private boolean hasFixedRoutes;
  private boolean hasChangedBase;

  RoutedStep(
      LoadContext context,
      BatchContents contents,
      Catalog catalog,
      LongSupplier stagingIdSupplier) {
    this.stagingIdSupplier = stagingIdSupplier;
    this.context = context;
    this.contents = contents;
    Set<Integer> tableIds = contents.listTableIds();
    // Children may split the keys of their root, which copies its rows to every partition.
    Set<Integer> parentIds =
        contents.pages().stream()
            .flatMap(page -> page.getTable().findParentKey().stream())
            .map(ForeignKey::referencedTableId)
            .collect(Collectors.toSet());
    catalog.tables().stream()
        .filter(table -> parentIds.contains(table.id()) && SplitKeys.supportsSplitting(table))
        .forEach(root -> tableIds.add(root.id()));
    writeSet = new WriteSet(tableIds, contents.isAppendOnly());
  }

  /**
   * Makes a change of any row's partition fail with 40001, since nodes have placed rows beside
   * them.
   */
  void fixRoutes() {
    hasFixedRoutes = true;
  }

  /** Makes the next check route the rows again, because an earlier step has changed. */
  void invalidateRoutes() {
    hasChangedBase = true;
  }

  @Override
  public CheckedStep checkStep(ClusterState committed, Supplier<ClusterState> base) {
    checkTables(committed);
    if (staging == null
        || validation == null
        || hasChangedBase
        || !writeSet
            .listConcurrentWrites(
                context.metadata(),
                committed.catalog(),
                validation.loadVersion(),
                committed.getLoadVersion())
            .isEmpty()) {
      try {
        validation = validateRows(base.get());
      } catch (SqlException e) {
        throw e.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION && hasPassedEarlierCheck(committed)
            ? KeyViolations.createConcurrentViolation(e)
            : e;
      }
      hasChangedBase = false;
    }

    validation =
        new Validation(committed.getLoadVersion(), validation.routing(), validation.netDeltas());
    Staging staged = requireNonNull(staging);
    List<StagedDeltas> deltas = new ArrayList<>();
    for (PartitionDelta held : staged.stager().stageDeltas()) {
      List<SpoolFile.Extent> extents =
          requireNonNull(staged.deltas().get(held.partitionIndex())).extents();
      deltas.add(
          new StagedDeltas(
              staged.stagingId(),
              held.partitionIndex(),
              extents.size(),
              extents.stream().mapToLong(SpoolFile.Extent::length).sum(),
              requireNonNull(validation.netDeltas().get(held.partitionIndex())).statistics(),
              held.holderNodeIds()));
    }
    return new CheckedStep(
        staged.stagingId(),
        deltas,
        staged.stager().getStagedRevision(),
        validation.routing().tableWrites(),
        validation.routing().splitRows());
  }

  /** Fails as {@link #checkStep} would on a key violation, and stages nothing. */
  void checkKeys(ClusterState base) {
    checkTables(base);
    var _ = routeRows(base, (_, _, _, _) -> {});
  }

  @Override
  public WriteSet getWriteSet() {
    return writeSet;
  }

  @Override
  public long getRowCount() {
    return contents.getRowCount();
  }

  @Override
  public void close() {
    if (staging != null) {
      staging.spool().close();
      context.metadata().abortBatch(staging.stagingId());
      staging = null;
    }
  }

  /** A repetition of statements that read tables would write other rows. */
  private boolean hasPassedEarlierCheck(ClusterState committed) {
    return !contents.sourceVersions().isEmpty()
        && validation != null
        && validation.loadVersion() < committed.getLoadVersion();
  }

  private void checkTables(ClusterState state) {
    Stream.concat(
            contents.deletions().stream().map(DeletedKeys.Page::table),
            contents.pages().stream().map(SpooledPage::getTable))
        .distinct()
        .forEach(table -> LoadContext.checkTableUnchanged(table, state.catalog()));
  }

  private Validation validateRows(ClusterState state) {
    BatchRouter.Routing previous = validation == null ? null : validation.routing();
    if (staging != null && previous != null && hasLostSplitRace(previous, staging.state(), state)) {
      countsStoredRows = false;
      close();
    }
    try {
      BatchRouter.Routing routing = staging == null ? null : routeRows(state, (_, _, _, _) -> {});
      if (routing == null || previous == null || routing.routeDigest() != previous.routeDigest()) {
        routing = stageRows(state);
      }
      if (hasFixedRoutes && previous != null && routing.routeDigest() != previous.routeDigest()) {
        throw LoadContext.createRetryableError(
            "could not serialize access: a concurrent batch changed the partitions of rows that this transaction had written and read");
      }
      Staging staged = requireNonNull(staging);
      List<PartitionDelta> netDeltas =
          new RemovalMeasurement(context, state, staged.stagingId())
              .subtractRemovedRows(
                  staged.stager().stageDeltas(),
                  Maps.filterValues(staged.deltas(), DeltaBuilder.PartitionDeltas::removesRows)
                      .keySet());
      checkDeletedRowCount(netDeltas);
      return new Validation(
          state.getLoadVersion(),
          routing,
          Maps.uniqueIndex(netDeltas, PartitionDelta::partitionIndex));
    } catch (RuntimeException e) {
      // The staged deltas may not be those of the last validation, or only substitutes may have
      // them.
      close();
      throw e;
    }
  }

  /**
   * A deletion from a table without a primary key is a step of its own. It removes all equal rows,
   * so it must not remove one that a concurrent batch has inserted.
   */
  private void checkDeletedRowCount(List<PartitionDelta> netDeltas) {
    if (!contents.deletions().isEmpty()
        && contents.deletions().getFirst().table().primaryKey().isEmpty()) {
      long expectedChange =
          contents.getRowCount()
              - contents.deletions().stream().mapToLong(DeletedKeys.Page::keyCount).sum();
      Table table = contents.deletions().getFirst().table();
      long change =
          netDeltas.stream()
              .mapToLong(delta -> delta.statistics().getTable(table.id()).rowCount())
              .sum();
      if (change < expectedChange) {
        throw KeyViolations.createConcurrentWriteError(table);
      }
      // A concurrent removal has failed the routing, so the statement has listed a row twice.
      if (change > expectedChange) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "the statement cannot change a row of table \"%s\" a second time"
                .formatted(table.name()));
      }
    }
  }

  /**
   * Returns whether {@code routing} changes split keys that a concurrent batch has changed first.
   * The step then splits only the keys that its own rows make heavy, and leaves the others to a
   * later batch; else only one of many concurrent batches would commit in each round of staging.
   */
  @SuppressWarnings("ReferenceEquality") // A manifest shares the unchanged rows of its predecessor.
  private static boolean hasLostSplitRace(
      BatchRouter.Routing routing, ClusterState staged, ClusterState state) {
    return routing.splitRows().keySet().stream()
        .anyMatch(
            tableId ->
                state.manifest().splitRows().get(tableId)
                    != staged.manifest().splitRows().get(tableId));
  }

  private BatchRouter.Routing stageRows(ClusterState state) {
    close();
    long startNanos = System.nanoTime();
    SpoolFile spool = new SpoolFile(context.spoolDirectory());
    BatchRouter.Routing routing;
    long routedNanos;
    Staging staged;
    try (DeltaBuilder builder =
        new DeltaBuilder(context, state.catalog(), contents.estimateByteCount())) {
      routing = routeRows(state, builder);
      routedNanos = System.nanoTime();
      SortedMap<Integer, DeltaBuilder.PartitionDeltas> deltas = builder.encodeDeltas(spool);
      long stagingId = stagingIdSupplier.getAsLong();
      staged =
          new Staging(
              stagingId, state, spool, deltas, new DeltaStager(context, stagingId, deltas, spool));
    } catch (RuntimeException e) {
      spool.close();
      throw e;
    }
    staging = staged;
    long encodedNanos = System.nanoTime();
    int partitionCount = staged.stager().stageDeltas().size();
    LOG.info(
        "Staged {} rows as {} bytes for {} partitions: routing {} ms, encoding {} ms, staging {} ms",
        contents.getRowCount(),
        spool.getSize(),
        partitionCount,
        (routedNanos - startNanos) / 1_000_000,
        (encodedNanos - routedNanos) / 1_000_000,
        (System.nanoTime() - encodedNanos) / 1_000_000);
    return routing;
  }

  private BatchRouter.Routing routeRows(ClusterState state, BatchRouter.RowSink sink) {
    try (BatchRouter router = new BatchRouter(context, state, contents, sink)) {
      return router.routeBatch(countsStoredRows);
    }
  }
}
