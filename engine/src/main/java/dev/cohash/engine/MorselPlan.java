package dev.cohash.engine;

import static java.util.Collections.disjoint;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.scan.VirtualColumns;
import dev.cohash.storage.partition.PartitionSnapshot;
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
 * includes the children of its rows, so this is co-hashing once more, inside the bucket: a join,
 * grouping or window on the table's key is local to a morsel and needs only a morsel's memory.
 *
 * @param childTableIds the children of {@code tableId} that the plan scans by morsel
 * @param keys outputs of which each value occurs in only one morsel
 * @param localOperators the joins, groupings and windows that keep state for one morsel only
 */
record MorselPlan(
    int tableId, Set<Integer> childTableIds, Set<Variable> keys, Set<PlanNode> localOperators) {

  /**
   * Returns the ways to divide {@code plan}: by the table of its first scan, and by that table's
   * parent if {@code partition} stores the table in the order of its parent.
   */
  static List<MorselPlan> listCandidates(
      PlanNode plan, SharedState shared, PartitionSnapshot partition) {
    PlanNode leaf = plan;
    while (!leaf.getInputs().isEmpty()) {
      leaf = leaf.getInputs().getFirst();
    }
    List<MorselPlan> candidates = new ArrayList<>();
    if (leaf instanceof PlanNode.Scan scan && shared.readsPartition(scan)) {

      new Analyzer(scan.tableId(), shared, partition).analyzePlan(plan).ifPresent(candidates::add);
      if (shared.getTable(scan.tableId()).distribution()
          instanceof Distribution.Colocated(ForeignKey parentKey)) {
        new Analyzer(parentKey.referencedTableId(), shared, partition)
            .analyzePlan(plan)
            .ifPresent(candidates::add);
      }
    }
    return candidates;
  }

  private static final class Analyzer {
    private final int tableId;

    private final SharedState shared;
    private final PartitionSnapshot partition;
    private final Set<Integer> childTableIds = new HashSet<>();
    private final Set<PlanNode> localOperators = Collections.newSetFromMap(new IdentityHashMap<>());

    Analyzer(int tableId, SharedState shared, PartitionSnapshot partition) {
      this.tableId = tableId;

      this.shared = shared;
      this.partition = partition;
    }

    Optional<MorselPlan> analyzePlan(PlanNode plan) {
      return Optional.ofNullable(findKeys(plan))
          .map(keys -> new MorselPlan(tableId, childTableIds, keys, localOperators));
    }

    /**
     * Returns the morsel keys among the outputs of {@code node}, or null if it cannot be divided.
     */
    private @Nullable Set<Variable> findKeys(PlanNode node) {
      if (node instanceof PlanNode.Scan scan) {
        return findScanKeys(scan);
      }
      Set<Variable> keys =
          node.getInputs().isEmpty() ? null : findKeys(node.getInputs().getFirst());
      if (keys == null) {
        return null;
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
            && partition.getTable(scan.tableId()).isSortedByParentInBuckets())) {
          return null;
        }
        childTableIds.add(scan.tableId());
        keyColumn = VirtualColumns.PARENT_ORDINAL;
      }
      int outputIndex = scan.columnIndexes().indexOf(keyColumn);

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
      MorselPlan right =
          new Analyzer(tableId, shared, partition).analyzePlan(join.right()).orElse(null);
      if (right == null || !addIfLocal(join, matchingKeys, right.keys())) {
        return false;
      }
      childTableIds.addAll(right.childTableIds());
      localOperators.addAll(right.localOperators());
      return true;
    }
  }
}
