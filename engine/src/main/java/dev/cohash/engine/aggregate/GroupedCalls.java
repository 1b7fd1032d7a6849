package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.RowPredicate;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** The state of all calls of an aggregation. Routes to each call the rows that it must read. */
final class GroupedCalls {
  private record FilteredCalls(RowPredicate filter, CallSet calls) {}

  private final Accumulator[] accumulators;
  private final CallSet unfilteredCalls;
  private final CallSet firstRowCalls;
  private final List<FilteredCalls> filteredCalls = new ArrayList<>();
  private final GatheredColumns selectedColumns;
  private final RowSelection filteredRows = new RowSelection();
  private final int[] selection = new int[CHUNK_SIZE];
  private final int[] selectedGroups = new int[CHUNK_SIZE];
  private final ChunkSums sums = new ChunkSums();
  private int groupCount;

  /**
   * May exceed {@link #groupCount}, which counts only the groups that {@link #addRows} has seen.
   */
  private int usedGroupCount;

  GroupedCalls(
      List<AggregateCall> calls,
      List<Variable> layout,
      DistinctScope distinctScope,
      ExecutionLimits limits) {
    accumulators =
        calls.stream()
            .map(call -> Accumulators.createAccumulator(call, distinctScope, limits))
            .toArray(Accumulator[]::new);
    selectedColumns = new GatheredColumns(Layouts.getTypes(layout));
    firstRowCalls = new CallSet(calls, accumulators, Accumulators::readsFirstRow, layout);
    unfilteredCalls =
        new CallSet(
            calls,
            accumulators,
            call -> call.filter() == null && !Accumulators.readsFirstRow(call),
            layout);
    for (Expression filter :
        calls.stream().map(AggregateCall::filter).filter(Objects::nonNull).distinct().toList()) {
      filteredCalls.add(
          new FilteredCalls(
              ExpressionCompiler.compilePredicate(filter, layout),
              new CallSet(calls, accumulators, call -> filter.equals(call.filter()), layout)));
    }
  }

  /**
   * Adds the current chunk of {@code input} to all but {@code skippedCalls}, and may shrink that
   * chunk.
   */
  void addRows(
      GroupRuns groups, int rowCount, int totalGroupCount, Operator input, BitSet skippedCalls) {
    GroupedRows rows = new GroupedRows(groups::getRowGroups, rowCount, totalGroupCount, true, sums);
    unfilteredCalls.addRows(rows, input, skippedCalls);
    sums.completeSums(rows, groups);
    for (FilteredCalls filtered : filteredCalls) {
      if (!filtered.calls().hasCallsExcept(skippedCalls)) {
        continue;
      }
      filtered.filter().selectRows(input, rowCount, filteredRows);
      int selectedCount = filteredRows.getRowCount();
      if (selectedCount > 0) {
        selectedColumns.bindSelection(input, filteredRows);
        filteredRows.compactInts(rows.getGroups(), selectedGroups);
        GroupedRows selectedRows =
            new GroupedRows(() -> selectedGroups, selectedCount, totalGroupCount, false, sums);
        filtered.calls().addRows(selectedRows, selectedColumns, skippedCalls);
        sums.completeSums(selectedRows, null);
      }
    }
    if (rows.groupCount() > groupCount && firstRowCalls.hasCallsExcept(skippedCalls)) {
      int selectedCount = groups.selectNewGroups(rowCount, groupCount, selection);
      if (selectedCount < rows.rowCount()) {
        input.retainRows(selection, selectedCount);
      }
      firstRowCalls.addRows(listNewGroups(rows, selectedCount), input, skippedCalls);
    }
    groupCount = rows.groupCount();
    usedGroupCount = groupCount;
  }

  /** Adds the results of rows that were skipped for an {@link AdditiveAccumulator}'s call. */
  void addPartialResults(int callIndex, GroupedRows rows, LongVector results) {
    ((AdditiveAccumulator) accumulators[callIndex]).addPartialResults(rows, results);
    usedGroupCount = rows.groupCount();
  }

  /** Appends to {@code columns} the results of each call for {@code resultCount} groups. */
  void appendResults(int resultCount, List<Vector> columns) {
    for (Accumulator accumulator : accumulators) {
      columns.add(accumulator.computeResults(resultCount));
    }
  }

  void clearGroups() {
    for (Accumulator accumulator : accumulators) {
      accumulator.clearGroups(usedGroupCount);
    }
    groupCount = 0;
    usedGroupCount = 0;
  }

  private GroupedRows listNewGroups(GroupedRows rows, int selectedCount) {
    Chunks.fillSequence(groupCount, selectedCount, selectedGroups);
    return new GroupedRows(selectedGroups, selectedCount, rows.groupCount(), false);
  }
}
