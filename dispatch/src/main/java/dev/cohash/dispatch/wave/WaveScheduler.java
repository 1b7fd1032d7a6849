package dev.cohash.dispatch.wave;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The queue of a coordinator's queries. It bounds the waves that run at a time, so their rate
 * follows the capacity without an estimate of it. First waves precede last waves, and the last
 * waves that need the least data for a useful answer precede the others. The public methods are
 * thread-safe; all state is confined to the event loop. See docs/internals/dispatch.md.
 */
public final class WaveScheduler {
  private static final int WINDOW_SIZE = LastWaveWindow.MAX_SIZE;

  /** Waiting first waves that stop last waves. It exceeds the count at which those start. */
  private static final int PREEMPTION_BACKLOG_COUNT = 3 * WINDOW_SIZE;

  /** More slow last waves show overloaded nodes, on which a first wave needs the whole timeout. */
  private static final int MAX_SLOW_WAVE_COUNT = 2;

  /** However small its sample, a wave has the fixed cost of this share of the data. */
  private static final double MIN_WAVE_LOAD = 0.25;

  /** A larger sample saves less than its intervals cost. */
  private static final double MAX_SAMPLE_SHARE = 0.5;

  /** More runnable threads would starve the event loop, which then takes busy nodes for down. */
  private static final int FIRST_WAVES_PER_CORE = 4;

  /** At this ratio the active first waves of a coordinator have about 4 tasks on each node. */
  private static final int NODES_PER_FIRST_WAVE = 8;

  /** Twice the expected core time of a first wave. It only decides how early a backlog starts. */
  private static final long FIRST_WAVE_CORE_NANOS = Duration.ofMillis(40).toNanos();

  /** Older waves no longer count as active, so that slow ones cannot block the queue. */
  private static final long MAX_WAVE_AGE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final double SMOOTHING_FACTOR = 1.0 / 16;

  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** A pass visits every query, so a long queue handles several events in one pass. */
  private static final long PASS_DELAY_NANOS_PER_QUERY = 15_000;

  /** With about 4 MiB each, this many queries that read no partition take half of the pool. */
  static final int MAX_LOCAL_WAVE_COUNT =
      Math.clamp(
          MemoryPool.getProcessPool().getCapacityBytes() / (8 << 20),
          WINDOW_SIZE,
          Integer.MAX_VALUE);

  /** A small exact query waits for waves that are younger than its timeout divided by this. */
  private static final int SHORT_WAIT_DIVISOR = 4;

  /** Selects the running waves that a required last wave waits for. */
  private record RequiredWindow(int maxSizeClass, long maxAgeNanos) {}

  private final EventLoop eventLoop;
  private final int coreCount;
  private final AdmissionRule admission;
  private final PlanningQueue planning;
  private final LastWaveWindow window;
  private final List<ScheduledQuery<?>> queries = new ArrayList<>();

  private EventLoop.@Nullable Timer passTimer;
  private long passNanos;

  /** The queries that must still end before the processes have compiled their code. */
  private int coldQueryCount;

  /**
   * The roles with a slow last wave on cold processes. Those need several times the core time, and
   * their compilers take a third of the cores, which no priority of a first wave reclaims. So the
   * queries of such a role compute their first waves, and start no further optional last wave.
   */
  private Set<String> throttledUsers = Set.of();

  /**
   * A moving average over the estimates of the current overload, for the queries that have none
   * yet.
   */
  private double meanUsefulShare = 1;

  private volatile long meanFirstWaveNanos;
  private volatile int openCount;
  private volatile boolean isCongested;
  private volatile boolean isSaturated;

  /** {@code coreCount} is that of the coordinator. */
  public WaveScheduler(EventLoop eventLoop, int coreCount) {
    this(eventLoop, coreCount, 0);
  }

  /** The processes count as cold until {@code coldQueryCount} queries of partitions have ended. */
  public WaveScheduler(EventLoop eventLoop, int coreCount, int coldQueryCount) {
    this.coldQueryCount = coldQueryCount;
    this.eventLoop = eventLoop;
    this.coreCount = coreCount;
    window = new LastWaveWindow(eventLoop.getTimeNanos());
    planning = new PlanningQueue(coreCount);
    admission = new AdmissionRule(coreCount, eventLoop.getTimeNanos());
  }

  /**
   * Admits a query of partitioned tables, and runs {@code planner} on this thread in its turn.
   *
   * @throws SqlException with SQLSTATE 53000 if the {@link AdmissionRule} refuses the query
   */
  public <T> T admitQuery(String user, QueryBudget budget, Supplier<T> planner) {
    if (!admission.tryAdmitQuery(user, budget.getTimeoutNanos(), eventLoop.getTimeNanos())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the coordinator receives over %d queries a second, and cannot start this one before its deadline"
              .formatted(AdmissionRule.GUARANTEED_RATE_PER_CORE * coreCount),
          "Retry later, connect to another coordinator, or increase cohash.deadline.");
    }
    try {
      return planning.runPlanner(budget.getFirstWaveDueNanos() - eventLoop.getTimeNanos(), planner);
    } finally {
      admission.finishPlanning(user);
      eventLoop.execute(this::requestPass);
    }
  }

  /** Queues a query. Its result is complete by the deadline of {@code demand}. */
  public <T> ScheduledQuery<T> submitQuery(Demand demand, ScanSize scanSize, WaveRunner<T> runner) {
    Consumer<WaveAnswer<?>> answerListener =
        scanSize.partitionCount() == 0 ? _ -> {} : this::recordAnswer;
    ScheduledQuery<T> query =
        new ScheduledQuery<>(
            demand, scanSize, runner, openCount > 0, eventLoop, this::requestPass, answerListener);
    eventLoop.execute(() -> addQuery(query));
    return query;
  }

  /** Returns whether first waves wait for each other, and {@code elapsedNanos} is usual for one. */
  public boolean isDelayedByLoad(long elapsedNanos) {
    return isCongested && (meanFirstWaveNanos == 0 || elapsedNanos < 2 * meanFirstWaveNanos);
  }

  /**
   * Returns whether so many queries without an answer are on the nodes that further work would only
   * delay all.
   */
  public boolean isSaturated() {
    return isSaturated;
  }

  private void addQuery(ScheduledQuery<?> query) {
    query.isConcurrent = queries.stream().anyMatch(other -> !other.retries.isWaiting());
    queries.add(query);
    if (query.scanSize.partitionCount() == 0 && queries.size() <= MAX_LOCAL_WAVE_COUNT) {
      query.startLastWave(0);
    }
    openCount = queries.size();
    requestPass();
  }

  private void recordAnswer(WaveAnswer<?> answer) {
    admission.recordAnswer(eventLoop.getTimeNanos());
    if (answer.includedShare() < 1) {
      meanUsefulShare += SMOOTHING_FACTOR * (answer.usefulShare() - meanUsefulShare);
    }
  }

  private void recordFirstWaveLatency(long latencyNanos) {
    long meanNanos = meanFirstWaveNanos;
    meanFirstWaveNanos =
        meanNanos == 0
            ? latencyNanos
            : meanNanos + (long) (SMOOTHING_FACTOR * (latencyNanos - meanNanos));
  }

  private void requestPass() {
    schedulePass(queries.size() <= WINDOW_SIZE ? 0 : queries.size() * PASS_DELAY_NANOS_PER_QUERY);
  }

  private void schedulePass(long delayNanos) {
    long timeNanos = eventLoop.getTimeNanos() + delayNanos;
    if (passTimer != null) {
      if (timeNanos - passNanos >= 0) {
        return;
      }
      passTimer.cancelTimer();
    }
    passNanos = timeNanos;
    passTimer = eventLoop.scheduleTask(Duration.ofNanos(delayNanos), this::runPass);
  }

  private void runPass() {
    passTimer = null;
    long nowNanos = eventLoop.getTimeNanos();
    window.advanceTime(nowNanos);
    for (ScheduledQuery<?> query : queries) {
      query.timeline.recordLoopDelay(nowNanos - passNanos);
      query.advanceState(nowNanos);
      if (query.detectSlowFirstWave(nowNanos)) {
        window.halveSize();
      }
    }
    removeFinishedQueries();
    openCount = queries.size();
    if (openCount <= WINDOW_SIZE) {
      meanUsefulShare = 1; // The next burst may be light enough to be exact.
    }
    throttledUsers = coldQueryCount > 0 ? findThrottledUsers(nowNanos) : Set.of();
    RoleLoads unanswered =
        sumLoads(query -> query.hasAnswer() || query.dependsOnLastWave() ? 0 : 1);
    RoleLoads slowWaves = sumLoads(query -> query.isLastWaveSlow(nowNanos) ? 1 : 0);
    for (ScheduledQuery<?> query : queries) {
      if (!slowWaves.hasCapacity(query.demand.user(), 0, MAX_SLOW_WAVE_COUNT)
          || throttledUsers.contains(query.demand.user())) {
        query.requestFirstWave();
      }
      query.backlogNanos =
          (long)
              (unanswered.getCompetingLoad(query.demand.user())
                  * FIRST_WAVE_CORE_NANOS
                  / coreCount);
    }
    endRetryWaits(nowNanos);
    markConcurrentQueries();
    startLocalWaves(nowNanos);
    startFirstWaves(nowNanos);
    startLastWaves(nowNanos);
    admission.setQueuedLoads(
        sumLoads(query -> query.scanSize.partitionCount() > 0 && query.isUnstarted() ? 1 : 0));

    queries.stream()
        .mapToLong(query -> Math.min(TICK_NANOS, query.getEndNanos() - nowNanos))
        .min()
        .ifPresent(this::schedulePass);
  }

  /** A query that is alone starves no other. */
  private Set<String> findThrottledUsers(long nowNanos) {
    return queries.stream()
        .filter(query -> queries.size() > 1 && query.isColdWaveSlow(nowNanos))
        .filter(query -> query.lastWave.isActive(nowNanos, MAX_WAVE_AGE_NANOS))
        .map(query -> query.demand.user())
        .collect(Collectors.toSet());
  }

  private void removeFinishedQueries() {
    for (Iterator<ScheduledQuery<?>> iterator = queries.iterator(); iterator.hasNext(); ) {
      ScheduledQuery<?> query = iterator.next();
      if (query.getResult().isDone()) {
        iterator.remove();
        if (coldQueryCount > 0 && query.scanSize.partitionCount() > 0) {
          coldQueryCount--;
        }
        if (query.getLastWaveShare() > 0 && !query.isLastWaveUnstarted()) {
          window.recordLastWave(query.hasOverloadedNodes(), openCount);
        }
      }
    }
  }

  /** Makes the last waves due whose retries have waited long enough, the oldest query first. */
  private void endRetryWaits(long nowNanos) {
    List<ScheduledQuery<?>> waiting =
        queries.stream().filter(query -> query.retries.isWaiting()).toList();
    if (waiting.isEmpty()) {
      return;
    }
    boolean isIdle = waiting.size() == queries.size();
    Set<String> turnHolders =
        queries.stream()
            .filter(query -> query.retries.holdsTurn())
            .map(query -> query.demand.user())
            .collect(Collectors.toCollection(HashSet::new));
    for (ScheduledQuery<?> query : waiting) {
      boolean isTurnTaken =
          turnHolders.contains(query.demand.user())
              || queries.stream().anyMatch(query::mustAwaitWrite);
      if (query.retries.tryEndWait(nowNanos, isIdle, isTurnTaken)) {
        isIdle = false;
        if (query.retries.holdsTurn()) {
          turnHolders.add(query.demand.user());
        }
      }
    }
  }

  private void markConcurrentQueries() {
    if (queries.stream().filter(query -> !query.retries.isWaiting()).limit(2).count() == 2) {
      queries.forEach(query -> query.isConcurrent |= !query.retries.isWaiting());
    }
  }

  /** Starts the queries that read no partition. Those that wait for a node do not count. */
  private void startLocalWaves(long nowNanos) {
    List<ScheduledQuery<?>> due =
        queries.stream()
            .filter(query -> query.scanSize.partitionCount() == 0)
            .filter(query -> query.isLastWaveDue(nowNanos, isSaturated))
            .sorted(orderByCutoff(nowNanos, query -> query.demand.budget().getHalfTimeNanos()))
            .toList();
    if (due.isEmpty()) {
      return;
    }
    RoleLoads loads =
        sumLoads(
            query ->
                query.scanSize.partitionCount() == 0
                        && query.lastWave.isActive(nowNanos, Long.MAX_VALUE)
                        && query.lastWave.isOnCoordinator()
                    ? 1
                    : 0);
    for (ScheduledQuery<?> query : due) {
      if (loads.hasCapacity(query.demand.user(), 1, MAX_LOCAL_WAVE_COUNT)) {
        loads.addLoad(query.demand.user(), 1);
        query.startLastWave(0);
      }
    }
  }

  /** A first wave occupies the coordinator's cores only while it has no open round. */
  private void startFirstWaves(long nowNanos) {
    List<ScheduledQuery<?>> due =
        queries.stream()
            .filter(query -> query.isFirstWaveDue(nowNanos))
            .sorted(
                orderByCutoff(nowNanos, query -> query.demand.budget().getFinalStageStartNanos()))
            .toList();
    RoleLoads loads =
        sumLoads(query -> query.firstWave.isActive(nowNanos, MAX_WAVE_AGE_NANOS) ? 1 : 0);
    RoleLoads coreLoads =
        sumLoads(
            query ->
                query.firstWave.isActive(nowNanos, MAX_WAVE_AGE_NANOS)
                        && query.firstWave.isOnCoordinator()
                    ? 1
                    : 0);
    int maxCoreLoad = FIRST_WAVES_PER_CORE * coreCount;
    RoleLoads backlog = sumLoads(query -> query.isFirstWaveDue(nowNanos) ? 1 : 0);
    boolean hasWaitingWave = false;
    for (ScheduledQuery<?> query : due) {
      double maxLoad =
          Math.max(
              maxCoreLoad
                  * Math.min(
                      1,
                      (double) ScheduledQuery.SLOW_FIRST_WAVE_NANOS
                          / Math.max(1, meanFirstWaveNanos)),
              (double) query.scanSize.nodeCount() / NODES_PER_FIRST_WAVE);
      if (loads.hasCapacity(query.demand.user(), 1, maxLoad)
          && coreLoads.hasCapacity(query.demand.user(), 1, maxCoreLoad)) {
        loads.addLoad(query.demand.user(), 1);
        coreLoads.addLoad(query.demand.user(), 1);
        query.startFirstWave(
            queries.size() > 2 * WINDOW_SIZE || throttledUsers.contains(query.demand.user()),
            backlog.hasCapacity(
                query.demand.user(), 0, window.scaleCount(PREEMPTION_BACKLOG_COUNT)),
            this::recordFirstWaveLatency);
      } else {
        hasWaitingWave = true;
      }
    }
    preemptLastWaves(nowNanos, maxCoreLoad + PREEMPTION_BACKLOG_COUNT);
    isCongested = hasWaitingWave;
    isSaturated =
        queries.stream()
                .filter(
                    query ->
                        !query.hasAnswer()
                            && (query.firstWave.isOnNodes() || query.lastWave.isOnNodes()))
                .count()
            > WINDOW_SIZE;
  }

  /** Stops the active last waves if {@code maxBacklogCount} first waves are due or active. */
  private void preemptLastWaves(long nowNanos, int maxBacklogCount) {
    RoleLoads backlog =
        sumLoads(
            query ->
                query.isFirstWaveDue(nowNanos)
                        || query.firstWave.isActive(nowNanos, MAX_WAVE_AGE_NANOS)
                    ? 1
                    : 0);
    for (ScheduledQuery<?> query : queries) {
      if (query.lastWave.isActive(nowNanos, MAX_WAVE_AGE_NANOS)
          && !backlog.hasCapacity(query.demand.user(), 1, maxBacklogCount)) {
        query.preemptLastWave();
      }
    }
  }

  private void startLastWaves(long nowNanos) {
    Map<Boolean, List<ScheduledQuery<?>>> due =
        queries.stream()
            .filter(query -> query.scanSize.partitionCount() > 0)
            .filter(query -> query.isLastWaveDue(nowNanos, isSaturated))
            .collect(Collectors.partitioningBy(ScheduledQuery::dependsOnLastWave));
    startRequiredWaves(requireNonNull(due.get(true)), nowNanos);
    startOptionalWaves(requireNonNull(due.get(false)), nowNanos);
  }

  /**
   * Starts last waves without which their queries fail. They cannot shrink, so they have a window
   * of their own, in which long scans also wait for each other instead of exhausting the memory. A
   * wave waits for none of a larger size class.
   */
  private void startRequiredWaves(List<ScheduledQuery<?>> due, long nowNanos) {
    Map<RequiredWindow, RoleLoads> loadsByWindow = new HashMap<>();
    Set<String> runningUsers =
        queries.stream()
            .filter(
                query ->
                    query.dependsOnLastWave()
                        && getLastWaveLoad(query, nowNanos, Long.MAX_VALUE) > 0)
            .map(query -> query.demand.user())
            .collect(Collectors.toCollection(HashSet::new));
    for (ScheduledQuery<?> query :
        ImmutableList.sortedCopyOf(
            orderByCutoff(nowNanos, other -> other.demand.budget().getHalfTimeNanos()), due)) {
      RoleLoads loads =
          loadsByWindow.computeIfAbsent(
              selectRequiredWindow(query, runningUsers.contains(query.demand.user())),
              required -> sumRequiredLoads(nowNanos, required));
      if (loads.hasCapacity(query.demand.user(), 1, WINDOW_SIZE)) {
        query.startLastWave(query.demand.maxFraction());
        loadsByWindow.clear();
        runningUsers.add(query.demand.user());
      }
    }
  }

  /**
   * The nodes let a new wave overtake those that are older than its timeout. A small one, or the
   * only one of its role, does not wait that long.
   */
  private static RequiredWindow selectRequiredWindow(
      ScheduledQuery<?> query, boolean hasRunningWave) {
    long timeoutNanos =
        TimeUnit.SECONDS.toNanos(
            TimeUnit.NANOSECONDS.toSeconds(query.demand.budget().getTimeoutNanos()) + 1);
    return new RequiredWindow(
        query.scanSize.getSizeClass(),
        hasRunningWave && !query.scanSize.isSmall()
            ? timeoutNanos
            : Math.min(timeoutNanos / SHORT_WAIT_DIVISOR, MAX_WAVE_AGE_NANOS));
  }

  private RoleLoads sumRequiredLoads(long nowNanos, RequiredWindow required) {
    return sumLoads(
        query ->
            query.dependsOnLastWave() && query.scanSize.getSizeClass() <= required.maxSizeClass()
                ? getLastWaveLoad(
                    query,
                    nowNanos,
                    query.lastWave.isOnNodes()
                        ? required.maxAgeNanos()
                        : Math.min(required.maxAgeNanos(), MAX_WAVE_AGE_NANOS))
                : 0);
  }

  /** Starts last waves in the part of the window that due and active first waves leave. */
  private void startOptionalWaves(List<ScheduledQuery<?>> due, long nowNanos) {
    if (due.isEmpty()) {
      return;
    }
    RoleLoads loads =
        sumLoads(
            query ->
                (query.dependsOnLastWave()
                        ? 0
                        : getLastWaveLoad(query, nowNanos, MAX_WAVE_AGE_NANOS))
                    + (query.isFirstWaveDue(nowNanos) ? 1 : 0)
                    + (query.firstWave.isActive(nowNanos, MAX_WAVE_AGE_NANOS) ? MIN_WAVE_LOAD : 0));
    RoleLoads competitors =
        sumLoads(
            query ->
                (query.isLastWaveUnstarted() && query.scanSize.partitionCount() > 0)
                        || getLastWaveLoad(query, nowNanos, MAX_WAVE_AGE_NANOS) > 0
                    ? 1
                    : 0);
    RoleLoads overdue =
        sumLoads(
            query ->
                query.isLastWaveSlow(nowNanos) && !query.hasAnswer() && !query.dependsOnLastWave()
                    ? 1
                    : 0);
    Comparator<ScheduledQuery<?>> order =
        Comparator.<ScheduledQuery<?>>comparingDouble(
                query -> query.getUsefulShare(meanUsefulShare))
            .thenComparing(orderByCutoff(nowNanos, ScheduledQuery::getLastWaveCutoffNanos));
    for (ScheduledQuery<?> query : ImmutableList.sortedCopyOf(order, due)) {
      String user = query.demand.user();
      double windowSize = window.getSize(query.scanSize);
      double fairShare = windowSize / competitors.getCompetingLoad(user);
      double neededShare =
          Math.max(query.getUsefulShare(meanUsefulShare), query.scanSize.getMinLastWaveShare());
      double sampleShare = Math.max(neededShare, fairShare);
      double share =
          Math.min(sampleShare > MAX_SAMPLE_SHARE ? 1 : sampleShare, query.demand.maxFraction());
      // The fair shares add up to one window, which the larger waves must not take from them.
      double maxLoad = neededShare <= fairShare ? 2 * windowSize : windowSize;
      if (share < query.demand.maxFraction() && query.requestFirstWave()) {
        requestPass();
      } else if (loads.hasCapacity(user, MIN_WAVE_LOAD, maxLoad)
          && !throttledUsers.contains(user)
          && overdue.hasCapacity(user, 0, MAX_SLOW_WAVE_COUNT)) {
        loads.addLoad(user, Math.max(MIN_WAVE_LOAD, query.getClaimedShare(share)));
        query.startLastWave(share);
      }
    }
  }

  private static double getLastWaveLoad(ScheduledQuery<?> query, long nowNanos, long maxAgeNanos) {
    return query.getLastWaveShare() > 0 && query.lastWave.isActive(nowNanos, maxAgeNanos)
        ? Math.max(MIN_WAVE_LOAD, query.getClaimedShare(query.getLastWaveShare()))
        : 0;
  }

  /**
   * Orders by the earliest cutoff. Queries past theirs follow, the latest first, since under a
   * lasting overload the oldest would each start too late to finish.
   */
  private static Comparator<ScheduledQuery<?>> orderByCutoff(
      long nowNanos, ToLongFunction<ScheduledQuery<?>> cutoffNanos) {
    return Comparator.<ScheduledQuery<?>, Boolean>comparing(
            query -> nowNanos - cutoffNanos.applyAsLong(query) > 0)
        .thenComparingLong(query -> Math.abs(nowNanos - cutoffNanos.applyAsLong(query)));
  }

  private RoleLoads sumLoads(ToDoubleFunction<ScheduledQuery<?>> loadFunction) {
    RoleLoads loads = new RoleLoads();
    for (ScheduledQuery<?> query : queries) {
      double load = loadFunction.applyAsDouble(query);
      if (load > 0) {
        loads.addLoad(query.demand.user(), load);
      }
    }
    return loads;
  }
}
