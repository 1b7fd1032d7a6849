package dev.cohash.common.plan;

/** A constant of a sampling unit that {@link PlanNode.ForEachPartition} appends to its rows. */
public sealed interface PartitionAttribute {
  Variable output();

  /** The partition index, as an integer. */
  record PartitionIndex(Variable output) implements PartitionAttribute {}

  /** A well-mixed bigint that differs between the units of one result. */
  record UnitId(Variable output) implements PartitionAttribute {}

  /** The number of the unit's buckets, as a double. */
  record BucketCount(Variable output) implements PartitionAttribute {}

  /** The manifest's row count of a table times the unit's share of the buckets, as a double. */
  record RowCount(Variable output, int tableId) implements PartitionAttribute {}

  /** The manifest's sum of a column times the unit's share of the buckets, as a double. */
  record ColumnSum(Variable output, int tableId, int columnIndex) implements PartitionAttribute {}
}
