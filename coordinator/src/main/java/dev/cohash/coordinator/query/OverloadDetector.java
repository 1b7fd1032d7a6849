package dev.cohash.coordinator.query;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.query.QueryBudget;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Detects that a coordinator has more open queries than it can plan, merge and estimate by their
 * deadlines. Nodes cannot shed that work. Thread-safe. See docs/dispatch.md.
 */
public final class OverloadDetector {
  /** The competition for the coordinator, relative to one query's timeout. */
  enum Load {
    NORMAL,
    /** A burst has just begun, and its first queries have yet to show their cost. */
    UNMEASURED,
    /** The query may lack the core time for its final plan. */
    HIGH,
    /** The queries may also congest the nodes, so that even their smallest samples are slow. */
    SEVERE,
    /** The queries have core time only for their smallest samples. */
    OVERLOADED;

    boolean isHigh() {
      return this != NORMAL && this != UNMEASURED;
    }
  }

  /** Up to this many queries, the admission of their rounds suffices. */
  private static final int MIN_OVERLOAD_COUNT = 48;

  /** The load is high from the count of an overload divided by this. */
  private static final int HIGH_LOAD_DIVISOR = 4;

  /** The core time in which a coordinator merges and estimates some ten thousand groups. */
  private static final long CORE_NANOS_PER_QUERY = Duration.ofMillis(300).toNanos();

  /** The completion rate is measured since a backlog began, over these shares of the timeout. */
  private static final int MIN_WINDOW_DIVISOR = 32;

  private static final int MAX_WINDOW_DIVISOR = 8;

  private static final int MAX_COMPLETION_COUNT = 1_024;

  /** Enough that the cores stay busy while some of these samples wait for the nodes. */
  private static final int SAMPLES_PER_CORE = 4;

  private final int coreCount;
  private final Semaphore samplePermits;
  private final Set<OpenQuery> openQueries = new LinkedHashSet<>();
  private final Queue<Long> completionNanos = EvictingQueue.create(MAX_COMPLETION_COUNT);

  public OverloadDetector(int coreCount) {
    this.coreCount = coreCount;
    samplePermits = new Semaphore(SAMPLES_PER_CORE * coreCount, true);
  }

  /** Counts a query of {@code user} until it is removed. */
  synchronized OpenQuery addQuery(String user, QueryBudget budget) {
    OpenQuery query = new OpenQuery(user, budget);
    openQueries.add(query);
    return query;
  }

  /** A query that was shed says nothing about the rate at which others can complete. */
  synchronized void removeQuery(OpenQuery query, boolean wasShed, long nowNanos) {
    if (openQueries.remove(query) && !wasShed) {
      completionNanos.add(nowNanos);
    }
  }

  /**
   * Any number of competitors is normal if they complete, at the recent rate, within half of the
   * timeout of {@code query}.
   */
  synchronized Load getLoad(OpenQuery query, long nowNanos) {
    long timeoutNanos = query.budget.getTimeoutNanos();
    long overloadCount =
        Math.max(MIN_OVERLOAD_COUNT, timeoutNanos / CORE_NANOS_PER_QUERY * coreCount);
    long highCount = overloadCount / HIGH_LOAD_DIVISOR;
    if (openQueries.size() <= highCount) {
      return Load.NORMAL;
    }
    List<OpenQuery> recent =
        openQueries.stream()
            .filter(other -> nowNanos - other.budget.startNanos() <= timeoutNanos)
            .filter(other -> other.waitCount.get() == 0)
            .toList();
    int competitorCount = countCompetitors(query, recent);
    if (competitorCount <= highCount) {
      return Load.NORMAL;
    }
    long backlogAgeNanos = nowNanos - recent.get((int) highCount).budget.startNanos();
    // A smaller burst needs less time for its smallest samples, so it can be measured for longer.
    long maxWindowNanos = timeoutNanos / MAX_WINDOW_DIVISOR;
    long minWindowNanos =
        Math.clamp(
            maxWindowNanos / competitorCount * overloadCount,
            timeoutNanos / MIN_WINDOW_DIVISOR,
            maxWindowNanos);
    long windowNanos = Math.max(minWindowNanos, Math.min(backlogAgeNanos, maxWindowNanos));
    long completionCount =
        completionNanos.stream().filter(timeNanos -> nowNanos - timeNanos <= windowNanos).count();
    if (competitorCount * windowNanos <= completionCount * timeoutNanos / 2) {
      return Load.NORMAL;
    }
    if (backlogAgeNanos < minWindowNanos) {
      return recent.indexOf(query) < highCount ? Load.NORMAL : Load.UNMEASURED;
    }
    if (competitorCount > overloadCount) {
      return Load.OVERLOADED;
    }
    return 2L * competitorCount > overloadCount ? Load.SEVERE : Load.HIGH;
  }

  /**
   * Runs a smallest sample beside few others, since hundreds of threads would starve the event
   * loop. At {@code maxStartNanos} it starts in any case.
   *
   * @param sample receives an action that releases its permit early
   */
  <T> T runSample(long maxStartNanos, Function<Runnable, T> sample) {
    AtomicBoolean hasPermit =
        new AtomicBoolean(
            Uninterruptibles.tryAcquireUninterruptibly(
                samplePermits, maxStartNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    Runnable releasePermit =
        () -> {
          if (hasPermit.getAndSet(false)) {
            samplePermits.release();
          }
        };
    try {
      return sample.apply(releasePermit);
    } finally {
      releasePermit.run();
    }
  }

  /** Another user counts for at most as many queries as that of {@code query}. */
  private static int countCompetitors(OpenQuery query, List<OpenQuery> recent) {
    Multiset<String> users = HashMultiset.create(Lists.transform(recent, other -> other.user));
    int ownCount = users.count(query.user);
    return users.entrySet().stream().mapToInt(user -> Math.min(user.getCount(), ownCount)).sum();
  }

  /** Compared by identity. */
  static final class OpenQuery {
    private final String user;
    private final QueryBudget budget;
    private final AtomicInteger waitCount = new AtomicInteger();

    private OpenQuery(String user, QueryBudget budget) {
      this.user = user;
      this.budget = budget;
    }

    /** Records that an execution begins or ends a wait, during which the query is no competitor. */
    void recordWait(boolean isWaiting) {
      waitCount.addAndGet(isWaiting ? 1 : -1);
    }
  }
}
