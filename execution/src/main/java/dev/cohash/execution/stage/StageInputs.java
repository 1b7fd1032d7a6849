package dev.cohash.execution.stage;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.stage.CoordinatorStage;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.round.StageEstimator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The outputs of the exchanges that one stage reads. */
record StageInputs(List<ExchangeOutput> outputs) {
  boolean areExact() {
    return outputs.stream().allMatch(ExchangeOutput::isExact);
  }

  <T extends ExchangeOutput> List<T> selectOutputs(Class<T> kind) {
    return outputs.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Returns {@code stage}, whose inputs these are, ready to be bounded and executed. */
  StageEstimator createEstimator(CoordinatorStage stage, StageContext context) {
    Map<PlanNode, Source> sources = new HashMap<>();
    selectOutputs(GatherRunner.Output.class)
        .forEach(output -> sources.put(output.replacedNode(), output.relation()));
    return new StageEstimator(
        stage.plan(), sources, areExact(), context.scope(), context.executor()::executePlan);
  }
}
