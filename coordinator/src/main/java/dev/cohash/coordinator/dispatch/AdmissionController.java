package dev.cohash.coordinator.dispatch;

import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns overload into smaller planned samples. It keeps about {@link #WINDOW_SECONDS} of work on
 * the nodes, and holds further queries briefly. A query's sample is chosen when it leaves the
 * queue, when both the backlog and the saturated throughput are known. Work is measured in whole
 * queries of an average user. Confined to the event loop. See journal/admission.md.
 */
final class AdmissionController {
  /** A query, as admission sees it. */
  interface Applicant {
    /** Starts the query on {@code fraction} of all partitions. */
    void admitQuery(double fraction);

    /** Fails the query, because even its smallest sample cannot finish in time. */
    void refuseQuery();

    /** Returns the fraction of all partitions that nodes have queued or are executing. */
    double getOutstandingFraction();

    /** Returns the fraction of all partitions that have returned, summed over the rounds. */
    double getCompletedFraction();
  }

  /** What a query asks for, as fractions of all partitions. */
  record Demand(String user, double minFraction, double maxFraction, long deadlineNanos) {}

  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
  private static final double WINDOW_SECONDS = 0.4;
  private static final double INITIAL_QUERIES_PER_SECOND = 8;

  /** Samples are sized to finish within this share of a query's timeout. */
  private static final double TARGET_TIMEOUT_SHARE = 0.6;

  /** A query leaves the queue after this share of its timeout, even if the window is full. */
  private static final double MAX_WAIT_SHARE = 0.35;

  /** A query is refused if the work ahead of it lasts beyond this share of its timeout. */
  private static final double REFUSAL_TIMEOUT_SHARE = 0.9;

  private static final class Entry {
    final Applicant applicant;
    final Demand demand;
    final double weight;
    final long arrivalNanos;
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
  }

  private final EventLoop eventLoop;
  private final ThroughputEstimator throughput =
      new ThroughputEstimator(INITIAL_QUERIES_PER_SECOND);
  private final UserCosts userCosts = new UserCosts();
  private final List<Entry> waiting = new ArrayList<>();
  private final List<Entry> running = new ArrayList<>();
  private final Map<String, Double> outstandingByUser = new HashMap<>();
  private double outstandingWork;

  /**
   * Estimates the share of nodes that have work, as the largest unfinished share of any query. The
   * time spent waiting for a few slow nodes then hardly lowers the throughput.
   */
  private double utilization;

  private long measurementTimeNanos;
  private boolean isTickScheduled;

  AdmissionController(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    measurementTimeNanos = eventLoop.getTimeNanos();
  }

  void addQuery(Applicant applicant, Demand demand) {
    double weight = userCosts.getWeight(demand.user());
    waiting.add(new Entry(applicant, demand, weight, eventLoop.getTimeNanos()));
    admitQueries();
  }

  /** Removes a waiting or running query. */
  void removeQuery(Applicant applicant) {
    measureProgress();
    waiting.removeIf(entry -> entry.applicant.equals(applicant));
    running.removeIf(entry -> entry.applicant.equals(applicant));
  }

  void recordCost(String user, double nanosPerPartition) {
    userCosts.recordCost(user, nanosPerPartition);
  }

  double getNanosPerPartition(String user) {
    return userCosts.getCost(user);
  }

  private void measureProgress() {
    double previousUtilization = utilization;
    utilization = 0;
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
    throughput.recordInterval(
        Duration.ofNanos(nowNanos - measurementTimeNanos), previousUtilization, completedWork);
    measurementTimeNanos = nowNanos;
  }

  private void addOutstandingWork(Entry entry, double fraction) {
    outstandingWork += entry.weight * fraction;
    utilization = Math.clamp(fraction / entry.sampleFraction, utilization, 1);
    outstandingByUser.merge(entry.demand.user(), entry.weight * fraction, Double::sum);
  }

  private double getOutstandingWork(Entry entry) {
    return outstandingByUser.getOrDefault(entry.demand.user(), 0.0);
  }

  private void admitQueries() {
    measureProgress();
    long nowNanos = eventLoop.getTimeNanos();
    for (Entry entry : List.copyOf(waiting)) {
      if (nowNanos - entry.getTimeNanos(MAX_WAIT_SHARE) >= 0) {
        admitEntry(entry);
      }
    }
    // Counting a user's own work twice leaves half of the window to the others.
    double window = 2 * WINDOW_SECONDS * throughput.getWorkPerSecond();
    while (!waiting.isEmpty()) {
      Entry next =
          waiting.stream()
              .min(
                  Comparator.comparingDouble(this::getOutstandingWork)
                      .thenComparingLong(entry -> entry.demand.deadlineNanos() - nowNanos))
              .orElseThrow();
      // Two queries at once show whether throughput grows with concurrency.
      if (outstandingWork + getOutstandingWork(next) > window && !hasSpareSlot()) {
        break;
      }
      admitEntry(next);
    }
    scheduleTick();
  }

  private boolean hasSpareSlot() {
    return running.stream()
            .filter(entry -> entry.applicant.getOutstandingFraction() > entry.sampleFraction / 4)
            .count()
        < 2;
  }

  private void admitEntry(Entry entry) {
    Demand demand = entry.demand;
    double computedFraction = computeFraction(entry);
    double fraction = Math.clamp(computedFraction, demand.minFraction(), demand.maxFraction());
    boolean isHopeless =
        !hasSpareSlot()
            && computeSpareWork(entry.getTimeNanos(REFUSAL_TIMEOUT_SHARE)) < 0
            && computedFraction < demand.minFraction();
    waiting.remove(entry);
    if (isHopeless) {
      entry.applicant.refuseQuery();
    } else {
      entry.sampleFraction = fraction;
      running.add(entry);
      addOutstandingWork(entry, fraction);
      entry.applicant.admitQuery(fraction);
    }
  }

  /** Returns the further work that the nodes can finish by {@code timeNanos}. */
  private double computeSpareWork(long timeNanos) {
    double seconds = (timeNanos - eventLoop.getTimeNanos()) / 1e9;
    return throughput.getWorkPerSecond() * seconds - outstandingWork;
  }

  /** Divides the spare work among the waiting users with max-min fairness. */
  private double computeFraction(Entry entry) {
    if (waiting.size() == 1 && outstandingWork == 0) {
      // The throughput of earlier queries says little about this one, and nobody competes with it.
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
