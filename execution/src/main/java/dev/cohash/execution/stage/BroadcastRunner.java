package dev.cohash.execution.stage;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.stage.BroadcastExchange;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.Certainty;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.round.BroadcastResult;
import dev.cohash.estimation.round.StageEstimator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Runs a coordinator stage, whose rows then travel to the nodes in the consumer's fragment. */
record BroadcastRunner(StageContext context) implements ExchangeRunner<BroadcastExchange> {
  /** {@code ranges} bounds each output variable, if the query needs estimates. */
  record Output(
      PlanNode replacedNode, BroadcastResult rows, Map<Expression, Range> ranges, boolean isExact)
      implements ExchangeOutput {}

  @Override
  public ExchangeOutput runExchange(
      BroadcastExchange exchange, Supplier<StageInputs> producerInputs, StagePosition position) {
    StageEstimator stage = runInputs(producerInputs).createEstimator(exchange.producer(), context);
    List<Variable> outputs = exchange.broadcast().getOutputs();
    BoundingContext bounding = stage.createContext(BoundingContext.ERROR_RATE);
    BoundedPlan rows =
        Certainty.dropNeedlessBounds(
            bounding.materializePlan(stage.computeEstimates()), outputs, bounding);
    return new Output(
        exchange.broadcast(),
        new BroadcastResult(
            rows,
            stage.findBucketCounts(),
            () -> stage.deriveType(BoundingContext.ERROR_RATE),
            bounding),
        context.scope().needsEstimates()
            ? RangeEvaluator.measureRanges(rows, outputs, bounding)
            : Map.of(),
        stage.isExact());
  }

  private static StageInputs runInputs(Supplier<StageInputs> producerInputs) {
    try {
      return producerInputs.get();
    } catch (SqlException error) {
      throw SizeErrors.isSizeError(error)
          ? new SqlException(
              error.getSqlState(),
              requireNonNull(error.getMessage()),
              Fragment.BROADCAST_LIMIT_HINT,
              error)
          : error;
    }
  }
}
