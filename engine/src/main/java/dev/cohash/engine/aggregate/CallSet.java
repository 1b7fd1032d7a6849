package dev.cohash.engine.aggregate;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Aggregate calls that read the same rows, and so share their common subexpressions. */
final class CallSet {
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final List<ColumnSource> argumentSources = new ArrayList<>();
  private final List<Integer> callIndexes = new ArrayList<>();
  private final Projection projection;

  /** Contains those of {@code calls} that are members; each has its state at the same index. */
  CallSet(
      List<AggregateCall> calls,
      Accumulator[] states,
      Predicate<AggregateCall> isMember,
      List<Variable> layout) {
    List<Expression> inputs = new ArrayList<>();
    for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
      if (isMember.test(calls.get(callIndex))) {
        int offset = inputs.size();
        inputs.addAll(Accumulators.getInputs(calls.get(callIndex)));
        accumulators.add(states[callIndex]);
        callIndexes.add(callIndex);
        argumentSources.add(new Arguments(offset));
      }
    }
    projection = ExpressionCompiler.compileProjection(inputs, layout);
  }

  boolean hasCallsExcept(BitSet skippedCalls) {
    for (int callIndex : callIndexes) {
      if (!skippedCalls.get(callIndex)) {
        return true;
      }
    }
    return false;
  }

  void addRows(GroupedRows rows, ColumnSource input, BitSet skippedCalls) {
    projection.bindRows(input, rows.rowCount());
    for (int index = 0; index < accumulators.size(); index++) {
      if (!skippedCalls.get(callIndexes.get(index))) {
        accumulators.get(index).addRows(rows, argumentSources.get(index));
      }
    }
  }

  /** The inputs of one call, which start at {@code firstInputIndex} of the projection. */
  private final class Arguments implements ColumnSource {
    private final int firstInputIndex;

    Arguments(int firstInputIndex) {
      this.firstInputIndex = firstInputIndex;
    }

    @Override
    public Vector getColumn(int argumentIndex) {
      return projection.evaluateColumn(firstInputIndex + argumentIndex);
    }

    @Override
    public @Nullable Offsets findOffsets(int argumentIndex) {
      return projection.findOffsets(firstInputIndex + argumentIndex);
    }
  }
}
