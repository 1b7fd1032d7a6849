package dev.cohash.load.step;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.SpooledChanges;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.WriteRun;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.metadata.state.CatalogOverlay;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.WriteTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one batch, in order. A statement or a step that depends on earlier steps reads
 * <em>private versions</em> of the partitions: the replicas apply those steps to the committed
 * version, under content ids that only this batch knows. Each {@code committed} state below lacks
 * the catalog changes of the transaction. Not thread-safe. See journal/table-writers.md.
 */
public final class StepChain implements AutoCloseable {
  /** {@code overlay} has the transaction's catalog changes up to {@code step}. */
  private record Entry(BatchStep step, CatalogOverlay overlay) {}

  /** {@code routedChanges} are those rows of a {@link NodeWrite} that the nodes have not staged. */
  public record WriteResult(SpooledChanges routedChanges, long rowCount) {}

  /** Each step is a file, and a run of each partition that it writes. */
  private static final int MAX_STEP_COUNT = 4_096;

  private final LoadContext context;
  private final List<Entry> entries = new ArrayList<>();
  private final IdentityHashMap<BatchStep, Long> stagingIds = new IdentityHashMap<>();

  /**
   * The pass of the last statement, without which the time of each would grow with the steps before
   * it.
   */
  private @Nullable Pass lastPass;

  public StepChain(LoadContext context) {
    this.context = context;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public long countRows() {
    return entries.stream().mapToLong(entry -> entry.step().getRowCount()).sum();
  }

  /** Returns whether a step may have added rows to a table. */
  public boolean hasRows(int tableId) {
    return entries.stream()
        .map(Entry::step)
        .anyMatch(
            step -> step.getRowCount() > 0 && step.getWriteSet().tableIds().contains(tableId));
  }

  /**
   * Discards the last steps, if they write only {@code tableId}. A later step may depend on any
   * other, so those stay, and the nodes ignore their rows of that table.
   */
  public void dropTable(int tableId) {
    while (!entries.isEmpty()
        && entries.getLast().step().getWriteSet().tableIds().equals(Set.of(tableId))) {
      lastPass = null;
      entries.removeLast().step().close();
    }
  }

  /** Returns the ancestors of those of {@code tableIds} that a step writes. */
  public Set<Integer> listAncestorIds(Set<Integer> tableIds, Catalog committed) {
    Set<Integer> ancestorIds = new TreeSet<>();
    for (Entry entry : entries) {
      for (int tableId : Sets.intersection(entry.step().getWriteSet().tableIds(), tableIds)) {
        Catalog catalog = entry.overlay().applyChanges(committed);
        // If another transaction has dropped the table, the commit fails with 40001.
        catalog.tables().stream()
            .filter(table -> table.id() == tableId)
            .flatMap(table -> catalog.listLineage(table).stream().skip(1))
            .forEach(ancestor -> ancestorIds.add(ancestor.id()));
      }
    }
    return ancestorIds;
  }

  /** Appends {@code contents} as the last step, which {@link #checkSteps} validates. */
  public void appendRows(BatchContents contents, CatalogOverlay overlay, ClusterState committed) {
    entries.add(
        new Entry(
            createStep(contents, overlay, committed, context.metadata()::beginBatch), overlay));
  }

  /**
   * Like {@link #appendRows}, but validates and stages the step at once. A failure appends nothing.
   */
  public void stageRows(BatchContents contents, CatalogOverlay overlay, ClusterState committed) {
    entries.add(new Entry(createStep(contents, overlay, committed, selectStagingIds()), overlay));
    try (var _ = context.metadata().leaseVersion(committed)) {
      var _ = resumePass(committed).checkStep(entries.size() - 1);
    } catch (RuntimeException | Error e) {
      lastPass = null;
      entries.removeLast().step().close();
      throw e;
    }
  }

  /** Fails as {@link #stageRows} would on a key violation, and stages nothing more. */
  public void checkKeys(BatchContents contents, CatalogOverlay overlay, ClusterState committed) {
    RoutedStep step = createStep(contents, overlay, committed, context.metadata()::beginBatch);
    step.checkKeys(
        overlay.applyChanges(applyPrerequisites(step.getWriteSet(), overlay, committed)));
  }

  /**
   * Runs {@code write}, and appends what the nodes stage as a step.
   *
   * @param allowsStaging false if the nodes must return all rows
   * @param state includes {@code overlay} and the steps on which the statement depends
   */
  public WriteResult writeOnNodes(
      NodeWrite write,
      boolean allowsStaging,
      CatalogOverlay overlay,
      ClusterState state,
      SpoolFile spool,
      LongConsumer progressListener) {
    NodeWriter.Outcome outcome;
    try (var _ = context.metadata().leaseVersion(state)) {
      outcome =
          new NodeWriter(context, write, state, spool, selectStagingIds(), progressListener)
              .writeRows(allowsStaging);
    }
    NodeStep step = outcome.step();
    if (step != null) {
      for (Entry entry : entries) {
        if (entry.step() instanceof RoutedStep routed
            && step.getWriteSet().dependsOn(routed.getWriteSet(), state.catalog())) {
          routed.fixRoutes();
        }
      }
      entries.add(new Entry(step, overlay));
    }
    return new WriteResult(outcome.routedChanges(), outcome.rowCount());
  }

  /** Returns {@code committed} with the steps that a query of {@code tableIds} must see. */
  public ClusterState applySteps(
      Set<Integer> tableIds, CatalogOverlay overlay, ClusterState committed) {
    Catalog catalog = overlay.applyChanges(committed.catalog());
    return applyPrefix(
        countPrefix(entries.size(), writes -> writes.isRelatedTo(tableIds, catalog)), committed);
  }

  /** Returns {@code committed} with the steps on which the key checks of {@code writes} depend. */
  public ClusterState applyPrerequisites(
      WriteSet writes, CatalogOverlay overlay, ClusterState committed) {
    Catalog catalog = overlay.applyChanges(committed.catalog());
    return applyPrefix(
        countPrefix(entries.size(), earlier -> writes.dependsOn(earlier, catalog)), committed);
  }

  /** Validates all steps at {@code committed}, and puts their deltas on enough nodes. */
  public List<CheckedStep> checkSteps(ClusterState committed) {
    Pass pass = new Pass(committed);
    return IntStream.range(0, entries.size()).mapToObj(pass::checkStep).toList();
  }

  @Override
  public void close() {
    entries.forEach(entry -> entry.step().close());
  }

  private RoutedStep createStep(
      BatchContents contents,
      CatalogOverlay overlay,
      ClusterState committed,
      LongSupplier stagingIdSupplier) {
    return new RoutedStep(
        context, contents, overlay.applyChanges(committed.catalog()), stagingIdSupplier);
  }

  /**
   * Returns the source of staging ids for the next step. Only the first counts as an open batch.
   */
  private LongSupplier selectStagingIds() {
    if (entries.size() >= MAX_STEP_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction has staged its writes %d times, which is the limit"
              .formatted(MAX_STEP_COUNT),
          "Change more rows with each statement, or commit more often.");
    }
    return entries.isEmpty() ? context.metadata()::beginBatch : context.metadata()::beginStep;
  }

  /** A step that was staged again may have placed rows, or split keys, differently. */
  private void recordStagingId(int stepIndex, long stagingId) {
    Long previousId = stagingIds.put(entries.get(stepIndex).step(), stagingId);
    if (previousId != null && previousId != stagingId) {
      for (Entry later : entries.subList(stepIndex + 1, entries.size())) {
        if (later.step() instanceof RoutedStep routed) {
          routed.invalidateRoutes();
        }
      }
    }
  }

  private Pass resumePass(ClusterState committed) {
    if (lastPass == null || !lastPass.isValidAt(committed)) {
      lastPass = new Pass(committed);
    }
    lastPass.states.replaceAll(state -> committed.replaceManifest(state.manifest()));
    return lastPass;
  }

  private ClusterState applyPrefix(int stepCount, ClusterState committed) {
    if (stepCount == 0) {
      return committed;
    }
    try (var _ = context.metadata().leaseVersion(committed)) {
      return resumePass(committed).applySteps(stepCount);
    }
  }

  /**
   * Returns the length of the shortest prefix that has all needed steps before {@code endIndex}.
   */
  private int countPrefix(int endIndex, Predicate<WriteSet> isNeeded) {
    int stepCount = endIndex;
    while (stepCount > 0 && !isNeeded.test(entries.get(stepCount - 1).step().getWriteSet())) {
      stepCount--;
    }
    return stepCount;
  }

  /** Checks and applies steps at one committed version, each at most once. */
  private final class Pass {
    private final Map<Integer, CheckedStep> checkedSteps = new HashMap<>();

    /** Element i includes the first i steps. */
    private final List<ClusterState> states = new ArrayList<>();

    private final long revision = context.metadata().getRevision();
    private final Set<Integer> liveNodeIds;
    private boolean hasSkippedReplica;

    Pass(ClusterState committed) {
      states.add(committed);
      liveNodeIds = Set.copyOf(Sets.filter(committed.nodes().keySet(), context.nodes()::isUp));
    }

    /**
     * Returns whether {@code committed} has the same version, and its replicas still have the
     * private ones.
     */
    boolean isValidAt(ClusterState committed) {
      ClusterState first = states.getFirst();
      return !hasSkippedReplica
          && first.getLoadVersion() == committed.getLoadVersion()
          && first.placement().version() == committed.placement().version()
          && committed.nodes().keySet().stream()
              .allMatch(
                  nodeId ->
                      context.nodes().isUp(nodeId) == liveNodeIds.contains(nodeId)
                          && (!liveNodeIds.contains(nodeId)
                              || context.metadata().isNodeIntactSince(nodeId, revision)));
    }

    CheckedStep checkStep(int stepIndex) {
      CheckedStep checked = checkedSteps.get(stepIndex);
      if (checked == null) {
        Entry entry = entries.get(stepIndex);
        ClusterState committed = entry.overlay().applyChanges(states.getFirst());
        Predicate<WriteSet> isPrerequisite =
            earlier -> entry.step().getWriteSet().dependsOn(earlier, committed.catalog());
        checked =
            entry
                .step()
                .checkStep(
                    committed,
                    () ->
                        entry
                            .overlay()
                            .applyChanges(applySteps(countPrefix(stepIndex, isPrerequisite))));
        checked
            .tableWrites()
            .forEach(
                write ->
                    context
                        .stagedKeys()
                        .merge(write.tableId(), write.keys(), KeyRanges::computeUnion));
        recordStagingId(stepIndex, checked.stagingId());
        checkedSteps.put(stepIndex, checked);
      }
      return checked;
    }

    ClusterState applySteps(int stepCount) {
      while (states.size() <= stepCount) {
        states.add(applyStep(checkStep(states.size() - 1), states.getLast()));
      }
      return states.get(stepCount);
    }

    private ClusterState applyStep(CheckedStep step, ClusterState base) {
      Map<Integer, StagedDeltas> deltas =
          Maps.uniqueIndex(step.deltas(), StagedDeltas::partitionIndex);
      hasSkippedReplica |=
          !new WriteRun(context, base, "the earlier writes of the transaction cannot be read")
              .applyPrivately(
                  new WriteTask.ApplyPrivately(StagedDeltas.listRanges(step.deltas(), context)));
      Map<Integer, PartitionEntry> privateEntries = new HashMap<>();
      deltas.forEach(
          (index, staged) -> {
            PartitionEntry entry = base.manifest().getEntry(index);
            privateEntries.put(
                index,
                new PartitionEntry(
                    PartitionEntry.computePrivateContentId(entry.contentId(), staged.stagingId()),
                    entry.statistics().merge(staged.statistics())));
          });
      Manifest manifest = base.manifest().replaceEntries(privateEntries);
      Map<Integer, Batch> splitRows = new TreeMap<>(manifest.splitRows());
      splitRows.putAll(step.splitRows());
      splitRows.values().removeIf(rows -> rows.rowCount() == 0);
      return base.replaceManifest(
          new Manifest(
              manifest.loadVersion(),
              manifest.partitions(),
              manifest.replicated(),
              splitRows,
              manifest.staleBounds()));
    }
  }
}
