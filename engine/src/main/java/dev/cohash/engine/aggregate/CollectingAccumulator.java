package dev.cohash.engine.aggregate;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.ReusableCharge;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.sort.RowSorter;
import dev.cohash.engine.sort.SortColumn;
import java.util.ArrayList;
import java.util.List;

/** Buffers every input row, then sorts by group and applies a {@link GroupReducer}. */
final class CollectingAccumulator implements Accumulator {
  private final AggregateCall call;
  private final TupleAdapter adapter;
  private final RowAppender tuples;
  private final RowSorter sorter;
  private final ReusableCharge resultBytes;

  /** {@code inputTypes} describes the arguments of {@code call}, followed by its sort keys. */
  CollectingAccumulator(AggregateCall call, List<DataType> inputTypes, ExecutionLimits limits) {
    this.call = call;
    resultBytes = new ReusableCharge(limits);
    adapter = new TupleAdapter(inputTypes);
    tuples = new RowAppender(adapter.getTupleTypes(), limits);
    sorter = new RowSorter(limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    tuples.appendRows(adapter.createTuples(rows, arguments), rows.rowCount());
  }

  @Override
  public Vector computeResults(int groupCount) {
    Batch rows = tuples.getBatch();
    int[] order = sorter.sortRows(getSortColumns(rows.columns()), rows.rowCount());
    long[] groups = ((LongVector) rows.columns().getFirst()).values();
    GroupReducer reducer = new GroupReducer(call, rows, order);
    resultBytes.clearBytes();
    resultBytes.addBytes(reducer.estimateArrayBytes());
    VectorBuilder results = new VectorBuilder(call.output().type());
    int end = 0;
    for (int group = 0; group < groupCount; group++) {
      int start = end;
      while (end < rows.rowCount() && groups[order[end]] == group) {
        end++;
      }
      results.appendValue(reducer.reduceGroup(start, end));
    }
    return results.build();
  }

  @Override
  public void clearGroups(int groupCount) {
    tuples.clearRows();
  }

  private List<SortColumn> getSortColumns(List<Vector> columns) {
    List<SortColumn> sortColumns = new ArrayList<>();
    sortColumns.add(SortColumn.createAscending(columns.getFirst()));
    int columnIndex = 1 + call.arguments().size();
    for (var key : call.orderBy()) {
      sortColumns.add(SortColumn.createForKey(columns.get(columnIndex++), key));
    }
    if (call.function() == AggregateFunction.PERCENTILE_CONT
        || call.function() == AggregateFunction.PERCENTILE_DISC) {
      sortColumns.add(SortColumn.createAscending(columns.get(1)));
    }
    return sortColumns;
  }
}
