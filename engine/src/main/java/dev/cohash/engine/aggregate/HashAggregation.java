package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.Sink;
import java.util.ArrayList;
import java.util.List;

/** Aggregates the rows of one input on one thread. */
public final class HashAggregation implements Sink<HashAggregation> {
  private final Operator input;
  private final ExecutionLimits limits;
  private final List<DataType> outputTypes;
  private final boolean hasKeys;
  private final ColumnSource keys;
  private final GroupTable table;
  private final GroupedCalls calls;
  private final GatheredColumns mergedKeys;

  private int[] groupMapping = {};

  public HashAggregation(
      Operator input,
      PlanNode.Aggregate aggregate,
      DistinctScope distinctScope,
      ExecutionLimits limits) {
    this.input = input;
    this.limits = limits;
    List<Variable> layout = aggregate.input().getOutputs();
    List<DataType> keyTypes = Layouts.getTypes(aggregate.keys());
    int[] keyColumnIndexes = Layouts.getColumnIndexes(aggregate.keys(), layout);
    outputTypes = Layouts.getTypes(aggregate.getOutputs());
    hasKeys = !keyTypes.isEmpty();
    keys = input.selectColumns(keyColumnIndexes);
    table = GroupTable.createTable(keyTypes, limits);
    calls = new GroupedCalls(aggregate.calls(), layout, distinctScope, limits);
    mergedKeys = new GatheredColumns(keyTypes);
  }

  @Override
  public void clearState() {
    table.clearGroups();
    calls.clearGroups();
  }

  @Override
  public int getMergeableRowCount() {
    return table.getGroupCount() + calls.getDistinctRowCount();
  }

  @Override
  public void consumeInput() {
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      // Without keys every group id stays 0, and one row suffices to create that group.
      GroupRuns groups = table.insertKeys(keys, hasKeys ? rowCount : 1);
      calls.addRows(groups, rowCount, table.getGroupCount(), input);
    }
  }

  @Override
  public void mergeState(HashAggregation other) {
    Batch otherKeys = other.table.getKeys();
    int otherGroupCount = otherKeys.rowCount();
    if (otherGroupCount == 0) {
      return;
    }
    groupMapping = limits.growArray(groupMapping, otherGroupCount);
    for (int start = 0; start < otherGroupCount; start += CHUNK_SIZE) {
      int rowCount = Math.min(CHUNK_SIZE, otherGroupCount - start);
      mergedKeys.bindRange(otherKeys.columns()::get, start, rowCount);
      int[] groups = table.insertKeys(mergedKeys, rowCount).getRowGroups();
      System.arraycopy(groups, 0, groupMapping, start, rowCount);
    }
    calls.mergeGroups(
        other.calls, new GroupedRows(groupMapping, otherGroupCount, table.getGroupCount(), false));
  }

  @Override
  public Batch computeResult() {
    int groupCount = hasKeys ? table.getGroupCount() : 1;
    List<Vector> columns = new ArrayList<>(table.getKeys().columns());
    calls.appendResults(groupCount, columns);
    return new Batch(outputTypes, columns, groupCount);
  }
}
