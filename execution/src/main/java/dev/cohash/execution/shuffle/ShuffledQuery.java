package dev.cohash.execution.shuffle;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.query.ShuffleRunner;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.Answer;
import dev.cohash.execution.stage.RoundResult;
import dev.cohash.planner.shuffle.ShuffleChooser;
import dev.cohash.planner.shuffle.ShufflePlan;
import dev.cohash.planner.shuffle.ShufflePlanner;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers a query through hash and range exchanges, if it moves many rows and every partition
 * responds. In any other case the caller runs the query's usual plan, which can estimate.
 */
public final class ShuffledQuery {
  /** Builds the answer from the remaining plan or from pages of rows, and the rounds before. */
  public interface AnswerFactory<T> {
    Answer createAnswer(T rows, List<RoundResult> rounds);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ShuffledQuery.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MIN_LOGGED_TIME = Duration.ofSeconds(1);

  private final ShuffleContext context;
  private final ShuffleRunner runner;
  private final Runnable barrier;
  private final AnswerFactory<PlanNode> answers;
  private final @Nullable AnswerFactory<Iterator<Batch>> spooledAnswers;
  private final Map<PlanNode, Double> measuredRowCounts = new HashMap<>();

  /** Whether every partition responded to the last pilot. */
  private boolean hasAllPartitions = true;

  private volatile boolean isExchanging;

  /**
   * {@code barrier} runs before exchanges that may saturate the nodes. {@code spooledAnswers} is
   * null if the result must be in memory.
   */
  public ShuffledQuery(
      ShuffleContext context,
      ShuffleRunner runner,
      Runnable barrier,
      AnswerFactory<PlanNode> answers,
      @Nullable AnswerFactory<Iterator<Batch>> spooledAnswers) {
    this.answers = answers;
    this.spooledAnswers = spooledAnswers;
    this.context = context;
    this.runner = runner;
    this.barrier = barrier;
  }

  /** Returns empty unless the estimated and then the measured row counts call for an exchange. */
  public Optional<Answer> runIfLarge() {
    ShuffleChooser chooser = createChooser(runner.getCosts());
    return chooser.needsShuffle(_ -> OptionalDouble.empty())
            && chooser.needsShuffle(this::measureRowCount)
        ? runAttempts(chooser.planShuffle(false, this::findMeasuredRowCount))
        : Optional.empty();
  }

  /**
   * For a query that has failed for its size, against the estimates. Returns empty unless it has an
   * operator that an exchange can divide.
   */
  public Optional<Answer> runPessimistically() {
    ShufflePlan plan =
        createChooser(runner.getCosts().toPessimistic())
            .planShuffle(true, this::findMeasuredRowCount);
    return ShuffleExplainer.explainShuffle(plan).isEmpty() ? Optional.empty() : runAttempts(plan);
  }

  /** Returns whether exchanges are running. Any thread may call it. */
  public boolean isExchanging() {
    return isExchanging;
  }

  private ShuffleChooser createChooser(ShuffleCosts costs) {
    return new ShuffleChooser(
        context.plan(),
        context.catalog(),
        context.manifest(),
        costs,
        context.requiresExact(),
        spooledAnswers != null);
  }

  private Optional<Answer> runAttempts(ShufflePlan plan) {
    // Without a sample to answer from, a timeout is a more useful error than a size limit.
    Duration remainingTime =
        Duration.ofNanos(
            context.requiresExact()
                ? Long.MAX_VALUE
                : context.deadlineNanos() - context.getTimeNanos());
    double rowCount = plan.estimateMaxRowCount();
    if (plan.costs().isExcessive(rowCount, remainingTime)) {
      return Optional.empty();
    }
    // The rounds that follow the exchanges can end with a sample, if they are left some time.
    long endNanos =
        !context.requiresExact()
                && findPartitionedScan(ShuffleExplainer.planFinalStage(plan)).isPresent()
            ? context.deadlineNanos() - remainingTime.toNanos() / 2
            : context.deadlineNanos();
    Optional<Supplier<Answer>> finalStage;
    isExchanging = true;
    try {
      boolean isLight = plan.costs().isLight(rowCount, remainingTime);
      if (hasAllPartitions && !isLight) {
        barrier.run();
      }
      finalStage =
          repeatAttempts(plan, endNanos, isLight && plan.costs().isExcessiveBroadcast(rowCount));
    } catch (SqlException error) {
      boolean isAvoidable =
          error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
              || SqlException.isDiskFailure(error);
      if (context.requiresExact() || !isAvoidable) {
        throw error;
      }
      return Optional.empty();
    } finally {
      isExchanging = false;
    }
    return finalStage.map(Supplier::get);
  }

  /**
   * Returns empty if the answer may be approximate, and a partition does not respond.
   *
   * @param skipsFirstPilot whether the first attempt starts without a response of every partition.
   *     Among thousands, one is often too late for a pilot.
   */
  private Optional<Supplier<Answer>> repeatAttempts(
      ShufflePlan plan, long endNanos, boolean skipsFirstPilot) {
    boolean hasRecentPilot = !measuredRowCounts.isEmpty();
    Duration delay = MIN_RETRY_DELAY;
    for (boolean needsPilot = !skipsFirstPilot; ; needsPilot = true) {
      if (needsPilot && !context.requiresExact()) {
        if (!hasRecentPilot) {
          findPartitionedScan(context.plan().root()).ifPresent(this::countRows);
        }
        if (!hasAllPartitions) {
          return Optional.empty();
        }
      }
      try {
        return Optional.of(runAttempt(plan, endNanos));
      } catch (ResultLostException loss) {
        if (endNanos - context.getTimeNanos() < delay.toNanos()) {
          throw ShuffleContext.createTimeoutError(requireNonNull(loss.getMessage()));
        }
        LOG.info("A shuffle starts again, because {}", loss.getMessage());
      }
      hasRecentPilot = false;
      Uninterruptibles.sleepUninterruptibly(delay);
      delay = Comparators.min(delay.multipliedBy(2), MAX_RETRY_DELAY);
    }
  }

  /** Runs the exchanges, and returns the rest of the query. */
  private Supplier<Answer> runAttempt(ShufflePlan plan, long endNanos) {
    long startNanos = context.getTimeNanos();
    Shuffle shuffle = runner.openShuffle();
    ShuffleStages stages = new ShuffleStages(context.withDeadline(endNanos), shuffle);
    try (shuffle) {
      PlanNode finalPlan = ShufflePlanner.shuffleOperators(plan, stages);
      ResultStream stream = stages.findResultStream();
      if (stream == null) {
        return () -> answers.createAnswer(finalPlan, stages.getRounds());
      }
      Answer answer =
          requireNonNull(spooledAnswers)
              .createAnswer(stream.openPlan(finalPlan), stages.getRounds());
      return () -> answer;
    } finally {
      Duration elapsedTime = Duration.ofNanos(context.getTimeNanos() - startNanos);
      if (elapsedTime.compareTo(MIN_LOGGED_TIME) >= 0) {
        LOG.info(
            "A shuffle took {} ms, from {} ms before the deadline: {}",
            elapsedTime.toMillis(),
            Duration.ofNanos(context.deadlineNanos() - startNanos).toMillis(),
            stages.formatStepTimes());
      }
    }
  }

  /** A Gather that waits for a broadcast is too costly to measure. */
  private OptionalDouble measureRowCount(PlanNode.Gather gather) {
    if (hasAllPartitions && !Plans.containsMatch(gather, PlanNode.Broadcast.class::isInstance)) {
      measuredRowCounts.computeIfAbsent(
          Plans.renumberVariables(gather), _ -> countRows(gather.input()));
    }
    return findMeasuredRowCount(gather);
  }

  private OptionalDouble findMeasuredRowCount(PlanNode.Gather gather) {
    Double rowCount = measuredRowCounts.get(Plans.renumberVariables(gather));
    return rowCount == null ? OptionalDouble.empty() : OptionalDouble.of(rowCount);
  }

  private Optional<PlanNode> findPartitionedScan(PlanNode plan) {
    return Streams.stream(Traverser.forTree(PlanNode::getInputs).breadthFirst(plan))
        .filter(
            node ->
                node instanceof PlanNode.Scan scan
                    && !context.catalog().getTable(scan.tableId()).isReplicated())
        .findFirst();
  }

  /** Extrapolates the row count of {@code rows}, a plan for the partitions, from a pilot. */
  private double countRows(PlanNode rows) {
    Variable rowCount = context.plan().variables().createVariable("row_count", DataType.BIGINT);
    PlanNode count =
        new PlanNode.Aggregate(
            new PlanNode.ForEachPartition(rows, List.of()),
            List.of(),
            List.of(AggregateCall.createCall(rowCount, AggregateFunction.COUNT)));
    FragmentResult result =
        context.runPilot(context.createScope(count).createFragment(count, null, List.of()));
    hasAllPartitions =
        result.includedPartitions().cardinality() == context.catalog().partitionCount();
    return result.partialResults().stream()
            .flatMap(batch -> batch.toRows().stream())
            .mapToDouble(row -> (Long) requireNonNull(row.getFirst()))
            .sum()
        / context.getCountedShare(result);
  }
}
