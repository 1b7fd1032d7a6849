package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.aggregate.ValueSetPlan.Column;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.operator.UnionOperator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Executes a {@link ValueSetPlan} without repeating its rows. Each row's group is found once, and
 * each set then reads only the rows in which its value is not NULL.
 */
public final class ValueSetAggregation extends ForwardingOperator {
  /** The row indexes, slots and packed keys of a chunk in one set. */
  private static final long SET_BUFFER_BYTES = 40L * CHUNK_SIZE;

  private static final BitSet NO_CALLS = new BitSet();

  private final Operator input;
  private final ExecutionLimits limits;
  private final int[] keyColumnIndexes;
  private final GroupTable table;
  private final GroupedCalls calls;
  private final ValueSelector selector;
  private final List<SetState> sets = new ArrayList<>();

  /** The results of the calls that count all rows, or the argument of a set. */
  private final Map<Variable, Supplier<long[]>> knownCounts = new LinkedHashMap<>();

  private final GroupSums rowCounts;
  private final ChunkSums sums = new ChunkSums();
  private final Operator results;
  private List<Vector> keys = List.of();
  private long totalRowCount;

  /** {@code input} has the rows below the Expand that is the input of {@code aggregate}. */
  public ValueSetAggregation(
      Operator input,
      PlanNode.Aggregate aggregate,
      ValueSetPlan plan,
      DistinctScope distinctScope,
      ExecutionLimits limits) {
    this.input = input;
    this.limits = limits;
    List<Variable> layout = aggregate.input().getInputs().getFirst().getOutputs();
    List<Variable> keySources = List.copyOf(plan.keys().values());
    keyColumnIndexes = Layouts.getColumnIndexes(keySources, layout);
    table = GroupTable.createTable(Layouts.getTypes(keySources), limits);
    rowCounts = new GroupSums(limits);
    selector = new ValueSelector(plan.sets(), layout);
    plan.sets().forEach(set -> sets.add(new SetState(set, plan)));
    List<AggregateCall> ownCalls = new ArrayList<>();
    for (AggregateCall call : plan.calls()) {
      findCounts(call)
          .ifPresentOrElse(
              counts -> knownCounts.put(call.output(), counts), () -> ownCalls.add(call));
    }
    calls =
        new GroupedCalls(
            ownCalls,
            layout,
            call ->
                distinctScope.findEpochCounter(
                    aggregate.calls().stream()
                        .filter(original -> original.output().equals(call.output()))
                        .findFirst()
                        .orElseThrow()),
            limits);
    List<Variable> groupLayout = new ArrayList<>(plan.keys().keySet());
    ownCalls.forEach(call -> groupLayout.add(call.output()));
    groupLayout.addAll(knownCounts.keySet());
    List<Operator> outputs = new ArrayList<>();
    outputs.add(createOutput(aggregate, plan.firstSet(), groupLayout, this::computeGroups));
    for (SetState set : sets) {
      outputs.add(createOutput(aggregate, set.plan.definitions(), set.layout, set::computeRows));
    }
    results = new UnionOperator(outputs);
  }

  private Optional<Supplier<long[]>> findCounts(AggregateCall call) {
    if (call.function() != AggregateFunction.COUNT || call.distinct() || call.filter() != null) {
      return Optional.empty();
    }
    if (call.arguments().isEmpty() || call.arguments().getFirst() instanceof Literal) {
      return Optional.of(() -> rowCounts.getSums(table.getGroupCount()));
    }
    Expression argument = Expressions.stripLosslessCasts(call.arguments().getFirst());
    return sets.stream()
        .filter(set -> Expressions.stripLosslessCasts(set.plan.argument()).equals(argument))
        .findFirst()
        .map(set -> set::getValueCounts);
  }

  /** Returns the outputs of {@code aggregate}, with constants for those not in {@code layout}. */
  private Operator createOutput(
      PlanNode.Aggregate aggregate,
      Map<Variable, Expression> definitions,
      List<Variable> layout,
      Supplier<BatchOperator.Rows> rows) {
    List<Expression> outputs = new ArrayList<>();
    for (Variable key : aggregate.keys()) {
      outputs.add(layout.contains(key) ? key : requireNonNull(definitions.get(key)));
    }
    for (AggregateCall call : aggregate.calls()) {
      outputs.add(
          layout.contains(call.output()) ? call.output() : ValueSetPlan.getEmptyResult(call));
    }
    return new ProjectOperator(
        new BatchOperator(Layouts.getTypes(layout), rows, limits), layout, outputs);
  }

  @Override
  public void openCursor() {
    rowCounts.clearGroups(table.getGroupCount());
    sets.forEach(SetState::clearRows);
    table.clearGroups();
    calls.clearGroups();
    totalRowCount = 0;
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      addChunk(rowCount);
    }
    keys = table.getKeys().columns();
    results.openCursor();
  }

  @Override
  public int nextChunk() {
    return results.nextChunk();
  }

  @Override
  protected Operator getDelegate() {
    return results;
  }

  private void addChunk(int rowCount) {
    GroupRuns groups = table.insertKeys(input.selectColumns(keyColumnIndexes), rowCount);
    totalRowCount += rowCount;
    int groupCount = table.getGroupCount();
    GroupedRows rows = new GroupedRows(groups::getRowGroups, rowCount, groupCount, true, sums);
    selector.bindRows(input, rows);
    for (int index = 0; index < sets.size(); index++) {
      sets.get(index).addRows(selector.selectRows(index), rowCount);
    }
    rowCounts.addValues(rows, null, 1);
    sums.completeSums(rows, groups);
    calls.addRows(groups, rowCount, groupCount, input, NO_CALLS);
  }

  private BatchOperator.Rows computeGroups() {
    int groupCount = table.getGroupCount();
    List<Vector> columns = new ArrayList<>(keys);
    calls.appendResults(groupCount, columns);
    knownCounts
        .values()
        .forEach(counts -> columns.add(new LongVector(counts.get(), null, 0, totalRowCount)));
    return new BatchOperator.Rows(columns::get, groupCount);
  }

  private final class SetState {
    private final ValueSetPlan.ValueSet plan;
    private final List<Variable> layout;
    private final ValueSetState values;
    private final GatheredColumns groupKeys;

    /** Until the first NULL, these are not kept, since they equal {@link #rowCounts}. */
    private final GroupSums valueCounts = new GroupSums(limits);

    private boolean hasNulls;
    private int[] groupsByRow = {};

    SetState(ValueSetPlan.ValueSet plan, ValueSetPlan parent) {
      BufferMemory.reserveBytes(SET_BUFFER_BYTES);
      this.plan = plan;
      layout = new ArrayList<>(parent.keys().keySet());
      groupKeys = new GatheredColumns(Layouts.getTypes(layout));
      layout.addAll(plan.columns().keySet());
      values = new ValueSetState(plan, limits);
    }

    void clearRows() {
      if (hasNulls) {
        valueCounts.clearGroups(table.getGroupCount());
      }
      hasNulls = false;
      values.clearRows();
    }

    /** Must precede the addition of the chunk to {@link #rowCounts}. */
    void addRows(ValueSelector.Selection selection, int chunkRowCount) {
      GroupedRows rows = selection.rows();
      if (!hasNulls && rows.rowCount() < chunkRowCount) {
        int count = rows.groupCount();
        System.arraycopy(rowCounts.getSums(count), 0, valueCounts.getSums(count), 0, count);
        hasNulls = true;
      }
      if (rows.rowCount() == 0) {
        return;
      }
      if (hasNulls) {
        valueCounts.addValues(rows, null, 1);
        sums.completeSums(rows, null);
      }
      values.addRows(rows, selection.values());
    }

    long[] getValueCounts() {
      return (hasNulls ? valueCounts : rowCounts).getSums(table.getGroupCount());
    }

    BatchOperator.Rows computeRows() {
      if (hasNulls) {
        addNullKeys();
      }
      Batch pairs = values.computeKeys(table.getGroupCount());
      int rowCount = pairs.rowCount();
      int previousLength = groupsByRow.length;
      groupsByRow = limits.growArray(groupsByRow, rowCount);
      // The gathered keys take up to an int, a long and a flag each.
      limits.reserveBytes(13L * keys.size() * (groupsByRow.length - previousLength));
      long[] groups = ((LongVector) pairs.columns().getFirst()).values();
      groupKeys.bindRows(
          keys::get,
          Offsets.narrowValues(new LongVector(groups, null, 0, 0), rowCount, groupsByRow).values(),
          rowCount);
      Map<Column, Vector> columns = new HashMap<>(Map.of(Column.KEY, pairs.columns().getLast()));
      return new BatchOperator.Rows(
          index ->
              index < keys.size()
                  ? groupKeys.getColumn(index)
                  : columns.computeIfAbsent(
                      plan.columns().get(layout.get(index)), values::computeColumn),
          rowCount);
    }

    private void addNullKeys() {
      int groupCount = table.getGroupCount();
      long[] allCounts = rowCounts.getSums(groupCount);
      long[] nonNullCounts = getValueCounts();
      int[] groups = new int[Math.min(CHUNK_SIZE, groupCount)];
      long[] counts = new long[groups.length];
      for (int group = 0; group < groupCount; ) {
        int count = 0;
        for (; group < groupCount && count < groups.length; group++) {
          groups[count] = group;
          counts[count] = allCounts[group] - nonNullCounts[group];
          count += Long.signum(counts[count]);
        }
        if (count > 0) {
          values.addNullKeys(
              new GroupedRows(groups, count, groupCount, false),
              new LongVector(counts, null, 1, Long.MAX_VALUE));
        }
      }
    }
  }
}
