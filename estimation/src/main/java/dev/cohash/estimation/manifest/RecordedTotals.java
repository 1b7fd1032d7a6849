package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.value.Range;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the totals that the manifest records: those of a column of an unfiltered table. */
record RecordedTotals(RowSource source) {
  /** Returns the result of a SUM or COUNT over {@code plan}, or else the unbounded range. */
  Range findTotal(PlanNode plan, AggregateCall call) {
    if (call.distinct() || call.filter() != null) {
      return Range.UNBOUNDED;
    }
    return switch (plan) {
      case PlanNode.Project project -> findTotal(project.input(), call);
      case PlanNode.Scan scan -> findTotal(scan, List.of(), call);
      case PlanNode.Filter filter when filter.input() instanceof PlanNode.Scan scan ->
          findRejectedKeys(filter, scan)
              .map(keys -> findTotal(scan, keys.getRowsByKey().values(), call))
              .orElse(Range.UNBOUNDED);
      default -> Range.UNBOUNDED;
    };
  }

  /** Returns the split keys if {@code filter} rejects their root rows and no other row. */
  private Optional<SplitKeys> findRejectedKeys(PlanNode.Filter filter, PlanNode.Scan scan) {
    return source
        .getManifest()
        .findSplitKeys(source.getCatalog().getTable(scan.tableId()))
        .filter(
            keys ->
                scan.outputs().stream()
                    .filter(key -> PlanFacts.getColumnIndex(scan, key) == keys.getColumnIndex())
                    .map(key -> Expressions.createNot(keys.createIsSplit(key)))
                    .anyMatch(filter.predicate()::equals));
  }

  /** Omits {@code splitRows}, of which every partition has a copy. */
  private Range findTotal(
      PlanNode.Scan scan, Collection<List<@Nullable Object>> splitRows, AggregateCall call) {
    PartitionSummary summary = source.getProfile().getOverallSummary();
    double copyCount = source.getCatalog().partitionCount();
    double rowCount = (double) summary.getRowCount(scan.tableId(), Extent.TOTAL);
    if (call.arguments().isEmpty()) {
      return Range.ZERO.addOffset(rowCount - copyCount * splitRows.size());
    }
    if (!(Expressions.stripLosslessCasts(
                source.getFacts().inlineProjections(call.arguments().getFirst()))
            instanceof Variable variable
        && variable.type().kind().isNumber())) {
      return Range.UNBOUNDED;
    }
    int columnIndex = PlanFacts.getColumnIndex(scan, variable);
    int splitCount = 0;
    double splitSum = 0;
    for (List<@Nullable Object> row : splitRows) {
      if (row.get(columnIndex) instanceof Number value) {
        splitCount++;
        splitSum += value.doubleValue();
      }
    }
    ColumnStatistics column = summary.getColumn(scan.tableId(), columnIndex);
    if (call.function() == AggregateFunction.COUNT) {
      return column.nullCount() < 0
          ? Range.UNBOUNDED
          : Range.ZERO.addOffset(rowCount - (double) column.nullCount() - copyCount * splitCount);
    }
    if (!source.getProfile().hasPreciseSums(scan.tableId(), columnIndex)) {
      return Range.UNBOUNDED;
    }
    double error = summary.getSumError(scan.tableId(), columnIndex);
    return new Range(-error, error).addOffset(column.sum() - copyCount * splitSum);
  }
}
