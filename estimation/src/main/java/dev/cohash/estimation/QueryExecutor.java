package dev.cohash.estimation;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.round.PlanExplainer;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.RoundResult;
import dev.cohash.estimation.round.RoundScheduler;
import dev.cohash.estimation.round.SelfJoins;
import dev.cohash.estimation.round.Stage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs planned queries and labels their answers. */
public final class QueryExecutor {
  /** A final plan over fewer rows would gain nothing from a sample. */
  private static final int MIN_LARGE_ROW_COUNT = 256;

  private final QueryPlan plan;
  private final QueryEnvironment environment;
  private final AnswerShape shape;
  private final Supplier<RoundScheduler> scheduler = Suppliers.memoize(this::createScheduler);
  private volatile ExecutionPhase phase;

  /** Prepares one execution of a planned query. */
  public QueryExecutor(QueryPlan plan, QueryEnvironment environment) {
    this.plan = plan;
    this.environment = environment;
    this.shape = AnswerShape.deriveShape(plan, environment.answerMode());
    if (!shape.allowsApproximation() || !readsPartitions(plan.root())) {
      phase = ExecutionPhase.IRREDUCIBLE;
    } else if (Plans.containsMatch(
        plan.root(), node -> node instanceof PlanNode.Broadcast && readsPartitions(node))) {
      phase = ExecutionPhase.BROADCASTING;
    } else {
      phase = ExecutionPhase.GATHERING;
    }
  }

  /** Returns the phase of {@link #computeAnswer}. Any thread may call it. */
  public ExecutionPhase getPhase() {
    return phase;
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
    while (true) {
      try {
        Stage stage = scheduler.get().runRounds();
        List<RoundResult> rounds = scheduler.get().getRounds();
        phase =
            shape.allowsApproximation() && rounds.stream().anyMatch(QueryExecutor::isLarge)
                ? ExecutionPhase.LARGE_FINAL_PLAN
                : ExecutionPhase.IRREDUCIBLE;
        return createAnswer(stage, rounds, false);
      } catch (ResultLostException _) {
        // The next pass reads the replacement. Closing the query ends this loop with an error.
      }
    }
  }

  /**
   * Answers from a sample of each large grouping, in case {@link #computeAnswer}, whose rounds it
   * shares, cannot merge and bound all groups in time. Returns empty if the query has no large
   * grouping, or must be exact. See journal/fallback-answer.md.
   */
  public Optional<Answer> computeFallback(long maxSampleBytes) {
    if (!plan.readsUserTable() || !shape.allowsApproximation()) {
      return Optional.empty();
    }
    RoundScheduler sampling = scheduler.get().createSamplingScheduler(maxSampleBytes, false);
    Stage stage = sampling.runRounds();
    List<RoundResult> rounds = sampling.getRounds();
    return rounds.stream().anyMatch(round -> round.isDiscarded() && round.rowCount() > 0)
        ? Optional.of(createAnswer(stage, rounds, false))
        : Optional.empty();
  }

  /**
   * As {@link #computeAnswer}, for a query that may be approximate and reads few partitions. Of a
   * grouping with over {@code maxSampleBytes}, it reads a sample, which the nodes may select.
   *
   * @param prefersHardBounds whether an answer from such a sample has only the bounds that hold for
   *     certain, which take one pass of the final plan instead of several
   */
  public Answer computeSmallestAnswer(long maxSampleBytes, boolean prefersHardBounds) {
    RoundScheduler sampling = scheduler.get().createSamplingScheduler(maxSampleBytes, true);
    try {
      Stage stage = sampling.runRounds();
      List<RoundResult> rounds = sampling.getRounds();
      List<RoundResult> sampled = rounds.stream().filter(RoundResult::isDiscarded).toList();
      if (sampled.isEmpty() || sampled.stream().anyMatch(round -> round.rowCount() > 0)) {
        return createAnswer(stage, rounds, prefersHardBounds && !sampled.isEmpty());
      }
    } catch (ResultLostException _) {
      // computeAnswer reads the replacement.
    }
    return computeAnswer();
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
      QueryPlan plan, Catalog catalog, Manifest manifest, AnswerMode mode) {
    boolean needsEstimates = AnswerShape.deriveShape(plan, mode).allowsApproximation();
    return PlanExplainer.explainQuery(
        plan, new QueryScope(plan.root(), plan.variables(), catalog, manifest, needsEstimates));
  }

  private RoundScheduler createScheduler() {
    PlanNode root =
        shape.allowsApproximation()
            ? new SelfJoins(environment.catalog(), environment.manifest(), plan.variables())
                .addFamilyHashes(plan.root())
            : plan.root();
    QueryScope scope =
        new QueryScope(
            root,
            plan.variables(),
            environment.catalog(),
            environment.manifest(),
            shape.allowsApproximation());
    return new RoundScheduler(
        scope, environment.runner(), environment.executionContext(), environment.deadlineNanos());
  }

  private boolean readsPartitions(PlanNode root) {
    return Plans.containsMatch(
        root,
        node ->
            node instanceof PlanNode.Scan scan
                && !environment.catalog().getTable(scan.tableId()).isReplicated());
  }

  private static boolean isLarge(RoundResult round) {
    return round.isPartitioned()
        && (round.rowCount() >= MIN_LARGE_ROW_COUNT || round.result().heldRows() != null);
  }

  private Answer createAnswer(Stage stage, List<RoundResult> rounds, boolean hasHardBounds) {
    BoundedPlan result = hasHardBounds ? stage.computeHardBounds() : stage.computeEstimates();
    AnswerLabel label = createLabel(rounds, false);
    Batch rows;
    List<String> rowStatuses = List.of();
    double relativeError = 0;
    double medianError = 0;
    if (label.isExact() || !plan.readsUserTable()) {
      Batch values =
          stage
              .createContext(0)
              .executePlan(Plans.selectOutputs(result.node(), plan.root().getOutputs()));
      rows =
          assembleRows(
              label,
              values.rowCount(),
              column ->
                  column.role() == ColumnRole.STATUS
                      ? repeatValue(
                          DataType.TEXT, RowStatus.PRESENT.getSqlName(), values.rowCount())
                      : values.columns().get(column.outputIndex()));
    } else {
      ApproximateRows approximation =
          new ApproximateRows(plan, shape, stage, result, hasHardBounds);
      AnswerColumns columns = approximation.collectRows(environment.maxMissingGroups());
      label = createLabel(rounds, approximation.mayMissRows());
      relativeError = approximation.getRelativeError();
      medianError = approximation.getMedianError();
      if (columns.getRowCount() == 0) {
        columns.appendNullRow();
      }
      rows = assembleRows(label, columns.getRowCount(), columns::buildColumn);
      if (environment.answerMode() == AnswerMode.EXPLICIT) {
        rowStatuses = columns.getStatuses();
      }
    }
    return new Answer(
        shape.getDescriptions(),
        rows,
        plan.readsUserTable() ? label : null,
        new AnswerLayout(AnswerShape.classifyColumns(plan), rowStatuses),
        rounds.stream().map(QueryExecutor::summarizeRound).toList(),
        relativeError,
        medianError);
  }

  private void checkVersionComplete() {
    VersionStatus status = environment.versionStatus();
    if (!status.hasQuorum()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "no quorum confirms that load version %d is the latest; an exact answer needs one"
              .formatted(environment.manifest().loadVersion()),
          "Retry, connect to another coordinator, or SET cohash.answer_mode = 'best_effort'.");
    }
    if (status.incompletePartitionCount() > 0) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%d partitions have lost rows; an exact answer needs all"
              .formatted(status.incompletePartitionCount()),
          "An administrator can reload them and run ACCEPT PARTITIONS; see docs/operations.md.");
    }
  }

  /**
   * The label describes the fragment that counted the fewest buckets. Each fragment is estimated
   * from its own partitions, so it does not matter how many of them the fragments have in common.
   */
  private AnswerLabel createLabel(List<RoundResult> rounds, boolean groupsPossiblyMissing) {
    int partitionCount = environment.catalog().partitionCount();
    List<RoundStatistics> partitioned =
        rounds.stream()
            .filter(RoundResult::isPartitioned)
            .map(QueryExecutor::summarizeRound)
            .toList();
    Optional<RoundStatistics> smallest =
        partitioned.stream().min(Comparator.comparingInt(RoundStatistics::countedBucketCount));
    return new AnswerLabel(
        partitioned.stream()
            .mapToInt(RoundStatistics::includedPartitionCount)
            .min()
            .orElse(partitionCount),
        partitionCount,
        smallest.map(RoundStatistics::countedBucketCount).orElse(partitionCount * Buckets.COUNT),
        smallest.map(RoundStatistics::missingPartitionCounts).orElse(Map.of()),
        environment.manifest().loadVersion(),
        environment.versionStatus(),
        groupsPossiblyMissing || environment.versionStatus().incompletePartitionCount() > 0);
  }

  /** {@code rowColumns} supplies the columns that vary by row. */
  private Batch assembleRows(
      AnswerLabel label, int rowCount, Function<AnswerShape.Column, Vector> rowColumns) {
    long labelCount =
        shape.columns().stream().filter(column -> column.role().getLabelType() != null).count();
    ExecutionContext context = environment.executionContext();
    new ExecutionLimits(context.cancellation(), context.memory())
        .reserveBytes(Long.BYTES * labelCount * rowCount);
    List<Vector> vectors = new ArrayList<>();
    for (AnswerShape.Column column : shape.columns()) {
      Object constant =
          switch (column.role()) {
            case VALUE, LOW, HIGH, STATUS -> null;
            case ANSWER -> label.getAnswerKind();
            case GROUPS_POSSIBLY_MISSING -> label.groupsPossiblyMissing();
            case PARTITIONS_INCLUDED -> (long) label.includedPartitionCount();
            case PARTITIONS_TOTAL -> (long) label.totalPartitionCount();
            case LOAD_VERSION -> label.loadVersion();
            case PERCENT_INCLUDED -> (long) label.getIncludedPercent();
          };
      vectors.add(
          constant == null
              ? rowColumns.apply(column)
              : repeatValue(column.description().type(), constant, rowCount));
    }
    return new Batch(
        shape.getDescriptions().stream().map(ResultColumn::type).toList(), vectors, rowCount);
  }

  private static Vector repeatValue(DataType type, Object value, int rowCount) {
    Batch single = Batch.fromRows(List.of(type), List.of(List.of(value)));
    return single.columns().getFirst() instanceof TextVector text
        ? new TextVector(new int[rowCount], null, text.dictionary())
        : single.selectRows(new int[rowCount]).columns().getFirst();
  }

  private static RoundStatistics summarizeRound(RoundResult round) {
    FragmentResult result = round.result();
    Map<MissingReason, Integer> missingCounts = new EnumMap<>(MissingReason.class);
    result
        .missingPartitions()
        .forEach((reason, partitions) -> missingCounts.put(reason, partitions.cardinality()));
    boolean lacksNoBucket = missingCounts.values().stream().allMatch(count -> count == 0);
    if (round.skippedDataShare() > 0 || (round.isDiscarded() && lacksNoBucket)) {
      missingCounts.merge(
          MissingReason.SAMPLED, result.getCompletePartitions().cardinality(), Integer::sum);
    }
    missingCounts.values().removeIf(count -> count == 0);
    // A partly read partition is both included and missing.
    BitSet requested = round.isPartitioned() ? result.includedPartitions() : new BitSet();
    Maps.filterKeys(result.missingPartitions(), reason -> reason != MissingReason.SAMPLED)
        .values()
        .forEach(requested::or);
    return new RoundStatistics(
        round.roundNumber(),
        round.elapsedTime(),
        requested.cardinality(),
        round.isPartitioned() ? result.includedPartitions().cardinality() : 0,
        Math.max(
            0,
            (int)
                    (result.units().stream().mapToInt(SamplingUnit::bucketCount).sum()
                        * (1 - round.skippedDataShare()))
                - (round.isDiscarded() ? 1 : 0)),
        missingCounts,
        result.executionCount(),
        result.hedgeCount(),
        round.rowCount(),
        result.heldRows() == null ? 0 : result.heldRows().getRangeCount());
  }
}
