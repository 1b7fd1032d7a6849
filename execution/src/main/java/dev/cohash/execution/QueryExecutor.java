package dev.cohash.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.Hints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.ResultSpooler;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.query.ShuffleRunner;
import dev.cohash.dispatch.wave.ExecutionPhase;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerBuilder;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.AnswerShape;
import dev.cohash.estimation.ResultSample;
import dev.cohash.estimation.RoundStatistics;
import dev.cohash.estimation.VersionStatus;
import dev.cohash.estimation.round.FamilyHashes;
import dev.cohash.estimation.round.PlanExplainer;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.StageEstimator;
import dev.cohash.execution.shuffle.ShuffleContext;
import dev.cohash.execution.shuffle.ShuffleExplainer;
import dev.cohash.execution.shuffle.ShuffledQuery;
import dev.cohash.execution.stage.RoundResult;
import dev.cohash.execution.stage.StageScheduler;
import dev.cohash.planner.shuffle.ShuffleChooser;
import dev.cohash.planner.stage.StagePlanner;
import dev.cohash.planner.stage.StatisticsCost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs planned queries and labels their answers. */
public final class QueryExecutor {
  /** A final plan over fewer rows would gain nothing from a sample. */
  private static final int MIN_LARGE_ROW_COUNT = 256;

  private final QueryPlan plan;
  private final QueryEnvironment environment;
  private final AnswerShape shape;
  private final Supplier<StageScheduler> scheduler;

  /** That of the plan, or of what remains of it after its exchanges. */
  private volatile Supplier<StageScheduler> currentScheduler;

  private volatile Runnable exchangeBarrier = () -> {};
  private volatile BooleanSupplier isExchanging = () -> false;
  private volatile ExecutionPhase phase = ExecutionPhase.OTHER;

  /** Prepares one execution of a planned query. */
  public QueryExecutor(QueryPlan plan, QueryEnvironment environment) {
    this.plan = plan;
    this.environment = environment;
    this.shape = AnswerShape.deriveShape(plan, environment.answerMode());
    scheduler = Suppliers.memoize(() -> createScheduler(plan.root()));
    currentScheduler = scheduler;
  }

  /** Returns the phase of {@link #computeAnswer}. Any thread may call it. */
  public ExecutionPhase getPhase() {
    return phase;
  }

  /** Sets a call that may block, and that precedes the first exchange of this execution. */
  void setExchangeBarrier(Runnable barrier) {
    exchangeBarrier = barrier;
  }

  /** Returns the columns of the answer to {@code plan}, which need not have been planned. */
  public static List<ResultColumn> describeColumns(QueryPlan plan, AnswerMode mode) {
    return AnswerShape.deriveShape(plan, mode).getDescriptions();
  }

  /** Returns whether the answer to {@code plan} may come from a part of the data. */
  public static boolean allowsApproximation(QueryPlan plan, AnswerMode mode) {
    return plan.readsUserTable() && AnswerShape.deriveShape(plan, mode).allowsApproximation();
  }

  /**
   * Runs the query, blocking until its answer is ready. A plan without a Gather runs locally.
   *
   * @throws SqlException with SQLSTATE 53000 if fewer than 1% of the partitions answer, or if the
   *     answer mode requires an exact answer and there is none
   */
  public Answer computeAnswer() {
    if (plan.readsUserTable() && !shape.allowsApproximation()) {
      checkVersionComplete();
    }
    if (broadcastsPartitions()) {
      phase = ExecutionPhase.BROADCASTING;
    }
    ShuffledQuery shuffled =
        environment.runner().findShuffleRunner().map(this::createShuffledQuery).orElse(null);
    if (shuffled == null) {
      return gatherAnswer();
    }

    isExchanging = shuffled::isExchanging;
    return shuffled.runIfLarge().orElseGet(this::gatherAnswer);
  }

  private boolean broadcastsPartitions() {
    return Plans.containsMatch(
        plan.root(),
        node -> node instanceof PlanNode.Broadcast && readsPartitions(node, environment.catalog()));
  }

  /**
   * Returns whether {@link #computeExactAnswer} is much faster than {@link #computeAnswer}, and
   * moves so few rows that both can run at once.
   */
  boolean prefersExactAttempt() {
    ShuffleRunner runner = environment.runner().findShuffleRunner().orElse(null);
    return runner != null
        && createLabel(List.of()).isExact()
        && !broadcastsPartitions()
        && StatisticsCost.dominatesQuery(plan, environment.catalog(), environment.manifest())
        && !new ShuffleChooser(
                plan, environment.catalog(), environment.manifest(), runner.getCosts(), true, false)
            .needsShuffle(_ -> OptionalDouble.empty());
  }

  /**
   * Runs the query without the statistics for intervals.
   *
   * @throws SqlException with SQLSTATE 53000 if any bucket is missing
   */
  Answer computeExactAnswer() {
    Answer answer =
        gatherAnswer(Suppliers.memoize(() -> createScheduler(plan.root(), false)), List.of());
    if (!requireNonNull(answer.label()).isExact()) {
      throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "the answer is not exact");
    }
    return answer;
  }

  /**
   * Runs the query with exchanges wherever they can divide an operator, after another executor of
   * it has failed with {@code sizeError}. Throws that error if they cannot.
   */
  public Answer retryWithExchanges(SqlException sizeError) {
    ShuffledQuery shuffled =
        environment
            .runner()
            .findShuffleRunner()
            .map(this::createShuffledQuery)
            .orElseThrow(() -> sizeError);
    isExchanging = shuffled::isExchanging;
    phase = ExecutionPhase.BROADCASTING; // The first wave is as urgent.
    return shuffled.runPessimistically().orElseThrow(() -> sizeError);
  }

  private ShuffledQuery createShuffledQuery(ShuffleRunner runner) {
    ResultSpooler spooler = environment.spooler();
    return new ShuffledQuery(
        createShuffleContext(),
        runner,
        exchangeBarrier,
        (root, rounds) -> gatherAnswer(Suppliers.memoize(() -> createScheduler(root)), rounds),
        spooler == null || !createLabel(List.of()).isExact()
            ? null
            : (pages, rounds) ->
                createBuilder()
                    .spoolAnswer(
                        pages,
                        createLabel(rounds),
                        rounds.stream().map(RoundResult::toStatistics).toList(),
                        spooler));
  }

  private AnswerBuilder createBuilder() {
    return new AnswerBuilder(
        plan,
        environment.answerMode(),
        shape,
        environment.maxMissingGroups(),
        environment.executionContext());
  }

  private ShuffleContext createShuffleContext() {
    return new ShuffleContext(
        plan,
        environment.catalog(),
        environment.manifest(),
        environment.runner(),
        environment.executionContext(),
        environment.deadlineNanos(),
        !shape.allowsApproximation());
  }

  /** Runs the plan as it is, with only gathers and broadcasts. */
  private Answer gatherAnswer() {
    return gatherAnswer(scheduler, List.of());
  }

  private Answer gatherAnswer(Supplier<StageScheduler> stages, List<RoundResult> earlierRounds) {
    currentScheduler = stages;
    while (true) {
      try {
        StageEstimator stage = stages.get().runRounds();
        List<RoundResult> rounds = new ArrayList<>(earlierRounds);
        stages
            .get()
            .getRounds()
            .forEach(round -> rounds.add(round.addEarlierRounds(earlierRounds.size())));
        phase =
            shape.allowsApproximation() && rounds.stream().anyMatch(QueryExecutor::isLarge)
                ? ExecutionPhase.LARGE_FINAL_PLAN
                : ExecutionPhase.OTHER;
        return createAnswer(stage, rounds, false);
      } catch (ResultLostException _) {
        // The next pass reads the replacement. Closing the query ends this loop with an error.
      } catch (SqlException error) {
        return answerWithoutBounds(
            error,
            Stream.concat(earlierRounds.stream(), stages.get().getRounds().stream()).toList());
      }
    }
  }

  /**
   * Bounds are doubles, so they may overflow where the exact query does not. Throws {@code error}
   * unless it is such an overflow, after {@code rounds} that lack data.
   */
  private Answer answerWithoutBounds(SqlException error, List<RoundResult> rounds) {
    if (!TypeLimits.isDoubleRangeError(error)
        || !plan.readsUserTable()
        || createLabel(rounds).isExact()) {
      throw error;
    }
    return createBuilder()
        .createEmptyAnswer(
            createLabel(rounds), rounds.stream().map(RoundResult::toStatistics).toList());
  }

  /**
   * Answers from a sample of each large grouping, in case {@link #computeAnswer}, whose rounds it
   * shares, cannot merge and bound all groups in time. Returns empty if the query has no large
   * grouping, or must be exact. See journal/fallback-answer.md.
   */
  public Optional<Answer> computeFallback(long maxSampleBytes) {
    if (!plan.readsUserTable() || !shape.allowsApproximation() || isExchanging.getAsBoolean()) {
      return Optional.empty();
    }
    StageScheduler sampling = currentScheduler.get().createSamplingScheduler(maxSampleBytes, false);
    try {
      StageEstimator stage = sampling.runRounds();
      List<RoundResult> rounds = sampling.getRounds();
      return rounds.stream().anyMatch(round -> round.isGroupSample() && round.rowCount() > 0)
          ? Optional.of(createAnswer(stage, rounds, false))
          : Optional.empty();
    } catch (SqlException error) {
      return Optional.of(answerWithoutBounds(error, sampling.getRounds()));
    }
  }

  /**
   * As {@link #computeAnswer}, for a query that may be approximate and reads few partitions. Of a
   * grouping with over {@code maxSampleBytes}, it reads a sample, which the nodes may select.
   *
   * @param prefersHardBounds whether an answer from such a sample has only the bounds that hold for
   *     certain, which take one pass of the final plan instead of several
   */
  public Answer computeSmallestAnswer(long maxSampleBytes, boolean prefersHardBounds) {
    StageScheduler sampling = scheduler.get().createSamplingScheduler(maxSampleBytes, true);
    try {
      StageEstimator stage = sampling.runRounds();
      List<RoundResult> rounds = sampling.getRounds();
      List<RoundResult> sampled = rounds.stream().filter(RoundResult::isGroupSample).toList();
      if (sampled.isEmpty() || sampled.stream().anyMatch(round -> round.rowCount() > 0)) {
        return createAnswerInTime(stage, rounds, prefersHardBounds && !sampled.isEmpty());
      }
    } catch (ResultLostException _) {
      // computeAnswer reads the replacement.
    } catch (SqlException error) {
      return answerWithoutBounds(error, sampling.getRounds());
    }
    return computeAnswer();
  }

  /**
   * The final stage of a ranking or a percentile reads all groups, which has no partial result. If
   * that outlasts the deadline although the partitions have responded, only the label is returned.
   */
  private Answer createAnswerInTime(
      StageEstimator stage, List<RoundResult> rounds, boolean hasHardBounds) {
    AnswerLabel label = createLabel(rounds);
    if (label.isExact()
        || rounds.stream()
            .noneMatch(
                round ->
                    round.sample().isComplete() && (round.isGroupSample() || isLarge(round)))) {
      return createAnswer(stage, rounds, hasHardBounds);
    }
    List<RoundStatistics> statistics = rounds.stream().map(RoundResult::toStatistics).toList();
    return QueryFutures.awaitResult(
        QueryThreads.forkTask(() -> createAnswer(stage, rounds, hasHardBounds))
            .completeOnTimeout(
                createBuilder().createEmptyAnswer(label, statistics),
                new QueryBudget(environment.runner().getTimeNanos(), environment.deadlineNanos())
                        .getExtendedEndNanos()
                    - environment.runner().getTimeNanos(),
                TimeUnit.NANOSECONDS));
  }

  /** Returns whether the query has a percentile, which {@link #computeFallback} cannot estimate. */
  public boolean hasPercentile() {
    return Plans.containsMatch(
        plan.root(),
        node ->
            node instanceof PlanNode.Aggregate aggregate
                && aggregate.calls().stream()
                    .map(AggregateCall::function)
                    .anyMatch(
                        function ->
                            function == AggregateFunction.PERCENTILE_CONT
                                || function == AggregateFunction.PERCENTILE_DISC));
  }

  /** Returns the lines of EXPLAIN for a planned query: its plan, rounds and bounds. */
  public static List<String> explainQuery(
      QueryPlan plan, Catalog catalog, Manifest manifest, AnswerMode mode, ShuffleCosts costs) {
    boolean needsEstimates = AnswerShape.deriveShape(plan, mode).allowsApproximation();
    QueryScope scope =
        new QueryScope(plan.root(), plan.variables(), catalog, manifest, needsEstimates);
    List<String> lines =
        new ArrayList<>(
            PlanExplainer.explainQuery(
                plan, StagePlanner.planStages(plan.root(), scope.createPropertyDeriver()), scope));
    ShuffleChooser chooser =
        new ShuffleChooser(plan, catalog, manifest, costs, !needsEstimates, true);
    if (chooser.needsShuffle(_ -> OptionalDouble.empty())) {
      lines.addAll(
          ShuffleExplainer.explainShuffle(chooser.planShuffle(false, _ -> OptionalDouble.empty())));
    }
    return lines;
  }

  private StageScheduler createScheduler(PlanNode distributed) {
    return createScheduler(distributed, shape.allowsApproximation());
  }

  private StageScheduler createScheduler(PlanNode distributed, boolean needsEstimates) {
    PlanNode root =
        needsEstimates
            ? new FamilyHashes(environment.catalog(), environment.manifest(), plan.variables())
                .addFamilyHashes(distributed)
            : distributed;
    QueryScope scope =
        new QueryScope(
            root, plan.variables(), environment.catalog(), environment.manifest(), needsEstimates);
    return new StageScheduler(
        scope, environment.runner(), environment.executionContext(), environment.deadlineNanos());
  }

  /** Returns whether {@code root} scans a table that is not replicated. */
  public static boolean readsPartitions(PlanNode root, Catalog catalog) {
    return Plans.containsMatch(
        root,
        node ->
            node instanceof PlanNode.Scan scan && !catalog.getTable(scan.tableId()).isReplicated());
  }

  private static boolean isLarge(RoundResult round) {
    return round.isPartitioned()
        && (round.rowCount() >= MIN_LARGE_ROW_COUNT || round.result().heldRows() != null);
  }

  private void checkVersionComplete() {
    VersionStatus status = environment.versionStatus();
    if (!status.hasQuorum()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "no quorum confirms that load version %d is the latest; an exact answer needs one"
              .formatted(environment.manifest().loadVersion()),
          status.quorumHint() + " " + Hints.ACCEPT_ESTIMATES);
    }
    if (status.incompletePartitionCount() > 0) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%d partitions have lost rows; an exact answer needs all"
              .formatted(status.incompletePartitionCount()),
          "An administrator can reload them and run ACCEPT PARTITIONS; see docs/operations.md.");
    }
  }

  private Answer createAnswer(
      StageEstimator stage, List<RoundResult> rounds, boolean hasHardBounds) {
    return createBuilder()
        .createAnswer(
            stage,
            createLabel(rounds),
            rounds.stream().map(RoundResult::toStatistics).toList(),
            hasHardBounds);
  }

  /**
   * The label describes the fragment that contributes the least data. Each fragment is estimated
   * from its own partitions, so it does not matter how many of them the fragments have in common.
   */
  private AnswerLabel createLabel(List<RoundResult> rounds) {
    int partitionCount = environment.catalog().partitionCount();
    List<RoundStatistics> partitioned =
        rounds.stream().filter(RoundResult::isPartitioned).map(RoundResult::toStatistics).toList();
    Optional<RoundStatistics> smallest =
        partitioned.stream()
            .min(
                Comparator.comparingDouble(
                        (RoundStatistics round) ->
                            round.countedBucketCount() * round.resultSample().share())
                    .thenComparing(round -> round.resultSample().isComplete()));
    return new AnswerLabel(
        partitioned.stream()
            .mapToInt(RoundStatistics::includedPartitionCount)
            .min()
            .orElse(partitionCount),
        partitionCount,
        smallest.map(RoundStatistics::countedBucketCount).orElse(partitionCount * Buckets.COUNT),
        smallest.map(RoundStatistics::resultSample).orElse(ResultSample.COMPLETE),
        smallest.map(RoundStatistics::missingPartitionCounts).orElse(Map.of()),
        environment.manifest().loadVersion(),
        environment.versionStatus(),
        environment.versionStatus().incompletePartitionCount() > 0);
  }
}
