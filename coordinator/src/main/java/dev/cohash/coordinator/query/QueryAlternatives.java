package dev.cohash.coordinator.query;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.coordinator.query.OverloadDetector.Load;
import dev.cohash.dispatch.coordinator.DispatchedQuery;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.engine.GroupSampler;
import dev.cohash.estimation.Answer;
import dev.cohash.execution.ExecutionPhase;
import dev.cohash.execution.QueryExecutor;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The requested execution of a query, and that on its smallest sample. Thread-safe. */
final class QueryAlternatives implements PlanThreads.Alternatives<Answer>, AutoCloseable {
  interface ExecutorFactory {
    /** {@code maxMissingGroups} can only lower the session's limit. */
    QueryExecutor createExecutor(DispatchedQuery query, int maxMissingGroups);
  }

  /** Above the 1% that an answer needs, so that one late partition does not cause a refusal. */
  static final double SMALLEST_SAMPLE_PERCENT = 1.25;

  private static final Goal SMALLEST_GOAL = new Goal(false, 0, Goal.PILOT.maxShare());

  /**
   * Under a high load or a short timeout, an answer has fewer groups to bound and fewer rows to
   * send.
   */
  private static final long URGENT_SAMPLE_BYTES = GroupSampler.DEFAULT_BYTE_COUNT / 16;

  private static final int URGENT_MISSING_GROUP_COUNT = 1;

  private final QueryBudget budget;
  private final DispatchedQuery requested;
  private final QueryExecutor executor;
  private final Supplier<DispatchedQuery> smallestFactory;
  private final ExecutorFactory executorFactory;
  private final OverloadDetector overload;
  private final OverloadDetector.OpenQuery openQuery;
  private @Nullable DispatchedQuery smallest;
  private boolean isCanceled;
  private boolean isShed;

  /**
   * @param requested is closed by the caller
   * @param smallestFactory opens the query on its smallest sample
   */
  QueryAlternatives(
      DispatchedQuery requested,
      Supplier<DispatchedQuery> smallestFactory,
      ExecutorFactory executorFactory,
      OverloadDetector overload,
      String user,
      QueryBudget budget) {
    this.budget = budget;
    this.requested = requested;
    this.smallestFactory = smallestFactory;
    this.executorFactory = executorFactory;
    this.overload = overload;
    executor = executorFactory.createExecutor(requested, Integer.MAX_VALUE);
    openQuery = overload.addQuery(user, budget);
    requested.setWaitListener(openQuery::recordWait);
  }

  @Override
  public Answer computeAnswer() {
    return requested.runComputation(executor::computeAnswer);
  }

  @Override
  public Optional<Answer> computeFromGroupSample() {
    return executor.hasPercentile()
        ? Optional.empty()
        : requested.runComputation(() -> executor.computeFallback(GroupSampler.DEFAULT_BYTE_COUNT));
  }

  @Override
  public Answer computeFromSmallestSample() {
    boolean isUrgent = budget.isShort() || getLoad().isHigh();
    int maxMissingGroups = isUrgent ? URGENT_MISSING_GROUP_COUNT : Integer.MAX_VALUE;
    long maxSampleBytes = isUrgent ? URGENT_SAMPLE_BYTES : GroupSampler.DEFAULT_BYTE_COUNT;
    return overload.runSample(
        budget.getFallbackStartNanos(),
        releasePermit -> {
          DispatchedQuery query = openSmallest();
          query.setWaitListener(
              isWaiting -> {
                openQuery.recordWait(isWaiting);
                releasePermit.run();
              });
          QueryExecutor sampling = executorFactory.createExecutor(query, maxMissingGroups);
          return query.runComputation(
              () -> sampling.computeSmallestAnswer(maxSampleBytes, isUrgent));
        });
  }

  @Override
  public ExecutionPhase getPhase() {
    return executor.getPhase();
  }

  @Override
  public Load getLoad() {
    return overload.getLoad(openQuery, System.nanoTime());
  }

  @Override
  public synchronized void shedQuery() {
    isShed = true;
    requested.cancelQuery();
  }

  @Override
  public void releaseFailedPlan() {
    requested.close();
  }

  /** Makes all alternatives fail with SQLSTATE 57014. */
  synchronized void cancelQuery() {
    isCanceled = true;
    requested.cancelQuery();
    if (smallest != null) {
      smallest.cancelQuery();
    }
  }

  @Override
  public synchronized void close() {
    isCanceled = true;
    overload.removeQuery(openQuery, isShed, System.nanoTime());
    if (smallest != null) {
      smallest.close();
    }
  }

  private synchronized DispatchedQuery openSmallest() {
    if (isCanceled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
    smallest = smallestFactory.get();
    smallest.setGoal(SMALLEST_GOAL);
    return smallest;
  }
}
