package dev.cohash.execution.stage;

import static dev.cohash.common.query.QueryFutures.awaitResult;

import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.stage.BroadcastExchange;
import dev.cohash.common.stage.CoordinatorStage;
import dev.cohash.common.stage.Exchange;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.stage.Stage;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.StageEstimator;
import dev.cohash.planner.stage.StagePlanner;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the stages of one query, each as soon as its inputs are ready. The time before the deadline
 * is shared equally among the rounds that remain, after a reserve for the final stage.
 */
public final class StageScheduler {
  private final List<RoundResult> rounds = new CopyOnWriteArrayList<>();
  private final StageContext context;
  private final ExchangeRunner<GatherExchange> gathers;
  private final ExchangeRunner<BroadcastExchange> broadcasts;

  /**
   * @param deadlineNanos the {@link System#nanoTime} value by which the answer must be ready
   */
  public StageScheduler(
      QueryScope scope, FragmentRunner runner, ExecutionContext execution, long deadlineNanos) {
    this(
        scope,
        new DeduplicatingRunner(runner),
        execution,
        new QueryBudget(runner.getTimeNanos(), deadlineNanos),
        OptionalLong.empty(),
        false);
  }

  private StageScheduler(
      QueryScope scope,
      FragmentRunner runner,
      ExecutionContext execution,
      QueryBudget budget,
      OptionalLong maxSampleBytes,
      boolean filtersGroups) {
    context =
        new StageContext(
            scope, runner, new StageExecutor(scope, execution), execution, budget, rounds::add);
    gathers = new GatherRunner(context, maxSampleBytes, filtersGroups);
    broadcasts = new BroadcastRunner(context);
  }

  /**
   * Returns a scheduler that shares the rounds of this one, but reads only a sample of each large
   * grouping. Both may run at the same time.
   *
   * @param maxSampleBytes limits the sample of a result that was sent to the coordinator
   * @param filtersGroups whether it may run fragments of its own, which omit most groups
   */
  public StageScheduler createSamplingScheduler(long maxSampleBytes, boolean filtersGroups) {
    return new StageScheduler(
        context.scope(),
        context.runner(),
        context.execution(),
        context.budget(),
        OptionalLong.of(maxSampleBytes),
        filtersGroups);
  }

  /**
   * Runs every stage but the final one, which it returns. After a {@link ResultLostException},
   * another call reuses the rounds that are not affected.
   */
  public StageEstimator runRounds() {
    rounds.clear();
    CoordinatorStage stage =
        StagePlanner.planStages(context.scope().query(), context.scope().createPropertyDeriver());
    return runInputs(stage, 0).createEstimator(stage, context);
  }

  public List<RoundResult> getRounds() {
    return rounds.stream().sorted(Comparator.comparingInt(RoundResult::roundNumber)).toList();
  }

  /** {@code laterRoundCount} counts the node stages after {@code consumer}. */
  private StageInputs runInputs(Stage consumer, int laterRoundCount) {
    StagePosition position =
        new StagePosition(
            laterRoundCount + (consumer instanceof CoordinatorStage ? 0 : 1),
            consumer.inputs().size() > 1);
    return new StageInputs(
        mapConcurrently(consumer.inputs(), exchange -> runExchange(exchange, position)));
  }

  private ExchangeOutput runExchange(Exchange exchange, StagePosition position) {
    Supplier<StageInputs> inputs = () -> runInputs(exchange.producer(), position.laterRoundCount());
    return switch (exchange) {
      case GatherExchange gather -> gathers.runExchange(gather, inputs, position);
      case BroadcastExchange broadcast -> broadcasts.runExchange(broadcast, inputs, position);
    };
  }

  private static <T, R> List<R> mapConcurrently(List<T> items, Function<T, R> function) {
    if (items.size() <= 1) {
      return items.stream().map(function).toList();
    }
    List<CompletableFuture<R>> futures =
        items.stream().map(item -> QueryThreads.forkTask(() -> function.apply(item))).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    // The first failure ends the wait.
    futures.forEach(
        future ->
            future.exceptionally(
                error -> {
                  all.completeExceptionally(error);
                  return null;
                }));
    awaitResult(all);
    return futures.stream().map(CompletableFuture::join).toList();
  }
}
