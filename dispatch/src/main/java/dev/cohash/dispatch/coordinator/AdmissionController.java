package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Bounds what the nodes cannot shed by themselves: the messages and the fixed cost of a query on
 * each node that it reaches. It counts queries, and estimates neither costs nor capacity. Confined
 * to the event loop. See journal/bucket-scheduler.md.
 */
final class AdmissionController {
  /** A query, as admission sees it. */
  interface Query {
    /** Starts the query on {@code fraction} of all partitions, or on its smallest sample. */
    void admitQuery(double fraction);

    /** Returns whether responsive nodes still execute or merge a quarter of its sample. */
    boolean isInFlight();

    /** Returns whether the partitions that are known to contribute suffice for an answer. */
    boolean isAnswerable();
  }

  /**
   * The waiting queries and those in flight share this many times all partitions. The work on the
   * nodes is then constant, so by Little's law the samples shrink to what the nodes complete.
   */
  private static final int WINDOW_QUERY_COUNT = 12;

  /** With this many queries in flight and not yet answerable, even the smallest ones are late. */
  private static final int MAX_UNANSWERABLE_COUNT = 48;

  private static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  private final EventLoop eventLoop;
  private final Map<Query, Demand> waiting = new LinkedHashMap<>();
  private final Map<Query, Demand> running = new LinkedHashMap<>();
  private boolean isTickScheduled;
  private volatile int queryCount;

  AdmissionController(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addQuery(Query query, Demand demand) {
    if (!tryAdmitQuery(query, demand)) {
      waiting.put(query, demand);
      scheduleTick();
    }
    queryCount = waiting.size() + running.size();
  }

  /** Returns the number of waiting and running queries. Any thread may call it. */
  int getQueryCount() {
    return queryCount;
  }

  /** Removes a waiting or running query. */
  void removeQuery(Query query) {
    waiting.remove(query);
    running.remove(query);
    queryCount = waiting.size() + running.size();
  }

  /** Returns whether the load explains a late sample, rather than a slow node. */
  boolean isCongested() {
    return !waiting.isEmpty();
  }

  /** Returns whether so many queries lack their answer that further work would only delay all. */
  boolean isSaturated() {
    return running.keySet().stream()
            .filter(query -> query.isInFlight() && !query.isAnswerable())
            .count()
        > WINDOW_QUERY_COUNT;
  }

  private boolean hasOverdueQuery() {
    long nowNanos = eventLoop.getTimeNanos();
    return waiting.values().stream()
        .anyMatch(
            demand -> !demand.requiresExact() && nowNanos - demand.budget().getHalfTimeNanos() > 0);
  }

  private boolean tryAdmitQuery(Query query, Demand demand) {
    // An exact query cannot shrink, so it needs a whole share of the window.
    int limit = demand.requiresExact() ? WINDOW_QUERY_COUNT : MAX_UNANSWERABLE_COUNT;
    Multiset<String> unanswerable =
        collectUsersInFlight(
            demand,
            other ->
                other.getValue().requiresExact() == demand.requiresExact()
                    && !other.getKey().isAnswerable());
    int unanswerableCount = countCompetitors(demand, unanswerable);
    if (unanswerableCount > limit) {
      return false;
    }
    waiting.remove(query);
    Multiset<String> users = collectUsersInFlight(demand, _ -> true);
    waiting.values().forEach(other -> users.add(other.user()));
    // While queries are about to expire in the queue, a larger sample would cost them their
    // answers.
    double fraction =
        2 * unanswerableCount > limit && hasOverdueQuery()
            ? 0
            : (double) WINDOW_QUERY_COUNT / countCompetitors(demand, users);
    running.put(query, demand);
    query.admitQuery(demand.requiresExact() ? 1 : Math.min(fraction, demand.maxFraction()));
    return true;
  }

  /**
   * Returns the user of each selected query in flight. Queries older than the timeout of {@code
   * candidate} do not count, because the nodes let it overtake them.
   */
  private Multiset<String> collectUsersInFlight(
      Demand candidate, Predicate<Map.Entry<Query, Demand>> isSelected) {
    long minStartNanos = eventLoop.getTimeNanos() - candidate.budget().getTimeoutNanos();
    Multiset<String> users = HashMultiset.create();
    for (Map.Entry<Query, Demand> entry : running.entrySet()) {
      if (entry.getValue().budget().startNanos() - minStartNanos >= 0
          && entry.getKey().isInFlight()
          && isSelected.test(entry)) {
        users.add(entry.getValue().user());
      }
    }
    return users;
  }

  /**
   * Counts {@code candidate} and the queries of {@code users}. Another user counts for at most as
   * many as the candidate's own, which is max-min fair.
   */
  private static int countCompetitors(Demand candidate, Multiset<String> users) {
    int ownCount = users.count(candidate.user()) + 1;
    return 1
        + users.entrySet().stream().mapToInt(user -> Math.min(user.getCount(), ownCount)).sum();
  }

  /** Prefers the newest queries, which have the most time left. */
  private void admitWaitingQueries() {
    isTickScheduled = false;
    Set<Map.Entry<String, Boolean>> blocked = new HashSet<>();
    for (Query query : new ArrayList<>(waiting.keySet()).reversed()) {
      Demand demand = requireNonNull(waiting.get(query));
      Map.Entry<String, Boolean> queue = Map.entry(demand.user(), demand.requiresExact());
      if (!blocked.contains(queue) && !tryAdmitQuery(query, demand)) {
        blocked.add(queue);
      }
    }
    scheduleTick();
  }

  private void scheduleTick() {
    if (!isTickScheduled && !waiting.isEmpty()) {
      isTickScheduled = true;
      eventLoop.scheduleTask(TICK_INTERVAL, this::admitWaitingQueries);
    }
  }
}
