package dev.cohash.estimation.bounds.replicate;

import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ReplicatePlan} on variants of its groups. The values are indexed by output after
 * the keys and then by row, and are NaN where a variant lacks the row.
 */
final class VariantRunner {
  private final ReplicatePlan plan;
  private final BoundingContext context;
  private final int rowCount;
  private final Map<List<@Nullable Object>, Integer> rowIndexes = new HashMap<>();
  private final double[][] values;

  /** {@code rows} starts with the keys of {@code plan}, and determines the row indexes. */
  VariantRunner(ReplicatePlan plan, Batch rows, BoundingContext context) {
    this.plan = plan;
    this.context = context;
    rowCount = rows.rowCount();
    IntStream.range(0, rowCount).forEach(row -> rowIndexes.put(readKeys(rows, row), row));
    values = executeVariant(GroupReplicator::getEstimates);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the values at the estimates. */
  double[][] getValues() {
    return values;
  }

  /** Returns the values of a variant minus {@link #getValues}. */
  double[][] measureChanges(Function<GroupReplicator, Batch> variants) {
    double[][] changes = executeVariant(variants);
    for (int output = 0; output < changes.length; output++) {
      for (int row = 0; row < rowCount; row++) {
        changes[output][row] -= values[output][row];
      }
    }
    return changes;
  }

  double[][] executeVariant(Function<GroupReplicator, Batch> variants) {
    Batch rows = context.executePlan(plan.readVariant(variants));
    double[][] variantValues = readValues(rows);
    double[][] ordered = new double[variantValues.length][rowCount];
    Arrays.stream(ordered).forEach(column -> Arrays.fill(column, Double.NaN));
    for (int variantRow = 0; variantRow < rows.rowCount(); variantRow++) {
      Integer row = rowIndexes.get(readKeys(rows, variantRow));
      for (int output = 0; row != null && output < ordered.length; output++) {
        ordered[output][row] = variantValues[output][variantRow];
      }
    }
    return ordered;
  }

  double[][] readValues(Batch rows) {
    double[][] columns =
        IntStream.range(plan.keyCount(), rows.columns().size())
            .mapToObj(column -> ValueEncoding.encodeColumn(rows, column))
            .toArray(double[][]::new);
    // A probe of no value is NULL.
    Arrays.stream(columns, plan.results().size(), columns.length)
        .forEach(sums -> Arrays.setAll(sums, row -> Double.isNaN(sums[row]) ? 0 : sums[row]));
    return columns;
  }

  private List<@Nullable Object> readKeys(Batch rows, int row) {
    return IntStream.range(0, plan.keyCount())
        .<@Nullable Object>mapToObj(column -> rows.getValue(row, column))
        .toList();
  }
}
