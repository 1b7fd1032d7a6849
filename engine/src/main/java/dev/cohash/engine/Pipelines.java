package dev.cohash.engine;

import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.join.JoinTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.scan.BlockPruner;
import dev.cohash.engine.scan.ColumnRange;
import dev.cohash.engine.scan.ScanFilter;
import dev.cohash.engine.scan.VirtualColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Analyzes pipelines. A pipeline is a source and the filters, projections and joins (along their
 * left inputs) above it: operators that process each source row independently of the others.
 */
final class Pipelines {
  private final SharedState shared;

  Pipelines(SharedState shared) {
    this.shared = shared;
  }

  /** Returns whether {@code node} continues the pipeline of its first input. */
  static boolean isStreaming(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _ -> true;
      case PlanNode.Filter(PlanNode input, _) ->
          input instanceof PlanNode.Filter ? isStreaming(input) : !(input instanceof PlanNode.Scan);
      case PlanNode.Join join -> join.type() != JoinType.FULL;
      default -> false;
    };
  }

  /** Returns the nodes of the pipeline that ends in {@code node}, from there down to its source. */
  static List<PlanNode> listNodes(PlanNode node) {
    List<PlanNode> nodes = new ArrayList<>(List.of(node));
    while (isStreaming(nodes.getLast())) {
      nodes.add(nodes.getLast().getInputs().getFirst());
    }
    return nodes;
  }

  /** Returns the source of the pipeline that ends in {@code node}, if that is a scan. */
  static Optional<ScanFilter> findScan(PlanNode node) {
    return ScanFilter.matchScan(listNodes(node).getLast());
  }

  /**
   * Returns {@code join} with the ordinal as its only key, if it can run as an index join: a key is
   * the row ordinal of the right pipeline's scan, and that pipeline duplicates no row.
   */
  Optional<PlanNode.Join> matchIndexJoin(PlanNode.Join join) {
    Optional<JoinKey> ordinalKey = findOrdinalKey(join);
    if (ordinalKey.isEmpty() || join.type() == JoinType.FULL || mayDuplicateRows(join.right())) {
      return Optional.empty();
    }
    List<Expression> conjuncts = new ArrayList<>();
    for (JoinKey key : join.keys()) {
      if (!key.equals(ordinalKey.get())) {
        ScalarFunction comparison =
            key.nullsEqual() ? ScalarFunction.IS_NOT_DISTINCT : ScalarFunction.EQUAL;
        conjuncts.add(Expressions.createComparison(comparison, key.left(), key.right()));
      }
    }
    conjuncts.add(join.condition());
    return Optional.of(
        new PlanNode.Join(
            join.type(),
            join.left(),
            join.right(),
            List.of(ordinalKey.get()),
            Expressions.createAnd(conjuncts)));
  }

  /**
   * Returns whether the right rows of {@code join} each derive from one row of a table that may
   * have split keys, and the left input reads its descendants. The children of such a key are in
   * other buckets than their root row.
   */
  boolean mayMatchRootCopies(PlanNode.Join join) {
    PlanNode node = join.right();
    while (node instanceof PlanNode.Limit || node instanceof PlanNode.Filter || isStreaming(node)) {
      if (node instanceof PlanNode.Join inner && shared.readsPartition(inner.right())) {
        return false;
      }
      node = node.getInputs().getFirst();
    }
    return join.type() != JoinType.FULL
        && node instanceof PlanNode.Scan root
        && SplitKeys.supportsSplitting(shared.getTable(root.tableId()))
        && Plans.containsMatch(
            join.left(),
            input ->
                input instanceof PlanNode.Scan scan
                    && shared.mayDescendFrom(scan.tableId(), root.tableId()));
  }

  /** Returns a pruner for the scan of the pipeline that ends in {@code node}. */
  BlockPruner createPruner(PlanNode node, ScanFilter filter) {
    List<ColumnRange> joinRanges = findJoinRanges(node, filter);
    for (PlanNode member : listNodes(node)) {
      if (member instanceof PlanNode.Join join
          && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
          && findOrdinalKey(join)
              .filter(key -> isScanColumn(key.left(), filter, VirtualColumns.PARENT_ORDINAL))
              .isPresent()) {
        ScanFilter parentFilter = findScan(join.right()).orElseThrow();
        return new BlockPruner(filter, joinRanges, createPruner(join.right(), parentFilter));
      }
    }
    return new BlockPruner(filter, joinRanges, null);
  }

  /**
   * Returns the key ranges of the shared join tables in which each row of the scan needs a match.
   */
  private List<ColumnRange> findJoinRanges(PlanNode node, ScanFilter filter) {
    List<ColumnRange> ranges = new ArrayList<>();
    for (PlanNode member : listNodes(node)) {
      if (member instanceof PlanNode.Join join
          && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
          && !shared.readsPartition(join.right())) {
        for (int keyIndex = 0; keyIndex < join.keys().size(); keyIndex++) {
          JoinKey key = join.keys().get(keyIndex);
          if (!key.nullsEqual()
              && key.left().type().scale() == key.right().type().scale()
              && filter.listBoundedColumns().contains(key.left())) {
            int outputIndex = filter.scan().outputs().indexOf(key.left());
            findKeyBounds(join, keyIndex)
                .ifPresent(
                    bounds -> ranges.add(new ColumnRange(outputIndex, bounds.min(), bounds.max())));
          }
        }
      }
    }
    return ranges;
  }

  private Optional<Kernels.Bounds> findKeyBounds(PlanNode.Join join, int keyIndex) {
    return shared
        .findDimensionJoin(join)
        .map(dimension -> dimension.findKeyBounds(join.keys().get(keyIndex)))
        .orElseGet(() -> Optional.of(shared.getJoinTable(join).getKeyBounds(keyIndex)));
  }

  private static Optional<JoinKey> findOrdinalKey(PlanNode.Join join) {
    return findScan(join.right())
        .flatMap(
            filter ->
                join.keys().stream()
                    .filter(key -> isScanColumn(key.right(), filter, VirtualColumns.ROW_ORDINAL))
                    .findFirst());
  }

  private static boolean isScanColumn(Variable variable, ScanFilter filter, int columnIndex) {
    int outputIndex = filter.scan().outputs().indexOf(variable);
    return outputIndex >= 0 && filter.scan().columnIndexes().get(outputIndex) == columnIndex;
  }

  boolean mayDuplicateRows(PlanNode pipeline) {
    return listNodes(pipeline).stream()
        .anyMatch(node -> node instanceof PlanNode.Join join && !isLookup(join));
  }

  /** Returns whether {@code join} runs as a {@code LookupJoinOperator} in every partition. */
  private boolean isLookup(PlanNode.Join join) {
    if (JoinTable.testsExistenceOnly(join) || matchIndexJoin(join).isPresent()) {
      return true;
    }
    if (!shared.readsPartition(join.right())) {
      return shared.findDimensionJoin(join).isPresent() || shared.getJoinTable(join).isUnique();
    }
    List<PlanNode> rightNodes = listNodes(join.right());
    return rightNodes.getLast() instanceof PlanNode.Aggregate aggregate
        && join.keys().stream().map(JoinKey::right).toList().containsAll(aggregate.keys())
        && !mayDuplicateRows(join.right());
  }
}
