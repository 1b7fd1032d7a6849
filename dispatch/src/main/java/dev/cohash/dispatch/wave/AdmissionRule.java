package dev.cohash.dispatch.wave;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Refuses a query only if arrivals exceed the guaranteed rate and burst, and more queries wait for
 * an answer than got one in the last third of its timeout. It counts real answers, because any
 * estimate of the capacity is misled by some fault. Thread-safe.
 */
final class AdmissionRule {
  static final int GUARANTEED_BURST_COUNT = 1_200;
  static final int GUARANTEED_RATE_PER_CORE = 10;

  /** The burst and the rate grow in proportion to a longer timeout than this. */
  private static final long BASE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** Admits a role with few queries, even if the backlog of another gets no answers. */
  private static final int MIN_WAITING_LIMIT = 12;

  private static final int MAX_RECORDED_ANSWER_COUNT = 4_096;

  private final double tokensPerNano;
  private final Deque<Long> answerTimesNanos = new ArrayDeque<>();
  private double tokenCount = GUARANTEED_BURST_COUNT;
  private long refillNanos;
  private final Multiset<String> planningUsers = HashMultiset.create();

  /** The admitted queries of which no wave has started. */
  private RoleLoads waiting = new RoleLoads();

  AdmissionRule(int coreCount, long nowNanos) {
    tokensPerNano = GUARANTEED_RATE_PER_CORE * coreCount / 1e9;
    refillNanos = nowNanos;
  }

  /** Records that a query has got its first answer. */
  synchronized void recordAnswer(long nowNanos) {
    answerTimesNanos.addFirst(nowNanos);
    if (answerTimesNanos.size() > MAX_RECORDED_ANSWER_COUNT) {
      answerTimesNanos.removeLast();
    }
  }

  /** {@code queued} counts the planned queries of which no wave has started, and is retained. */
  synchronized void setQueuedLoads(RoleLoads queued) {
    waiting = queued;
    planningUsers.forEachEntry(waiting::addLoad);
  }

  synchronized void finishPlanning(String user) {
    planningUsers.remove(user);
  }

  /** If the query is admitted, {@link #finishPlanning} must follow. */
  synchronized boolean tryAdmitQuery(String user, long timeoutNanos, long nowNanos) {
    double requiredCount = (double) BASE_TIMEOUT_NANOS / Math.max(BASE_TIMEOUT_NANOS, timeoutNanos);
    double netTokenCount = (nowNanos - refillNanos) * tokensPerNano - requiredCount;
    refillNanos = nowNanos;
    boolean fitsBacklog =
        waiting.hasCapacity(user, 1, MIN_WAITING_LIMIT)
            || waiting.hasCapacity(user, 1, countAnswers(nowNanos - timeoutNanos / 3));
    // A high rate that is being answered does not use up the tokens of a later burst.
    double remainingCount = tokenCount + (fitsBacklog ? Math.max(0, netTokenCount) : netTokenCount);
    tokenCount = Math.clamp(remainingCount, 0, GUARANTEED_BURST_COUNT);
    if (remainingCount < 0) {
      return false;
    }
    planningUsers.add(user);
    waiting.addLoad(user, 1);
    return true;
  }

  private int countAnswers(long startNanos) {
    return (int)
        answerTimesNanos.stream().takeWhile(timeNanos -> timeNanos - startNanos >= 0).count();
  }
}
