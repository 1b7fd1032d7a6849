package dev.cohash.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.aggregate.ValueSetPlan.Column;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.group.GroupTable;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one value set: a {@link GroupTable} of (group, key) with accumulators, and {@link
 * DenseValues} in front of it for integers.
 */
final class ValueSetState {
  private static final int KEY_INDEX = 0;
  private static final int VALUE_INDEX = 1;
  private static final int COUNTERS_INDEX = 2;

  private final ExecutionLimits limits;
  private final DataType keyType;
  private final Projection projection;
  private final TupleAdapter adapter;
  private final GroupTable table;
  private final Map<Column, Accumulator> accumulators = new EnumMap<>(Column.class);
  private final boolean isPacked;
  private final @Nullable DenseValues dense;
  private int[] narrowKeys = {};
  private int[] narrowValues = {};

  ValueSetState(ValueSetPlan.ValueSet set, ExecutionLimits limits) {
    this.limits = limits;
    keyType = set.key().type();
    Variable value = new Variable(0, "value", set.argument().type());
    isPacked = set.columns().containsValue(Column.COUNTERS);
    Expression key = replaceArgument(set.key(), set.argument(), value);
    projection =
        ExpressionCompiler.compileProjection(
            isPacked
                ? List.of(key, value, PackedValues.createCounters(value))
                : List.of(key, value),
            List.of(value));
    adapter = new TupleAdapter(List.of(keyType));
    table = GroupTable.createTable(adapter.getTupleTypes(), limits);
    for (Column column : set.columns().values()) {
      switch (column) {
        case KEY -> {}
        case COUNT -> accumulators.put(column, new CountAccumulator(false, limits));
        case MIN, MAX ->
            accumulators.put(
                column, new ExtremeAccumulator(value.type(), column == Column.MAX, limits));
        case COUNTERS -> accumulators.put(column, new BitsAccumulator(false, limits));
      }
    }
    dense =
        value.type().hasLongEncoding()
                && keyType.hasLongEncoding()
                && (!isPacked || accumulators.size() == 1)
            ? new DenseValues(isPacked, limits)
            : null;
  }

  private static Expression replaceArgument(Expression key, Expression argument, Variable value) {
    return key.equals(argument)
        ? value
        : key instanceof Literal
            ? key
            : Expressions.mapOperands(key, operand -> replaceArgument(operand, argument, value));
  }

  /** Adds rows whose argument is the only column of {@code values}, and is not NULL. */
  void addRows(GroupedRows rows, ColumnSource values) {
    projection.bindRows(values, rows.rowCount());
    if (dense != null && addDenseRows(dense, rows)) {
      return;
    }
    GroupedRows pairs = insertKeys(rows, selectColumn(KEY_INDEX));
    accumulators.forEach(
        (column, accumulator) ->
            accumulator.addRows(
                pairs, selectColumn(column == Column.COUNTERS ? COUNTERS_INDEX : VALUE_INDEX)));
  }

  /** Gives each of {@code rows} a NULL key, which stands for {@code counts} input rows. */
  void addNullKeys(GroupedRows rows, LongVector counts) {
    GroupedRows pairs = insertKeys(rows, _ -> Chunks.getNullChunk(keyType));
    if (accumulators.get(Column.COUNT) instanceof CountAccumulator accumulator) {
      accumulator.addPartialResults(pairs, counts);
    }
  }

  /** Returns the columns group and key, after which {@link #computeColumn} may be called. */
  Batch computeKeys(int groupCount) {
    if (dense != null) {
      dense.evictSlots(
          (groups, keys, states, count) ->
              addStates(new GroupedRows(groups, count, groupCount, false), keys, states));
    }
    return table.getKeys();
  }

  Vector computeColumn(Column column) {
    return requireNonNull(accumulators.get(column)).computeResults(table.getGroupCount());
  }

  void clearRows() {
    if (dense != null) {
      dense.clearSlots();
    }
    accumulators.values().forEach(accumulator -> accumulator.clearGroups(table.getGroupCount()));
    table.clearGroups();
  }

  private boolean addDenseRows(DenseValues target, GroupedRows rows) {
    int rowCount = rows.rowCount();
    narrowValues = limits.growArray(narrowValues, rowCount);
    Offsets values = findOffsets(VALUE_INDEX, rowCount, narrowValues);
    if (values == null) {
      return false;
    }
    if (isPacked) {
      return target.addCounters(rows.getGroups(), rows.groupCount(), values, rowCount);
    }
    narrowKeys = limits.growArray(narrowKeys, rowCount);
    Offsets keys = findOffsets(KEY_INDEX, rowCount, narrowKeys);
    return keys != null
        && target.addBins(rows.getGroups(), rows.groupCount(), keys, values, rowCount);
  }

  private @Nullable Offsets findOffsets(int columnIndex, int rowCount, int[] buffer) {
    Offsets offsets = projection.findOffsets(columnIndex);
    if (offsets != null || !(projection.evaluateColumn(columnIndex) instanceof LongVector longs)) {
      return offsets;
    }
    LongVector bounded = LongValues.tightenBounds(longs, rowCount);
    return Offsets.canSpan(bounded.min(), bounded.max())
        ? Offsets.narrowValues(bounded, rowCount, buffer)
        : null;
  }

  private void addStates(GroupedRows rows, LongVector keys, long[][] states) {
    GroupedRows pairs = insertKeys(rows, _ -> keys);
    accumulators.forEach(
        (column, accumulator) -> {
          if (accumulator instanceof CountAccumulator counts) {
            counts.addPartialResults(pairs, new LongVector(states[0], null, 1, Long.MAX_VALUE));
          } else {
            LongVector values = DenseValues.decodeStates(column, states, rows.rowCount());
            accumulator.addRows(pairs, _ -> values);
          }
        });
  }

  private GroupedRows insertKeys(GroupedRows rows, ColumnSource keys) {
    GroupRuns pairs = table.insertKeys(adapter.createTuples(rows, keys), rows.rowCount());
    return new GroupedRows(pairs.getRowGroups(), rows.rowCount(), table.getGroupCount(), false);
  }

  private ColumnSource selectColumn(int columnIndex) {
    return new ValueSelector.ProjectedColumn(projection, columnIndex);
  }
}
