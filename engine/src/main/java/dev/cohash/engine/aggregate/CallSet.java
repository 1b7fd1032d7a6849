package dev.cohash.engine.aggregate;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import dev.cohash.engine.operator.Layouts;
import java.util.ArrayList;
import java.util.List;

/** Aggregate calls that read the same rows, and so share their common subexpressions. */
final class CallSet {
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final List<ColumnSource> argumentSources = new ArrayList<>();
  private final Projection projection;

  CallSet(List<AggregateCall> calls, List<Variable> layout, ExecutionLimits limits) {
    List<Expression> inputs = new ArrayList<>();
    List<Integer> inputOffsets = new ArrayList<>();
    for (AggregateCall call : calls) {
      int offset = inputs.size();
      inputOffsets.add(offset);
      inputs.addAll(call.arguments());
      inputs.addAll(Plans.getSortVariables(call.orderBy()));
      List<DataType> inputTypes = Layouts.getTypes(inputs.subList(offset, inputs.size()));
      Accumulator accumulator = createAccumulator(call, inputTypes, limits);
      accumulators.add(
          call.distinct() ? new DistinctAccumulator(accumulator, inputTypes, limits) : accumulator);
    }
    Projection compiled = ExpressionCompiler.compileProjection(inputs, layout);
    projection = compiled;
    for (int offset : inputOffsets) {
      argumentSources.add(argumentIndex -> compiled.evaluateColumn(offset + argumentIndex));
    }
  }

  /** Returns whether only the first row of each group matters to {@code call}. */
  static boolean readsFirstRow(AggregateCall call) {
    return call.function() == AggregateFunction.ANY_VALUE
        && call.filter() == null
        && !call.distinct();
  }

  List<Accumulator> getAccumulators() {
    return accumulators;
  }

  void addRows(GroupedRows rows, ColumnSource input) {
    projection.bindRows(input, rows.rowCount());
    for (int callIndex = 0; callIndex < accumulators.size(); callIndex++) {
      accumulators.get(callIndex).addRows(rows, argumentSources.get(callIndex));
    }
  }

  private static Accumulator createAccumulator(
      AggregateCall call, List<DataType> inputTypes, ExecutionLimits limits) {
    DataType outputType = call.output().type();
    if (readsFirstRow(call)) {
      return new FirstValueAccumulator(outputType, limits);
    }
    return switch (call.function()) {
      case COUNT -> new CountAccumulator(!call.arguments().isEmpty(), limits);
      case SUM ->
          outputType.kind().isFloatingPoint()
              ? new FloatSumAccumulator(outputType, limits)
              : new ExactSumAccumulator(inputTypes.getFirst(), outputType, limits);
      case MIN -> new ExtremeAccumulator(outputType, false, limits);
      case MAX -> new ExtremeAccumulator(outputType, true, limits);
      case ANY_VALUE, SINGLE_VALUE, PERCENTILE_CONT, PERCENTILE_DISC, ARRAY_AGG ->
          new CollectingAccumulator(call, inputTypes, limits);
    };
  }
}
