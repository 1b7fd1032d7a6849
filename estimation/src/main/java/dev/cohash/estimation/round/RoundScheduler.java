package dev.cohash.estimation.round;

import static com.google.common.base.Preconditions.checkState;
import static dev.cohash.common.query.QueryFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.Certainty;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.round.WindowShuffle.ReceivedRows;
import dev.cohash.estimation.statistics.PercentileSelector;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs the fragments of one query, each as soon as its inputs are ready. The time before the
 * deadline is shared equally among the rounds that remain, after a reserve for the final plan.
 */
public final class RoundScheduler {
  private static final int MIN_INCLUDED_PERCENT = 1;

  /** A {@link GroupFilter} aims at one group for this many bytes of the sample. */
  private static final int FILTER_BYTES_PER_GROUP = 32;

  private record SiteResult(PlanNode replacedNode, Source relation, boolean isExact) {
    /** For a site whose nodes have applied 95% intervals, from which nothing is proven. */
    SiteResult dropProofs() {
      return new SiteResult(
          replacedNode,
          context ->
              context.requiresHardBounds()
                  ? Certainty.dropProofs(relation.boundRows(context), replacedNode)
                  : relation.boundRows(context),
          false);
    }
  }

  private final QueryScope scope;
  private final FragmentRunner runner;
  private final ExecutionContext execution;
  private final StageExecutor executor;
  private final QueryBudget budget;
  private final List<RoundResult> rounds = new CopyOnWriteArrayList<>();

  /** If present, a result with more decoded bytes is replaced by a sample of its groups. */
  private final OptionalLong maxSampleBytes;

  /** Whether the nodes may aggregate only a sample of the groups; see {@link GroupFilter}. */
  private final boolean filtersGroups;

  /**
   * @param deadlineNanos the {@link System#nanoTime} value by which the answer must be ready
   */
  public RoundScheduler(
      QueryScope scope, FragmentRunner runner, ExecutionContext execution, long deadlineNanos) {
    this(
        scope,
        new DeduplicatingRunner(runner),
        execution,
        QueryBudget.fromDeadline(deadlineNanos),
        OptionalLong.empty(),
        false);
  }

  private RoundScheduler(
      QueryScope scope,
      FragmentRunner runner,
      ExecutionContext execution,
      QueryBudget budget,
      OptionalLong maxSampleBytes,
      boolean filtersGroups) {
    this.filtersGroups = filtersGroups;
    this.scope = scope;
    this.runner = runner;
    this.execution = execution;
    this.budget = budget;
    this.maxSampleBytes = maxSampleBytes;
    executor = new StageExecutor(scope, execution);
  }

  /**
   * Returns a scheduler that shares the rounds of this one, but reads only a sample of each large
   * grouping. Both may run at the same time.
   *
   * @param maxSampleBytes limits the sample of a result that was sent to the coordinator
   * @param filtersGroups whether it may run fragments of its own, which omit most groups
   */
  public RoundScheduler createSamplingScheduler(long maxSampleBytes, boolean filtersGroups) {
    return new RoundScheduler(
        scope, runner, execution, budget, OptionalLong.of(maxSampleBytes), filtersGroups);
  }

  /**
   * Runs every round, and returns the final plan. After a {@link ResultLostException}, another call
   * reuses the rounds that are not affected.
   */
  public Stage runRounds() {
    rounds.clear();
    return runStage(scope.query(), 0);
  }

  public List<RoundResult> getRounds() {
    return rounds.stream().sorted(Comparator.comparingInt(RoundResult::roundNumber)).toList();
  }

  private Stage runStage(PlanNode plan, int laterRoundCount) {
    List<GatherSite> sites = GatherSite.findSites(plan, scope.createPropertyDeriver());
    List<SiteResult> results =
        mapConcurrently(sites, site -> runSite(site, laterRoundCount, sites.size() == 1));
    Map<PlanNode, Source> sources = new HashMap<>();
    results.forEach(result -> sources.put(result.replacedNode(), result.relation()));
    return new Stage(
        plan,
        sources,
        results.stream().allMatch(SiteResult::isExact),
        scope,
        executor::executePlan);
  }

  private Stage runBroadcast(PlanNode.Broadcast broadcast, int laterRoundCount) {
    try {
      return runStage(broadcast.input(), laterRoundCount);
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

  private SiteResult runSite(GatherSite site, int laterRoundCount, boolean isAloneInStage) {
    List<PlanNode.Broadcast> broadcasts = site.getBroadcasts();
    List<Stage> stages =
        mapConcurrently(broadcasts, broadcast -> runBroadcast(broadcast, laterRoundCount + 1));
    Map<PlanNode, BroadcastResult> inputs = new HashMap<>();
    Map<Expression, Range> ranges = new HashMap<>();
    for (int index = 0; index < stages.size(); index++) {
      Stage stage = stages.get(index);
      List<Variable> outputs = broadcasts.get(index).getOutputs();
      BoundingContext context = stage.createContext(BoundingContext.ERROR_RATE);
      BoundedPlan input =
          Certainty.dropNeedlessBounds(
              context.materializePlan(stage.computeEstimates()), outputs, context);
      inputs.put(
          broadcasts.get(index),
          new BroadcastResult(input, stage.findCompletePartitions(), context));
      if (scope.needsEstimates()) {
        ranges.putAll(RangeEvaluator.measureRanges(input, outputs, context));
      }
    }
    NodePlan plan = NodePlan.createPlan(site, inputs, ranges, scope);
    BroadcastLimit.findLimit(site, plan, scope)
        .ifPresent(
            limit ->
                limit.checkRowCount(count -> runExtraRound(count, laterRoundCount), execution));
    boolean hasExactInputs = stages.stream().allMatch(Stage::isExact);
    if (filtersGroups) {
      Optional<SiteResult> filtered = runFilteredSite(site, plan, laterRoundCount);
      if (filtered.isPresent()) {
        return hasExactInputs ? filtered.get() : filtered.get().dropProofs();
      }
    }
    Optional<WindowShuffle> shuffle =
        WindowShuffle.findShuffle(site, plan, scope).filter(_ -> hasExactInputs);
    RowSample rowSample =
        shuffle.isPresent() ? RowSample.ALL : chooseRowSample(site, plan, laterRoundCount);
    GatherTask task = GatherTask.createTask(site, plan, scope, rowSample, filtersGroups);
    Fragment fragment =
        shuffle.map(window -> window.addRangeKeys(task.getFragment())).orElseGet(task::getFragment);
    // All fragments share one sample, which for any other would no longer be random.
    if (isAloneInStage
        && laterRoundCount == 0
        && stages.isEmpty()
        && task instanceof GroupGather groups) {
      runner.preferPartitions(groups.getPreferredPartitions());
    }

    long startNanos = System.nanoTime();
    // A round over replicated tables has no partial result, so ending it early can only fail.
    long deadlineNanos =
        site.isPartitioned()
            ? budget.getRoundEndNanos(startNanos, laterRoundCount)
            : budget.getExtendedEndNanos();
    CompletableFuture<FragmentResult> firstResult = runner.runFragment(fragment, deadlineNanos);
    if (maxSampleBytes.isPresent()
        && site.isPartitioned()
        && !fragment.rangeKeyIndexes().isEmpty()) {
      Optional<SiteResult> sampled =
          sampleSite(site, task, fragment, awaitResult(firstResult), GroupFilter.NONE);
      if (sampled.isPresent()) {
        return hasExactInputs ? sampled.get() : sampled.get().dropProofs();
      }
    }
    FragmentResult result =
        awaitResult(firstResult.thenCompose(DeduplicatingRunner::followReplacements));
    checkIncludedPartitions(site, result);
    PlanNode mergedRows = executor.readResult(fragment, result);

    ReceivedRows received =
        shuffle.isEmpty() || result.heldRows() == null
            ? new ReceivedRows(site.getReplacedNode(), mergedRows, rowSample)
            : shuffle
                .get()
                .reduceRows(
                    mergedRows,
                    isComplete(result)
                        ? Optional.empty()
                        : Optional.of(
                            SplitRowSampler.sampleHeldRows(
                                result.heldRows(),
                                site,
                                plan,
                                scope,
                                deadlineNanos - System.nanoTime())),
                    node ->
                        executeInTime(
                            node,
                            laterRoundCount == 0
                                ? budget.getExtendedEndNanos()
                                : budget.getGraceEndNanos(deadlineNanos)))
                .orElse(null);
    if (received == null) {
      return sampleSite(site, task, fragment, firstResult.join(), GroupFilter.NONE).orElseThrow();
    }
    PlanNode replacedNode = received.replacedNode();
    PlanNode rows = received.rows();
    Duration elapsedTime = Duration.ofNanos(System.nanoTime() - startNanos);
    rounds.add(
        new RoundResult(
            site.getRoundNumber(scope.createPropertyDeriver()),
            site.isPartitioned(),
            result,
            elapsedTime,
            rows instanceof PlanNode.Values values ? values.rows().rowCount() : 0,
            received.sample().skippedDataShare(),
            false));

    if (!replacedNode.equals(site.getReplacedNode())) {
      return new SiteResult(replacedNode, _ -> BoundedPlan.createCertain(rows), true);
    }
    if (hasExactInputs && isComplete(result) && task instanceof GroupGather groups) {
      SelectionRounds selection = new SelectionRounds(site, laterRoundCount, result);
      Source relation =
          groups.selectPercentiles(
              rows,
              scope.createContext(executor::executePlan, BoundingContext.ERROR_RATE),
              selection);
      return new SiteResult(replacedNode, relation, !selection.hasIncompleteRound);
    }
    GatherTask interpreter =
        received.sample().equals(rowSample)
            ? task
            : new RowGather(site, plan, scope, received.sample());
    Source relation =
        task instanceof GroupGather groups && rows instanceof PlanNode.Gather held
            ? new HeldGroupSource(
                groups,
                result,
                held,
                this::runReplicatedQuery,
                executor,
                scope.variables(),
                budget.deadlineNanos())
            : interpreter.interpretResult(result, rows, this::runReplicatedQuery);
    SiteResult interpreted =
        new SiteResult(
            replacedNode,
            relation,
            !site.isPartitioned() || (received.sample().share() == 1 && isComplete(result)));
    return hasExactInputs ? interpreted : interpreted.dropProofs();
  }

  /** Returns empty unless a {@link GroupFilter} leaves enough groups for estimates. */
  private Optional<SiteResult> runFilteredSite(
      GatherSite site, NodePlan plan, int laterRoundCount) {
    long targetCount = Math.max(1, maxSampleBytes.orElseThrow() / FILTER_BYTES_PER_GROUP);
    for (GroupFilter filter : GroupFilter.listFilters(site, plan, scope, targetCount)) {
      PlanNode.Aggregate aggregate = (PlanNode.Aggregate) site.root();
      GroupGather task = new GroupGather(site, aggregate, plan, scope, filter, true);
      FragmentResult result = runExtraRound(task.getFragment(), laterRoundCount);
      checkIncludedPartitions(site, result);
      if (result.heldRows() != null
          || filter.isSufficient(aggregate, result.partialResults(), targetCount)) {
        return sampleSite(site, task, task.getFragment(), result, filter);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns empty if the coordinator has the rows of all groups, and they are few; or if they are
   * held and have a percentile, which their sample cannot estimate.
   */
  private Optional<SiteResult> sampleSite(
      GatherSite site,
      GatherTask task,
      Fragment fragment,
      FragmentResult result,
      GroupFilter filter) {
    checkIncludedPartitions(site, result);
    if (result.heldRows() != null
        && site.root() instanceof PlanNode.Aggregate aggregate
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
    rounds.add(
        new RoundResult(
            site.getRoundNumber(scope.createPropertyDeriver()),
            true,
            result,
            Duration.ofNanos(System.nanoTime() - budget.startNanos()),
            sample.rows().rowCount(),
            1 - 1 / divisor,
            true));
    return Optional.of(
        new SiteResult(site.getReplacedNode(), task.interpretSample(result, sample), false));
  }

  private boolean isComplete(FragmentResult result) {
    return result.getCompletePartitions().cardinality() == scope.catalog().partitionCount();
  }

  /** The rounds that refine the histograms of a site whose first round counted every bucket. */
  private final class SelectionRounds implements PercentileSelector.RoundRunner {
    private final GatherSite site;
    private final int laterRoundCount;
    private final FragmentResult firstResult;
    private int roundCount;
    private boolean hasIncompleteRound;

    SelectionRounds(GatherSite site, int laterRoundCount, FragmentResult firstResult) {
      this.site = site;
      this.laterRoundCount = laterRoundCount;
      this.firstResult = firstResult;
    }

    @Override
    public Optional<Batch> runRound(PlanNode plan, PlanNode mergePlan, List<Batch> inputs) {
      Fragment fragment = scope.createFragment(plan, mergePlan, inputs);
      long startNanos = System.nanoTime();
      FragmentResult result =
          awaitResult(
              runner.runFragment(fragment, budget.getRoundEndNanos(startNanos, laterRoundCount)));
      if (!scope.needsEstimates()) {
        checkIncludedPartitions(site, result);
      }
      hasIncompleteRound = !isComplete(result);
      Optional<Batch> rows =
          hasIncompleteRound
              ? Optional.empty()
              : Optional.of(Engine.mergeResults(fragment, result.partialResults(), execution));

      rounds.add(
          new RoundResult(
              site.getRoundNumber(scope.createPropertyDeriver()) + ++roundCount,
              true,
              new FragmentResult(
                  List.of(),
                  firstResult.units(),
                  result.missingPartitions(),
                  result.executionCount(),
                  result.hedgeCount()),
              Duration.ofNanos(System.nanoTime() - startNanos),
              rows.map(Batch::rowCount).orElse(0),
              0,
              hasIncompleteRound));
      return rows;
    }
  }

  /** Returns empty if the answer may be approximate, and {@code plan} is too slow or too large. */
  private Optional<Batch> executeInTime(PlanNode plan, long endNanos) {
    if (!scope.needsEstimates()) {
      return Optional.of(executor.executePlan(plan));
    }
    try {
      return awaitResult(
          QueryThreads.startTask(() -> Optional.of(executor.executePlan(plan)))
              .completeOnTimeout(
                  Optional.empty(), endNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (SqlException error) {
      if (error.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw error;
      }
      return Optional.empty();
    }
  }

  /** Runs a fragment that precedes that of its site. */
  private FragmentResult runExtraRound(Fragment fragment, int laterRoundCount) {
    long endNanos = budget.getRoundEndNanos(System.nanoTime(), laterRoundCount + 1);
    return awaitResult(runner.runFragment(fragment, endNanos));
  }

  /** May run a round of its own, which counts the rows. */
  private RowSample chooseRowSample(GatherSite site, NodePlan plan, int laterRoundCount) {
    long startNanos = System.nanoTime();
    return SplitRowSampler.createSampler(
            site, plan, scope, budget.getRoundEndNanos(startNanos, laterRoundCount) - startNanos)
        .flatMap(
            sampler -> {
              Fragment count =
                  scope.createFragment(
                      sampler.createCountPlan(scope.variables()), null, plan.inputs());
              return sampler.chooseSample(runExtraRound(count, laterRoundCount), scope);
            })
        .orElse(RowSample.ALL);
  }

  private void checkIncludedPartitions(GatherSite site, FragmentResult result) {
    if (!site.isPartitioned()) {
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
              : "Increase cohash.deadline, retry later, or SET cohash.answer_mode = 'best_effort' for a labeled estimate.");
    }
  }

  /** Runs a plan that the answer can do without, so that any failure only yields no rows. */
  private Optional<Batch> runReplicatedQuery(PlanNode plan) {
    try {
      if (!Plans.containsMatch(plan, PlanNode.Scan.class::isInstance)) {
        return Optional.of(Engine.executePlan(plan, List.of(), execution));
      }
      long deadlineNanos = budget.getGraceEndNanos(System.nanoTime());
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
