package dev.cohash.estimation.manifest;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.estimation.bounds.Range;

/**
 * A size that is known for every sampling unit, and that a total is roughly proportional to.
 *
 * @param columnIndex the column whose sum it is, {@link #ROW_COUNT} or {@link #BUCKET_COUNT}
 */
public record Covariate(int tableId, int columnIndex) {
  static final int ROW_COUNT = -1;
  static final int BUCKET_COUNT = -2;

  /** The only covariate that does not depend on the data. */
  public static final Covariate BUCKETS = new Covariate(0, BUCKET_COUNT);

  public static Covariate createRowCount(int tableId) {
    return new Covariate(tableId, ROW_COUNT);
  }

  public PartitionAttribute createAttribute(Variable output) {
    return switch (columnIndex) {
      case BUCKET_COUNT -> new PartitionAttribute.BucketCount(output);
      case ROW_COUNT -> new PartitionAttribute.RowCount(output, tableId);
      default -> new PartitionAttribute.ColumnSum(output, tableId, columnIndex);
    };
  }

  /** Returns what the given rows may add to the covariate. */
  public Range getRange(PartitionSummary summary, Extent extent) {
    if (columnIndex < 0) {
      return columnIndex == BUCKET_COUNT
          ? Range.ZERO
          : new Range(0, (double) summary.getRowCount(tableId, extent));
    }
    ColumnStatistics column = summary.getColumn(tableId, columnIndex);
    double size = column.maxFamilyAbsoluteSum();
    return new Range(
        column.min() < 0 ? -size : 0, extent == Extent.TOTAL ? Math.max(size, column.sum()) : size);
  }
}
