package dev.cohash.estimation.manifest;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PartitionAttribute;

/**
 * A per-partition quantity that the manifest records, and that a total is roughly proportional to.
 *
 * @param columnIndex the column whose sum it is, or {@link #ROW_COUNT}
 */
public record Covariate(int tableId, int columnIndex) {
  public static final int ROW_COUNT = -1;

  public static Covariate createRowCount(int tableId) {
    return new Covariate(tableId, ROW_COUNT);
  }

  public PartitionAttribute createAttribute(Variable output) {
    return columnIndex == ROW_COUNT
        ? new PartitionAttribute.RowCount(output, tableId)
        : new PartitionAttribute.ColumnSum(output, tableId, columnIndex);
  }
}
