package dev.cohash.engine.aggregate;

import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Layouts;
import java.util.ArrayList;
import java.util.List;

/** Chooses the accumulator of an aggregate call. */
final class Accumulators {
  private Accumulators() {}

  /** Returns whether only the first row of each group matters to {@code call}. */
  static boolean readsFirstRow(AggregateCall call) {
    return call.function() == AggregateFunction.ANY_VALUE
        && call.filter() == null
        && !call.distinct();
  }

  /** Returns what the accumulator of {@code call} reads: the arguments, then the sort keys. */
  static List<Expression> getInputs(AggregateCall call) {
    List<Expression> factors = ExactFloatSumAccumulator.findFactors(call);
    List<Expression> inputs = new ArrayList<>(factors.isEmpty() ? call.arguments() : factors);
    inputs.addAll(Plans.getSortVariables(call.orderBy()));
    return inputs;
  }

  static Accumulator createAccumulator(
      AggregateCall call, DistinctScope distinctScope, ExecutionLimits limits) {
    QueryComputation.checkHeap();
    DataType outputType = call.output().type();
    if (readsFirstRow(call)) {
      return new FirstValueAccumulator(outputType, limits);
    }
    List<DataType> inputTypes = Layouts.getTypes(getInputs(call));
    Accumulator accumulator =
        switch (call.function()) {
          case COUNT -> new CountAccumulator(!call.arguments().isEmpty(), limits);
          case SUM ->
              outputType.kind().isFloatingPoint()
                  ? new FloatSumAccumulator(outputType, limits)
                  : inputTypes.getFirst().kind().isFloatingPoint()
                      ? new ExactFloatSumAccumulator(outputType, inputTypes.size(), limits)
                      : new ExactSumAccumulator(inputTypes.getFirst(), outputType, limits);
          case REPRODUCIBLE_SUM -> new ExactFloatSumAccumulator(outputType, 1, limits);
          case BIT_OR -> new BitsAccumulator(false, limits);
          case COUNTER_SUM -> new BitsAccumulator(true, limits);
          case MIN -> new ExtremeAccumulator(outputType, false, limits);
          case MAX -> new ExtremeAccumulator(outputType, true, limits);
          case ANY_VALUE, SINGLE_VALUE, PERCENTILE_CONT, PERCENTILE_DISC, ARRAY_AGG ->
              new CollectingAccumulator(call, inputTypes, limits);
        };
    return call.distinct()
        ? new DistinctAccumulator(
            accumulator, inputTypes, distinctScope.findEpochCounter(call), limits)
        : accumulator;
  }
}
