package dev.cohash.common.stage;

import dev.cohash.common.plan.PlanNode;
import java.util.List;

/** A stage that runs once, on the coordinator: the final plan, or the input of a broadcast. */
public record CoordinatorStage(PlanNode plan, List<Exchange> inputs) implements Stage {}
