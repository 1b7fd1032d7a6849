package dev.cohash.execution.stage;

import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.round.QueryScope;
import java.util.function.Consumer;

/**
 * What the stages of one execution share.
 *
 * @param runner runs a stage on the nodes
 * @param executor runs a stage on the coordinator
 * @param roundListener receives the outcome of each node stage, from which the label is derived
 */
record StageContext(
    QueryScope scope,
    FragmentRunner runner,
    StageExecutor executor,
    ExecutionContext execution,
    QueryBudget budget,
    Consumer<RoundResult> roundListener) {}
