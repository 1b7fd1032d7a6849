package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.group.GroupTable;
import java.util.List;

/** Collects the distinct (group, arguments) tuples, and finally passes them to an accumulator. */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final TupleAdapter adapter;
  private final GroupTable tuples;
  private final int[] tupleIds = new int[Chunks.CHUNK_SIZE];

  DistinctAccumulator(Accumulator delegate, List<DataType> argumentTypes, ExecutionLimits limits) {
    this.delegate = delegate;
    adapter = new TupleAdapter(argumentTypes);
    tuples = new GroupTable(adapter.getTupleTypes(), limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    tuples.insertKeys(adapter.createTuples(rows, arguments), rows.rowCount(), tupleIds);
  }

  @Override
  public void mergeGroups(Accumulator other, GroupedRows mapping) {
    Batch otherTuples = ((DistinctAccumulator) other).tuples.getKeys();
    adapter.replayTuples(otherTuples, group -> mapping.groups()[group], mapping.groupCount(), this);
  }

  @Override
  public Vector computeResults(int groupCount) {
    adapter.replayTuples(tuples.getKeys(), group -> group, groupCount, delegate);
    return delegate.computeResults(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    tuples.clearGroups();
    delegate.clearGroups(groupCount);
  }
}
