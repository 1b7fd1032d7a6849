package dev.cohash.engine;

import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.List;

/**
 * Filters the right input of a join by the tables of earlier joins on the same key. If the probing
 * rows have already matched the products of one brand, a later table needs no other product. This
 * runs when the table is built, so it knows the true selectivity, and scans nothing twice.
 */
final class BuildFilters {
  /** A smaller table fits the cache, and is built within a millisecond. */
  private static final int MIN_FILTERED_ROW_COUNT = 1 << 14;

  /** Building a row of a table costs at least as much as this many probes. */
  private static final int PROBES_PER_BUILT_ROW = 4;

  private final SharedState shared;

  BuildFilters(SharedState shared) {
    this.shared = shared;
  }

  /** Returns the right input of {@code join}, which reads no partition, without unusable rows. */
  PlanNode filterRightInput(PlanNode.Join join) {
    PlanNode right = join.right();
    long rowCount = countScannedRows(right);
    if (join.type() == JoinType.FULL || rowCount < MIN_FILTERED_ROW_COUNT) {
      return right;
    }
    for (PlanNode node : Pipelines.listNodes(join.left())) {
      for (JoinKey key : join.keys()) {
        if (node instanceof PlanNode.Join earlier
            && restrictsKey(earlier, key.left())
            && isSelective(earlier, rowCount)) {
          right = insertFilter(right, key.right(), earlier);
        }
      }
    }
    return right;
  }

  private boolean restrictsKey(PlanNode.Join join, Variable variable) {
    if (join.keys().size() != 1) {
      return false;
    }
    JoinKey key = join.keys().getFirst();
    return (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
        && (key.left().equals(variable) || key.right().equals(variable))
        && !key.nullsEqual()
        && join.condition().equals(Literal.TRUE)
        && !shared.readsPartition(join.right());
  }

  /** Builds the table of {@code join}, unless it scans more than {@code maxRowCount} rows. */
  private boolean isSelective(PlanNode.Join join, long maxRowCount) {
    long rowCount = countScannedRows(join.right());
    return rowCount <= maxRowCount
        && shared.getJoinTable(join).getRowCount() <= rowCount / PROBES_PER_BUILT_ROW;
  }

  /** Inserts the semi join as near to the scan of {@code key} as is equivalent. */
  private PlanNode insertFilter(PlanNode node, Variable key, PlanNode.Join source) {
    boolean preservesKeys =
        node instanceof PlanNode.Aggregate aggregate
            ? aggregate.keys().contains(key)
            : Pipelines.isStreaming(node);
    if (preservesKeys && node.getInputs().getFirst().getOutputs().contains(key)) {
      List<PlanNode> inputs = new ArrayList<>(node.getInputs());
      inputs.set(0, insertFilter(inputs.getFirst(), key, source));
      return node.replaceInputs(inputs);
    }
    PlanNode.Join filter =
        new PlanNode.Join(
            JoinType.SEMI,
            node,
            source.right(),
            List.of(new JoinKey(key, source.keys().getFirst().right(), false)),
            Literal.TRUE);
    shared.shareJoinTable(filter, source);
    return filter;
  }

  private long countScannedRows(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return shared.getReplicatedPartition().getTable(scan.tableId()).getOrdinalCount();
    }
    return node.getInputs().isEmpty() ? 0 : countScannedRows(node.getInputs().getFirst());
  }
}
