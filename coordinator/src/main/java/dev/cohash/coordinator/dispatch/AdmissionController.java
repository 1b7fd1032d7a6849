package dev.cohash.coordinator.dispatch;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.query.PartitionSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Turns overload into smaller planned samples. It keeps about {@link #WINDOW_SECONDS} of work on
 * the nodes, and holds further queries briefly. A query's sample is chosen when it leaves the
 * queue, when both the backlog and the saturated throughput are known. It never refuses a query: a
 * wrong estimate only makes a sample too small, and that sample then grows. Work is measured in
 * whole queries of an average user. Confined to the event loop. See journal/admission.md.
 */
final class AdmissionController {
  /** A query, as admission sees it. */
  interface Applicant {
    /** Starts the query on {@code fraction} of all partitions. */
    void admitQuery(double fraction);

    /** Returns the partitions that responsive nodes have queued or are executing, in any round. */
    PartitionSet getOutstandingPartitions();

    /** Returns their fraction of all partitions, summed over the rounds. */
    double getOutstandingFraction();

    /** Returns whether responsive nodes still execute or merge a quarter of the sample. */
    boolean isInFlight();

    /** Returns the fraction of all partitions that have been executed, summed over the rounds. */
    double getCompletedFraction();

    /** Returns whether the last round ended before its deadline. */
    boolean hasReturnedSample();
  }

  /** What a query asks for, as fractions of all partitions. */
  record Demand(String user, double minFraction, double maxFraction, long deadlineNanos) {
    boolean requiresExact() {
      return minFraction == 1;
    }
  }

  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
  private static final double WINDOW_SECONDS = 0.4;
  private static final double INITIAL_QUERIES_PER_SECOND = 8;

  /** Samples are sized to finish within this share of a query's timeout. */
  static final double TARGET_TIMEOUT_SHARE = 0.6;

  /** A query leaves the queue after this share of its timeout, even if the window is full. */
  private static final double MAX_WAIT_SHARE = 0.35;

  /**
   * Below this mean utilization, a short queue is chance or one heavy query, not overload. An
   * estimate in average queries is meaningless for so few, so they run whole.
   */
  private static final double MAX_UNSATURATED_UTILIZATION = 0.9;

  private static final int MAX_UNSATURATED_QUEUE_LENGTH = 8;
  private static final Duration SATURATION_PERIOD = Duration.ofSeconds(2);
  private static final int UNSATURATED_CONCURRENCY = 3;

  /** So many queries may occupy the nodes whatever the estimate, which they then correct. */
  private static final int MIN_CONCURRENCY = 2;

  /**
   * As many queries may occupy the nodes as ended within this time, and at least {@link
   * #MIN_RUNNING_LIMIT}. Past that, even the smallest samples would all be late.
   */
  private static final Duration RUNNING_LIMIT_PERIOD = Duration.ofMillis(600);

  private static final int MIN_RUNNING_LIMIT = 16;

  /** A longer interval between measurements is a pause of this process, not work on the nodes. */
  private static final Duration MAX_BUSY_INTERVAL = TICK_INTERVAL.multipliedBy(10);

  private static final class Entry {
    final Applicant applicant;
    final Demand demand;
    final double weight;
    final long arrivalNanos;
    long admissionNanos;
    boolean hasMetRunningLimit;
    double sampleFraction;
    double completedFraction;

    Entry(Applicant applicant, Demand demand, double weight, long arrivalNanos) {
      this.applicant = applicant;
      this.demand = demand;
      this.weight = weight;
      this.arrivalNanos = arrivalNanos;
    }

    /** Returns the time at which {@code share} of the timeout has elapsed. */
    long getTimeNanos(double share) {
      return arrivalNanos + (long) (share * (demand.deadlineNanos() - arrivalNanos));
    }

    boolean isOverdue(long nowNanos) {
      return nowNanos - getTimeNanos(MAX_WAIT_SHARE) >= 0;
    }

    boolean occupiesNodes() {
      return applicant.getOutstandingFraction() > sampleFraction / 4;
    }
  }

  private final EventLoop eventLoop;
  private final Supplier<ServingNodes> servingNodes;
  private final ThroughputEstimator throughput =
      new ThroughputEstimator(INITIAL_QUERIES_PER_SECOND);
  private final UserCosts userCosts = new UserCosts();
  private final List<Entry> waiting = new ArrayList<>();
  private final List<Entry> running = new ArrayList<>();
  private final Map<String, Double> outstandingByUser = new HashMap<>();
  private final Deque<Long> completionTimesNanos = new ArrayDeque<>();
  private double outstandingWork;

  /**
   * The share of nodes that have work. Dividing by it keeps slow nodes, lost nodes and small
   * samples from lowering the throughput.
   */
  private double utilization;

  /** Until this time, a long queue or an overdue query marks the nodes as saturated. */
  private long saturationEndNanos;

  private long measurementTimeNanos;
  private boolean isTickScheduled;

  AdmissionController(EventLoop eventLoop, Supplier<ServingNodes> servingNodes) {
    this.servingNodes = servingNodes;
    this.eventLoop = eventLoop;
    measurementTimeNanos = eventLoop.getTimeNanos();
    saturationEndNanos = measurementTimeNanos;
  }

  void addQuery(Applicant applicant, Demand demand) {
    double weight = userCosts.getWeight(demand.user());
    waiting.add(new Entry(applicant, demand, weight, eventLoop.getTimeNanos()));
    if (waiting.size() > MAX_UNSATURATED_QUEUE_LENGTH) {
      recordSaturation();
    }
    admitQueries();
  }

  /** Removes a waiting or running query. */
  void removeQuery(Applicant applicant) {
    measureProgress();
    waiting.removeIf(entry -> entry.applicant.equals(applicant));
    if (running.removeIf(entry -> entry.applicant.equals(applicant))
        && applicant.hasReturnedSample()) {
      completionTimesNanos.addLast(eventLoop.getTimeNanos());
    }
    measureUtilization();
  }

  boolean hasWaitingQueries() {
    return !waiting.isEmpty();
  }

  /** Returns whether so many queries run that the load explains a late one, not a slow node. */
  boolean isCongested() {
    return running.stream().filter(entry -> entry.applicant.isInFlight()).count()
            > MIN_RUNNING_LIMIT / 2
        && waiting.stream().anyMatch(entry -> entry.isOverdue(eventLoop.getTimeNanos()));
  }

  void recordCost(String user, double nanosPerPartition) {
    userCosts.recordCost(user, nanosPerPartition);
  }

  double getNanosPerPartition(String user) {
    return userCosts.getCost(user);
  }

  private void measureProgress() {
    double completedWork = 0;
    outstandingWork = 0;
    outstandingByUser.clear();
    for (Entry entry : running) {
      double completedFraction = entry.applicant.getCompletedFraction();
      completedWork += entry.weight * (completedFraction - entry.completedFraction);
      entry.completedFraction = completedFraction;
      addOutstandingWork(entry, entry.applicant.getOutstandingFraction());
    }
    long nowNanos = eventLoop.getTimeNanos();
    Duration interval = Duration.ofNanos(nowNanos - measurementTimeNanos);
    throughput.recordInterval(
        interval, interval.compareTo(MAX_BUSY_INTERVAL) > 0 ? 0 : utilization, completedWork);
    measurementTimeNanos = nowNanos;
  }

  private void measureUtilization() {
    PartitionSet outstanding =
        PartitionSet.collectUnion(running, entry -> entry.applicant.getOutstandingPartitions());
    utilization = outstanding.isEmpty() ? 0 : servingNodes.get().computeBusyShare(outstanding);
  }

  /** Returns the work per second of the nodes that are up. */
  private double getCapacity() {
    return throughput.getCapacity(servingNodes.get().getUpShare());
  }

  private void addOutstandingWork(Entry entry, double fraction) {
    outstandingWork += entry.weight * fraction;
    outstandingByUser.merge(entry.demand.user(), entry.weight * fraction, Double::sum);
  }

  private double getOutstandingWork(Entry entry) {
    return outstandingByUser.getOrDefault(entry.demand.user(), 0.0);
  }

  private void admitQueries() {
    measureProgress();
    long nowNanos = eventLoop.getTimeNanos();
    completionTimesNanos.removeIf(
        timeNanos -> nowNanos - timeNanos > RUNNING_LIMIT_PERIOD.toNanos());
    admitOverdueQueries(nowNanos);
    while (!waiting.isEmpty()) {
      Entry next =
          waiting.stream()
              .min(
                  Comparator.<Entry, Boolean>comparing(entry -> entry.isOverdue(nowNanos))
                      .thenComparingDouble(this::getOutstandingWork)
                      .thenComparingLong(entry -> entry.demand.deadlineNanos() - nowNanos))
              .orElseThrow();
      boolean isWindowFull =
          computeWindowWork(next) > 2 * WINDOW_SECONDS * getCapacity()
              && running.stream().filter(Entry::occupiesNodes).count()
                  >= (isUnsaturated() ? UNSATURATED_CONCURRENCY : MIN_CONCURRENCY);
      if (isWindowFull || isAtRunningLimit(next)) {
        break;
      }
      admitEntry(next);
    }
    measureUtilization();
    scheduleTick();
  }

  /**
   * Returns the outstanding work that counts against {@code candidate}. Its user's work counts
   * twice, and another user's for at most {@link #WINDOW_SECONDS}, so no single user blocks it.
   */
  private double computeWindowWork(Entry candidate) {
    double maxUserWork = WINDOW_SECONDS * getCapacity();
    double work = 0;
    for (Map.Entry<String, Double> userWork : outstandingByUser.entrySet()) {
      work +=
          userWork.getKey().equals(candidate.demand.user())
              ? 2 * userWork.getValue()
              : Math.min(userWork.getValue(), maxUserWork);
    }
    return work;
  }

  /** Prefers users with little work, and then the newest queries, which have the most time left. */
  private void admitOverdueQueries(long nowNanos) {
    List<Entry> overdue =
        waiting.reversed().stream()
            .filter(entry -> entry.isOverdue(nowNanos))
            .sorted(Comparator.comparingDouble(this::getOutstandingWork))
            .toList();
    if (!overdue.isEmpty()) {
      // Overdue queries bypass the window, so only their sample size bounds the outstanding work.
      recordSaturation();
    }
    boolean isAtLimit = false;
    for (Entry entry : overdue) {
      isAtLimit = isAtLimit || isAtRunningLimit(entry);
      if (isAtLimit) {
        entry.hasMetRunningLimit = true;
      } else if (!entry.demand.requiresExact() || hasSpareExactSlot()) {
        admitEntry(entry);
      }
    }
  }

  /**
   * Returns whether responsive nodes are occupied by more queries than they finish in time. Queries
   * older than the timeout of {@code candidate} do not count, because nodes let it overtake them.
   */
  private boolean isAtRunningLimit(Entry candidate) {
    long timeoutNanos = candidate.demand.deadlineNanos() - candidate.arrivalNanos;
    long nowNanos = eventLoop.getTimeNanos();
    long occupyingCount =
        running.stream()
            .filter(
                entry ->
                    nowNanos - entry.admissionNanos < timeoutNanos && entry.applicant.isInFlight())
            .count();
    return occupyingCount >= Math.max(MIN_RUNNING_LIMIT, completionTimesNanos.size());
  }

  private void recordSaturation() {
    saturationEndNanos = eventLoop.getTimeNanos() + SATURATION_PERIOD.toNanos();
  }

  private boolean isUnsaturated() {
    return eventLoop.getTimeNanos() - saturationEndNanos >= 0
        && throughput.getMeanUtilization()
            < MAX_UNSATURATED_UTILIZATION * servingNodes.get().getUpShare();
  }

  /** An exact query cannot shrink, so admitting every overdue one would let none of them finish. */
  private boolean hasSpareExactSlot() {
    return running.stream()
            .filter(entry -> entry.demand.requiresExact() && entry.occupiesNodes())
            .count()
        < MIN_CONCURRENCY;
  }

  private void admitEntry(Entry entry) {
    Demand demand = entry.demand;
    entry.sampleFraction =
        Math.clamp(computeFraction(entry), demand.minFraction(), demand.maxFraction());
    entry.admissionNanos = eventLoop.getTimeNanos();
    waiting.remove(entry);
    running.add(entry);
    addOutstandingWork(entry, entry.sampleFraction);
    entry.applicant.admitQuery(entry.sampleFraction);
  }

  /** Returns the further work that the nodes can finish by {@code timeNanos}. */
  private double computeSpareWork(long timeNanos) {
    double seconds = (timeNanos - eventLoop.getTimeNanos()) / 1e9;
    return getCapacity() * seconds - outstandingWork;
  }

  /** Divides the spare work among the waiting users with max-min fairness. */
  private double computeFraction(Entry entry) {
    if (entry.hasMetRunningLimit) {
      // The limit also sees merges and fixed costs, which the throughput of executions omits.
      return entry.demand.minFraction();
    }
    if (isUnsaturated() || (waiting.size() == 1 && outstandingWork == 0)) {
      return entry.demand.maxFraction();
    }
    Map<String, Double> demandByUser = new HashMap<>();
    for (Entry other : waiting) {
      demandByUser.merge(
          other.demand.user(), other.weight * other.demand.maxFraction(), Double::sum);
    }
    double userDemand = demandByUser.getOrDefault(entry.demand.user(), 0.0);
    double spareWork = computeSpareWork(entry.getTimeNanos(TARGET_TIMEOUT_SHARE));
    // Nodes let a query overtake heavier ones, so other users' work cannot take its whole share.
    int userCount = Math.max(demandByUser.size(), outstandingByUser.size()) + 1;
    double guaranteedWork = (spareWork + outstandingWork) / userCount - getOutstandingWork(entry);
    double[] demands =
        demandByUser.values().stream().mapToDouble(value -> value).sorted().toArray();
    int index = 0;
    while (demands[index] < userDemand && demands[index] * (demands.length - index) < spareWork) {
      spareWork -= demands[index++];
    }
    double userWork = Math.max(guaranteedWork, spareWork / (demands.length - index));
    return entry.demand.maxFraction() * userWork / userDemand;
  }

  private void scheduleTick() {
    if (!isTickScheduled && !(waiting.isEmpty() && running.isEmpty())) {
      isTickScheduled = true;
      eventLoop.scheduleTask(
          TICK_INTERVAL,
          () -> {
            isTickScheduled = false;
            admitQueries();
          });
    }
  }
}
