package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.plan.PartitionAttribute;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.Range;
import java.util.List;
import java.util.function.Supplier;

/**
 * A size that is known for every sampling unit, and that a total is roughly proportional to. It
 * must be positive in every unit that can contribute, since a unit's variance is scaled by it.
 */
public sealed interface Covariate {
  /** The only covariate that does not depend on the data. */
  Covariate BUCKETS = new BucketCount();

  /** Returns the attributes whose sum is the covariate of a unit. */
  List<PartitionAttribute> createAttributes(Supplier<Variable> outputs);

  /** Returns what the given rows may add to the covariate. */
  Range getRange(PartitionSummary summary, Extent extent);

  record BucketCount() implements Covariate {
    @Override
    public List<PartitionAttribute> createAttributes(Supplier<Variable> outputs) {
      return List.of(new PartitionAttribute.BucketCount(outputs.get()));
    }

    @Override
    public Range getRange(PartitionSummary summary, Extent extent) {
      return Range.ZERO;
    }
  }

  /** The sum of the row counts of some tables. */
  record RowCount(List<Integer> tableIds) implements Covariate {
    @Override
    public List<PartitionAttribute> createAttributes(Supplier<Variable> outputs) {
      return tableIds.stream()
          .<PartitionAttribute>map(id -> new PartitionAttribute.RowCount(outputs.get(), id))
          .toList();
    }

    @Override
    public Range getRange(PartitionSummary summary, Extent extent) {
      return new Range(
          0, (double) tableIds.stream().mapToLong(id -> summary.getRowCount(id, extent)).sum());
    }
  }

  record ColumnSum(int tableId, int columnIndex) implements Covariate {
    @Override
    public List<PartitionAttribute> createAttributes(Supplier<Variable> outputs) {
      return List.of(new PartitionAttribute.ColumnSum(outputs.get(), tableId, columnIndex));
    }

    @Override
    public Range getRange(PartitionSummary summary, Extent extent) {
      ColumnStatistics column = summary.getColumn(tableId, columnIndex);
      double size = column.maxFamilyAbsoluteSum();
      double total = column.sum() + summary.getSumError(tableId, columnIndex);
      return new Range(0, extent == Extent.TOTAL ? Math.max(size, total) : size);
    }
  }
}
