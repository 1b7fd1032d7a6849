package dev.cohash.engine;

import static java.util.Collections.disjoint;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.scan.VirtualColumns;
import dev.cohash.storage.PartitionSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * States that a plan may run once per morsel of a table, with the results concatenated. A morsel
 * includes the children of its rows, so this is co-hashing once more, inside the partition: a join,
 * grouping or window on the table's key is local to a morsel and needs only a morsel's memory.
 *
 * @param childTableIds the children of {@code tableId} that the plan scans by morsel
 * @param keys outputs of which each value occurs in only one morsel
 * @param localOperators the joins, groupings and windows that keep state for one morsel only
 * @param sliceKeys for {@linkplain SlicePlanner slices}, the root ordinals by which scans are
 *     filtered; otherwise empty
 */
record MorselPlan(
    int tableId,
    Set<Integer> childTableIds,
    Set<Variable> keys,
    Set<PlanNode> localOperators,
    IdentityHashMap<PlanNode.Scan, Variable> sliceKeys) {
  boolean isSliced() {
    return !sliceKeys.isEmpty();
  }

  /** Returns whether the distinct arguments of {@code call} differ between morsels. */
  boolean hasLocalArguments(AggregateCall call) {
    return call.distinct() && !disjoint(call.arguments(), keys);
  }

  /**
   * Returns the ways to divide {@code plan}: by the table of its first scan, and by that table's
   * parent if {@code partitions} store the table in the order of its parent. Slices of the root
   * table come first, if they are needed.
   */
  static List<MorselPlan> listCandidates(
      PlanNode plan, SharedState shared, List<PartitionSnapshot> partitions) {
    PlanNode leaf = plan;
    while (!leaf.getInputs().isEmpty()) {
      leaf = leaf.getInputs().getFirst();
    }
    List<MorselPlan> candidates = new ArrayList<>();
    if (leaf instanceof PlanNode.Scan scan && shared.readsPartition(scan)) {
      findSlices(plan, scan.tableId(), shared, partitions).ifPresent(candidates::add);
      new Analyzer(scan.tableId(), false, shared, partitions)
          .analyzePlan(plan)
          .ifPresent(candidates::add);
      if (shared.getTable(scan.tableId()).distribution()
          instanceof Distribution.Colocated(ForeignKey parentKey)) {
        new Analyzer(parentKey.referencedTableId(), false, shared, partitions)
            .analyzePlan(plan)
            .ifPresent(candidates::add);
      }
    }
    return candidates;
  }

  /**
   * Returns {@code input} of {@code node}, without a sort that only breaks the ties of a window.
   */
  static PlanNode skipTieBreaker(PlanNode node, PlanNode input) {
    return node instanceof PlanNode.Window && input instanceof PlanNode.Sort sort
        ? sort.input()
        : input;
  }

  private static Optional<MorselPlan> findSlices(
      PlanNode plan, int scannedTableId, SharedState shared, List<PartitionSnapshot> partitions) {
    if (!SlicePlanner.mayNeedSlices(partitions, shared.getContext())) {
      return Optional.empty();
    }
    int rootTableId = scannedTableId;
    while (shared.hasTable(rootTableId)
        && shared.getTable(rootTableId).distribution()
            instanceof Distribution.Colocated(ForeignKey parentKey)) {
      rootTableId = parentKey.referencedTableId();
    }
    return new Analyzer(rootTableId, true, shared, partitions)
        .analyzePlan(plan)
        .filter(slices -> new SlicePlanner(slices, shared.getContext()).needsSlices(partitions));
  }

  private static final class Analyzer {
    private final int tableId;
    private final boolean usesSlices;
    private final IdentityHashMap<PlanNode.Scan, Variable> sliceKeys = new IdentityHashMap<>();
    private final SharedState shared;
    private final List<PartitionSnapshot> partitions;
    private final Set<Integer> childTableIds = new HashSet<>();
    private final Set<PlanNode> localOperators = Collections.newSetFromMap(new IdentityHashMap<>());

    Analyzer(
        int tableId, boolean usesSlices, SharedState shared, List<PartitionSnapshot> partitions) {
      this.tableId = tableId;
      this.usesSlices = usesSlices;
      this.shared = shared;
      this.partitions = partitions;
    }

    Optional<MorselPlan> analyzePlan(PlanNode plan) {
      return Optional.ofNullable(findKeys(plan))
          .map(keys -> new MorselPlan(tableId, childTableIds, keys, localOperators, sliceKeys));
    }

    /**
     * Returns the morsel keys among the outputs of {@code node}, or null if it cannot be divided.
     */
    private @Nullable Set<Variable> findKeys(PlanNode node) {
      if (node instanceof PlanNode.Scan scan) {
        return findScanKeys(scan);
      }
      Set<Variable> keys =
          node.getInputs().isEmpty()
              ? null
              : findKeys(skipTieBreaker(node, node.getInputs().getFirst()));
      if (keys == null) {
        return node instanceof PlanNode.Join join ? findParentKeys(join) : null;
      }
      boolean isDivisible =
          switch (node) {
            case PlanNode.Filter _, PlanNode.Project _, PlanNode.Expand _ -> true;
            case PlanNode.Aggregate aggregate -> addIfLocal(node, aggregate.keys(), keys);
            case PlanNode.Window window -> addIfLocal(node, window.partitionBy(), keys);
            case PlanNode.Join join -> analyzeJoin(join, keys);
            default -> false;
          };
      keys.retainAll(node.getOutputs());
      return isDivisible ? keys : null;
    }

    /** Grandchildren of the root fall into slices through an inner join to their parents. */
    private @Nullable Set<Variable> findParentKeys(PlanNode.Join join) {
      if (!usesSlices
          || join.type() != JoinType.INNER
          || Pipelines.findScan(join.left()).isEmpty()
          || new Pipelines(shared).matchIndexJoin(join).isEmpty()) {
        return null;
      }
      MorselPlan right = analyzeRightInput(join);
      if (right == null) {
        return null;
      }
      addPlan(right);
      return right.keys();
    }

    private boolean addIfLocal(PlanNode node, List<Variable> groupKeys, Set<Variable> keys) {
      boolean isLocal = !disjoint(groupKeys, keys);
      if (isLocal) {
        localOperators.add(node);
      }
      return isLocal;
    }

    private @Nullable Set<Variable> findScanKeys(PlanNode.Scan scan) {
      int keyColumn = VirtualColumns.ROW_ORDINAL;
      if (scan.tableId() != tableId) {
        if (!(shared.getTable(scan.tableId()).distribution()
                instanceof Distribution.Colocated(ForeignKey parentKey)
            && parentKey.referencedTableId() == tableId
            && (usesSlices
                || partitions.stream()
                    .anyMatch(p -> p.getTable(scan.tableId()).isSortedByParent())))) {
          return null;
        }
        childTableIds.add(scan.tableId());
        keyColumn = VirtualColumns.PARENT_ORDINAL;
      }
      int outputIndex = scan.columnIndexes().indexOf(keyColumn);
      if (usesSlices) {
        if (outputIndex < 0) {
          return null;
        }
        sliceKeys.put(scan, scan.outputs().get(outputIndex));
      }
      return new HashSet<>(outputIndex < 0 ? Set.of() : Set.of(scan.outputs().get(outputIndex)));
    }

    /** Updates {@code keys}, those of the left input; returns whether the join can be divided. */
    private boolean analyzeJoin(PlanNode.Join join, Set<Variable> keys) {
      List<Variable> matchingRightKeys =
          join.keys().stream()
              .filter(key -> keys.contains(key.left()))
              .map(JoinKey::right)
              .toList();
      boolean isLocal =
          !matchingRightKeys.isEmpty()
              && new Pipelines(shared).matchIndexJoin(join).isEmpty()
              && addRightInput(join, matchingRightKeys);
      if (join.type() == JoinType.INNER) {
        keys.addAll(matchingRightKeys);
      } else if (join.type() == JoinType.FULL) {
        keys.clear();
      }
      return isLocal || join.type() != JoinType.FULL;
    }

    private boolean addRightInput(PlanNode.Join join, List<Variable> matchingKeys) {
      MorselPlan right = analyzeRightInput(join);
      if (right == null || !addIfLocal(join, matchingKeys, right.keys())) {
        return false;
      }
      addPlan(right);
      return true;
    }

    private @Nullable MorselPlan analyzeRightInput(PlanNode.Join join) {
      return new Analyzer(tableId, usesSlices, shared, partitions)
          .analyzePlan(join.right())
          .orElse(null);
    }

    private void addPlan(MorselPlan input) {
      childTableIds.addAll(input.childTableIds());
      localOperators.addAll(input.localOperators());
      sliceKeys.putAll(input.sliceKeys());
    }
  }
}
