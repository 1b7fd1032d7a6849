package dev.cohash.engine.aggregate;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.fused.LoopTiering;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Aggregates the rows of one input on one thread. */
public final class HashAggregation {
  private static final BitSet NO_CALLS = new BitSet();

  private final Operator input;

  private final List<DataType> outputTypes;
  private final boolean hasKeys;
  private final ColumnSource keys;
  private final GroupTable table;
  private final GroupedCalls calls;
  private final Supplier<FusedAggregation> fusedFactory;
  private @Nullable FusedAggregation fused;
  private long seenRowCount;

  public HashAggregation(
      Operator input,
      PlanNode.Aggregate aggregate,
      DistinctScope distinctScope,
      ExecutionLimits limits) {
    this.input = input;

    List<Variable> layout = aggregate.input().getOutputs();
    List<DataType> keyTypes = Layouts.getTypes(aggregate.keys());
    int[] keyColumnIndexes = Layouts.getColumnIndexes(aggregate.keys(), layout);
    outputTypes = Layouts.getTypes(aggregate.getOutputs());
    hasKeys = !keyTypes.isEmpty();
    keys = input.selectColumns(keyColumnIndexes);
    table = GroupTable.createTable(keyTypes, limits);
    calls = new GroupedCalls(aggregate.calls(), layout, distinctScope, limits);
    fusedFactory = () -> new FusedAggregation(aggregate, table, calls, limits);
  }

  /** Consumes the input, and returns the result, valid until the next call. */
  public Batch computeRows() {
    clearGroups();
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      addChunk(rowCount);
    }
    return computeResult();
  }

  void clearGroups() {
    completeFusedSums();
    seenRowCount = 0;
    table.clearGroups();
    calls.clearGroups();
  }

  /** Adds the current chunk of the input. */
  void addChunk(int rowCount) {
    seenRowCount += rowCount;
    if (fused == null && LoopTiering.justifiesLoops(seenRowCount)) {
      fused = fusedFactory.get();
    }
    if (fused == null || !fused.addChunk(input, keys, rowCount)) {
      GroupRuns groups = table.insertKeys(keys, rowCount);
      calls.addRows(groups, rowCount, table.getGroupCount(), input, NO_CALLS);
    }
  }

  Batch computeResult() {
    completeFusedSums();
    int groupCount = hasKeys ? table.getGroupCount() : 1;
    List<Vector> columns = new ArrayList<>(table.getKeys().columns());
    calls.appendResults(groupCount, columns);
    return new Batch(outputTypes, columns, groupCount);
  }

  private void completeFusedSums() {
    if (fused != null) {
      fused.completeSums();
    }
  }
}
