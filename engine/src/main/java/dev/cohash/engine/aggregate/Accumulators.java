package dev.cohash.engine.aggregate;

import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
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
    if (call.function() == AggregateFunction.PERCENTILE_CONT && !call.distinct()) {
      inputs.set(0, stripDoubleCast(inputs.getFirst()));
    }
    inputs.addAll(Plans.getSortVariables(call.orderBy()));
    return inputs;
  }

  /** The cast keeps the order, and a number sorts faster by its few bits than as a double. */
  private static Expression stripDoubleCast(Expression value) {
    return value instanceof Call call
            && call.function() == ScalarFunction.CAST
            && call.type().kind() == TypeKind.DOUBLE
            && call.arguments().getFirst().type().kind().isNumber()
            && call.arguments().getFirst().type().hasLongEncoding()
            && PercentileAccumulator.supportsType(call.arguments().getFirst().type())
        ? call.arguments().getFirst()
        : value;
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
          case PERCENTILE_CONT, PERCENTILE_DISC ->
              inputTypes.size() == 2
                      && call.arguments().getLast() instanceof Literal
                      && PercentileAccumulator.supportsType(inputTypes.getFirst())
                  ? new PercentileAccumulator(call, inputTypes.getFirst(), limits)
                  : new CollectingAccumulator(call, inputTypes, limits);
          case ANY_VALUE, SINGLE_VALUE, ARRAY_AGG ->
              new CollectingAccumulator(call, inputTypes, limits);
        };
    return call.distinct()
        ? new DistinctAccumulator(
            accumulator, inputTypes, distinctScope.findEpochCounter(call), limits)
        : accumulator;
  }
}
