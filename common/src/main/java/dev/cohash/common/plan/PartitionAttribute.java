package dev.cohash.common.plan;

import dev.cohash.common.expression.Variable;

/** A per-partition constant that {@link PlanNode.ForEachPartition} appends to its rows. */
public sealed interface PartitionAttribute {
  Variable output();

  /** The partition index, as an integer. */
  record PartitionIndex(Variable output) implements PartitionAttribute {}

  /** The manifest's row count of a table, as a double. */
  record RowCount(Variable output, int tableId) implements PartitionAttribute {}

  /** The manifest's sum of a column, as a double. */
  record ColumnSum(Variable output, int tableId, int columnIndex) implements PartitionAttribute {}
}
