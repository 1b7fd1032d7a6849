package dev.cohash.execution.stage;

import static com.google.common.base.Preconditions.checkState;
import static dev.cohash.common.query.QueryFutures.awaitResult;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.Hints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import dev.cohash.estimation.ResultSample;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.Certainty;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.round.BroadcastResult;
import dev.cohash.estimation.round.GatherTask;
import dev.cohash.estimation.round.GroupFilter;
import dev.cohash.estimation.round.GroupGather;
import dev.cohash.estimation.round.GroupRanking;
import dev.cohash.estimation.round.NodePlan;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.RowSample;
import dev.cohash.estimation.round.SampledRows;
import dev.cohash.estimation.statistics.PercentileSelector;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs a node stage as one round, and gives the coordinator its merged result. */
final class GatherRunner implements ExchangeRunner<GatherExchange> {
  private static final int MIN_INCLUDED_PERCENT = 1;

  /** A {@link GroupFilter} aims at one group for this many bytes of the sample. */
  private static final int FILTER_BYTES_PER_GROUP = 32;

  record Output(PlanNode replacedNode, Source relation, boolean isExact) implements ExchangeOutput {
    /** For an exchange whose nodes have applied 95% intervals, from which nothing is proven. */
    Output dropProofs() {
      return new Output(
          replacedNode,
          relation.mapRows(
              (rows, context) ->
                  context.requiresHardBounds() ? Certainty.dropProofs(rows, replacedNode) : rows,
              type -> type),
          false);
    }
  }

  private final QueryScope scope;
  private final FragmentRunner runner;
  private final ExecutionContext execution;
  private final StageExecutor executor;
  private final QueryBudget budget;
  private final Consumer<RoundResult> roundListener;

  /** If present, a result with more decoded bytes is replaced by a sample of its groups. */
  private final OptionalLong maxSampleBytes;

  /** Whether the nodes may aggregate only a sample of the groups; see {@link GroupFilter}. */
  private final boolean filtersGroups;

  GatherRunner(StageContext context, OptionalLong maxSampleBytes, boolean filtersGroups) {
    scope = context.scope();
    runner = context.runner();
    execution = context.execution();
    executor = context.executor();
    budget = context.budget();
    roundListener = context.roundListener();
    this.maxSampleBytes = maxSampleBytes;
    this.filtersGroups = filtersGroups;
  }

  @Override
  public ExchangeOutput runExchange(
      GatherExchange exchange, Supplier<StageInputs> producerInputs, StagePosition position) {
    int laterRoundCount = position.laterRoundCount();
    StageInputs stageInputs = producerInputs.get();
    Map<PlanNode, BroadcastResult> inputs = new HashMap<>();
    Map<Expression, Range> ranges = new HashMap<>();
    for (BroadcastRunner.Output output : stageInputs.selectOutputs(BroadcastRunner.Output.class)) {
      inputs.put(output.replacedNode(), output.rows());
      ranges.putAll(output.ranges());
    }
    NodePlan plan = NodePlan.createPlan(exchange, inputs, ranges, scope);
    BroadcastLimit.findLimit(exchange, plan, scope)
        .ifPresent(
            limit ->
                limit.checkRowCount(count -> runExtraRound(count, laterRoundCount), execution));
    boolean hasExactInputs = stageInputs.areExact();
    if (filtersGroups) {
      Optional<Output> filtered = runFilteredRound(exchange, plan, laterRoundCount);
      if (filtered.isPresent()) {
        return hasExactInputs ? filtered.get() : filtered.get().dropProofs();
      }
    }
    RowSample rowSample = chooseRowSample(exchange, plan, laterRoundCount);
    // All fragments share one sample, which for any other would no longer be random.
    boolean ownsSample = !position.hasSiblings() && laterRoundCount == 0 && inputs.isEmpty();
    GatherTask task =
        GatherTask.createTask(
            exchange,
            plan,
            scope,
            rowSample,
            filtersGroups,
            ownsSample && exchange.isPartitioned() ? runner.findSampleSize() : OptionalInt.empty());
    Fragment fragment = task.getFragment();
    if (ownsSample && task instanceof GroupGather groups) {
      runner.requirePartitions(groups.getStratum());
      runner.preferPartitions(groups.getPreferredPartitions());
    }

    long startNanos = runner.getTimeNanos();
    // A round over replicated tables has no partial result, so ending it early can only fail.
    long deadlineNanos =
        exchange.isPartitioned()
            ? budget.getRoundEndNanos(startNanos, laterRoundCount)
            : budget.getExtendedEndNanos();
    CompletableFuture<FragmentResult> firstResult = runner.runFragment(fragment, deadlineNanos);
    if (maxSampleBytes.isPresent()
        && exchange.isPartitioned()
        && task instanceof GroupGather groups
        && !fragment.rangeKeyIndexes().isEmpty()) {
      Optional<Output> sampled =
          sampleGroups(exchange, groups, fragment, awaitResult(firstResult), GroupFilter.NONE);
      if (sampled.isPresent()) {
        return hasExactInputs ? sampled.get() : sampled.get().dropProofs();
      }
    }
    FragmentResult result =
        awaitResult(firstResult.thenCompose(DeduplicatingRunner::followReplacements));
    checkIncludedPartitions(exchange, result);
    PlanNode rows = executor.readResult(fragment, result);
    PlanNode replacedNode = exchange.getReplacedNode();
    Duration elapsedTime = Duration.ofNanos(runner.getTimeNanos() - startNanos);
    roundListener.accept(
        new RoundResult(
            exchange.producer().countRounds(),
            exchange.isPartitioned(),
            result,
            elapsedTime,
            rows instanceof PlanNode.Values values ? values.rows().rowCount() : 0,
            new ResultSample(1 - rowSample.skippedDataShare(), rowSample.share() == 1),
            false));

    if (hasExactInputs && isComplete(result) && task instanceof GroupGather groups) {
      SelectionRounds selection = new SelectionRounds(exchange, laterRoundCount, result);
      Source relation =
          groups.selectPercentiles(
              rows,
              scope.createContext(executor::executePlan, BoundingContext.ERROR_RATE),
              selection);
      return new Output(replacedNode, relation, !selection.hasIncompleteRound);
    }
    Source relation =
        task instanceof GroupGather groups && rows instanceof PlanNode.Gather held
            ? HeldGroupSource.createForDeadline(
                groups,
                result,
                held,
                this::runReplicatedQuery,
                executor,
                scope.variables(),
                () -> budget.deadlineNanos() - runner.getTimeNanos())
            : task.interpretResult(result, rows, this::runReplicatedQuery);
    Output interpreted =
        new Output(
            replacedNode,
            relation,
            !exchange.isPartitioned() || (rowSample.share() == 1 && isComplete(result)));
    return hasExactInputs ? interpreted : interpreted.dropProofs();
  }

  /** Returns empty unless a {@link GroupFilter} leaves enough groups for estimates. */
  private Optional<Output> runFilteredRound(
      GatherExchange exchange, NodePlan plan, int laterRoundCount) {
    long targetCount = Math.max(1, maxSampleBytes.orElseThrow() / FILTER_BYTES_PER_GROUP);
    for (GroupFilter filter : GroupFilter.listFilters(exchange, plan, scope, targetCount)) {
      PlanNode.Aggregate aggregate = (PlanNode.Aggregate) exchange.root();
      GroupGather task =
          new GroupGather(exchange, aggregate, plan, scope, filter, true, OptionalInt.empty());
      FragmentResult result = runExtraRound(task.getFragment(), laterRoundCount);
      checkIncludedPartitions(exchange, result);
      if (result.heldRows() != null
          || filter.isSufficient(aggregate, result.partialResults(), targetCount)) {
        return sampleGroups(exchange, task, task.getFragment(), result, filter);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns empty if the coordinator has the rows of all groups, and they are few; or if they are
   * held and have a percentile, which their sample cannot estimate; or if a ranking needs them all.
   */
  private Optional<Output> sampleGroups(
      GatherExchange exchange,
      GroupGather task,
      Fragment fragment,
      FragmentResult result,
      GroupFilter filter) {
    checkIncludedPartitions(exchange, result);
    if (result.heldRows() != null
        && exchange.root() instanceof PlanNode.Aggregate aggregate
        && GroupGather.hasPercentile(aggregate)) {
      return Optional.empty();
    }
    SampledRows sample =
        result.heldRows() != null
            ? SampledRows.fromSample(result.heldRows().mergeSample())
            : task.sampleResults(
                new GroupSampler(fragment, maxSampleBytes.orElseThrow(), execution),
                result.partialResults());
    double divisor =
        (double) filter.groupDivisor()
            * filter.valueDivisor()
            * sample.groupDivisor()
            * sample.valueDivisor();
    if (divisor == 1 && result.heldRows() == null) {
      return Optional.empty();
    }
    GroupRanking ranking = sample.groupDivisor() == 1 ? GroupRanking.NONE : task.classifyRanking();
    Source relation;
    if (ranking == GroupRanking.NONE) {
      relation = task.interpretSample(result, sample);
    } else if (ranking == GroupRanking.DIRECT
        // The last wave is already selecting the candidates on the range owners.
        && (filtersGroups || result.heldRows() == null)
        && sample.rows().rowCount() > 0
        && task.findPointEstimates(result).isPresent()) {
      relation =
          HeldGroupSource.createForRanking(
              task, result, executor.readResult(fragment, result), sample, scope.variables());
    } else {
      return Optional.empty();
    }
    roundListener.accept(
        new RoundResult(
            exchange.producer().countRounds(),
            true,
            result,
            Duration.ofNanos(runner.getTimeNanos() - budget.startNanos()),
            sample.rows().rowCount(),
            ranking == GroupRanking.NONE
                ? new ResultSample(1 / divisor, false)
                : ResultSample.COMPLETE,
            true));
    return Optional.of(new Output(exchange.getReplacedNode(), relation, false));
  }

  private boolean isComplete(FragmentResult result) {
    return result.getCompletePartitions().cardinality() == scope.catalog().partitionCount();
  }

  /**
   * The rounds that refine the histograms of an exchange whose first round counted every bucket.
   */
  private final class SelectionRounds implements PercentileSelector.RoundRunner {
    private final GatherExchange exchange;
    private final int laterRoundCount;
    private final FragmentResult firstResult;
    private int roundCount;
    private boolean hasIncompleteRound;

    SelectionRounds(GatherExchange exchange, int laterRoundCount, FragmentResult firstResult) {
      this.exchange = exchange;
      this.laterRoundCount = laterRoundCount;
      this.firstResult = firstResult;
    }

    @Override
    public Optional<Batch> runRound(PlanNode plan, PlanNode mergePlan, List<Batch> inputs) {
      Fragment fragment = scope.createFragment(plan, mergePlan, inputs);
      long startNanos = runner.getTimeNanos();
      FragmentResult result =
          awaitResult(
              runner.runFragment(fragment, budget.getRoundEndNanos(startNanos, laterRoundCount)));
      if (!scope.needsEstimates()) {
        checkIncludedPartitions(exchange, result);
      }
      hasIncompleteRound = !isComplete(result);
      Optional<Batch> rows =
          hasIncompleteRound
              ? Optional.empty()
              : Optional.of(Engine.mergeResults(fragment, result.partialResults(), execution));

      roundListener.accept(
          new RoundResult(
              exchange.producer().countRounds() + ++roundCount,
              true,
              new FragmentResult(
                  List.of(),
                  firstResult.units(),
                  result.missingPartitions(),
                  result.executionCount(),
                  result.hedgeCount()),
              Duration.ofNanos(runner.getTimeNanos() - startNanos),
              rows.map(Batch::rowCount).orElse(0),
              new ResultSample(1, !hasIncompleteRound),
              false));
      return rows;
    }
  }

  /** Runs a fragment that precedes that of its exchange. */
  private FragmentResult runExtraRound(Fragment fragment, int laterRoundCount) {
    long endNanos = budget.getRoundEndNanos(runner.getTimeNanos(), laterRoundCount + 1);
    return awaitResult(runner.runFragment(fragment, endNanos));
  }

  /** May run a round of its own, which counts the rows. */
  private RowSample chooseRowSample(GatherExchange exchange, NodePlan plan, int laterRoundCount) {
    long startNanos = runner.getTimeNanos();
    return SplitRowSampler.createSampler(
            exchange,
            plan,
            scope,
            budget.getRoundEndNanos(startNanos, laterRoundCount) - startNanos)
        .flatMap(
            sampler -> {
              Fragment count =
                  scope.createFragment(
                      sampler.createCountPlan(scope.variables()), null, plan.inputs());
              return sampler.chooseSample(runExtraRound(count, laterRoundCount), scope);
            })
        .orElse(RowSample.ALL);
  }

  private void checkIncludedPartitions(GatherExchange exchange, FragmentResult result) {
    if (!exchange.isPartitioned()) {
      if (result.partialResults().isEmpty()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "no node with the current replicated tables responded before the deadline",
            "Increase cohash.deadline, or retry when more nodes are available.");
      }
      return;
    }
    int partitionCount = scope.catalog().partitionCount();
    checkState(
        Arrays.stream(result.getBucketCounts(partitionCount))
            .allMatch(count -> count <= Buckets.COUNT),
        "a fragment counted a bucket twice");
    int includedCount =
        (scope.needsEstimates() ? result.includedPartitions() : result.getCompletePartitions())
            .cardinality();
    int requiredCount =
        scope.needsEstimates()
            ? Math.ceilDiv(partitionCount * MIN_INCLUDED_PERCENT, 100)
            : partitionCount;
    if (includedCount < requiredCount) {
      String reasons =
          MissingReason.formatCounts(
              Maps.transformValues(result.missingPartitions(), BitSet::cardinality));
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%d of %d partitions responded before the deadline (%s); %s"
              .formatted(
                  includedCount,
                  partitionCount,
                  reasons,
                  scope.needsEstimates()
                      ? "the minimum is " + requiredCount
                      : "an exact answer needs all of them"),
          scope.needsEstimates()
              ? "Increase cohash.deadline, or retry when more partitions are available."
              : "Increase cohash.deadline, or retry later. " + Hints.ACCEPT_ESTIMATES);
    }
  }

  /** Runs a plan that the answer can do without, so that any failure only yields no rows. */
  private Optional<Batch> runReplicatedQuery(PlanNode plan) {
    try {
      if (!Plans.containsMatch(plan, PlanNode.Scan.class::isInstance)) {
        return Optional.of(Engine.executePlan(plan, List.of(), execution));
      }
      long deadlineNanos = budget.getGraceEndNanos(runner.getTimeNanos());
      return awaitResult(
              runner.runFragment(scope.createFragment(plan, null, List.of()), deadlineNanos))
          .partialResults()
          .stream()
          .findFirst();
    } catch (SqlException error) {
      // A key expression may fail for a candidate value that no row has.
      if (error.getSqlState() == SqlState.QUERY_CANCELED) {
        throw error;
      }
      return Optional.empty();
    }
  }
}
