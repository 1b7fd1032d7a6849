package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.group.GroupTable;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the distinct (group, arguments) tuples, and passes them to another accumulator at the
 * end of the input, or of each epoch of its {@link DistinctScope}.
 */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator delegate;

  private final @Nullable LongSupplier epochCounter;
  private final TupleAdapter adapter;
  private final GroupTable tuples;

  private long epoch;

  DistinctAccumulator(
      Accumulator delegate,
      List<DataType> argumentTypes,
      @Nullable LongSupplier epochCounter,
      ExecutionLimits limits) {
    this.delegate = delegate;

    this.epochCounter = epochCounter;
    adapter = new TupleAdapter(argumentTypes);
    tuples = GroupTable.createSet(adapter.getTupleTypes(), limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    if (epochCounter != null && epochCounter.getAsLong() != epoch) {
      epoch = epochCounter.getAsLong();
      flushTuples(rows.groupCount());
    }
    tuples.insertKeys(adapter.createTuples(rows, arguments), rows.rowCount());
  }

  @Override
  public Vector computeResults(int groupCount) {
    flushTuples(groupCount);
    return delegate.computeResults(groupCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    tuples.clearGroups();
    delegate.clearGroups(groupCount);
  }

  private void flushTuples(int groupCount) {
    adapter.replayTuples(tuples.getKeys(), group -> group, groupCount, delegate);
    tuples.clearGroups();
  }
}
