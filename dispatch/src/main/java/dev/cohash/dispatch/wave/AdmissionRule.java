package dev.cohash.dispatch.wave;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Refuses a query only if arrivals exceed the guaranteed rate and burst, and more queries wait for
 * an answer than got one in the last third of its timeout. It counts real answers, because any
 * estimate of the capacity is misled by some fault. Confined to the scheduler's event loop.
 */
final class AdmissionRule {
  static final int GUARANTEED_BURST_COUNT = 1_200;
  static final int GUARANTEED_RATE_PER_CORE = 10;

  /** Admits a role with few queries, even if the backlog of another gets no answers. */
  private static final int MIN_WAITING_LIMIT = 12;

  private static final int MAX_RECORDED_ANSWER_COUNT = 4_096;

  private final double tokensPerNano;
  private final Deque<Long> answerTimesNanos = new ArrayDeque<>();
  private double tokenCount = GUARANTEED_BURST_COUNT;
  private long refillNanos;

  AdmissionRule(int coreCount, long nowNanos) {
    tokensPerNano = GUARANTEED_RATE_PER_CORE * coreCount / 1e9;
    refillNanos = nowNanos;
  }

  /** Records that a query has got its first answer. */
  void recordAnswer(long nowNanos) {
    answerTimesNanos.addFirst(nowNanos);
    if (answerTimesNanos.size() > MAX_RECORDED_ANSWER_COUNT) {
      answerTimesNanos.removeLast();
    }
  }

  /** {@code waiting} counts the queries of which no wave has started. */
  boolean tryAdmitQuery(Demand demand, Supplier<RoleLoads> waiting, long nowNanos) {
    tokenCount =
        Math.min(GUARANTEED_BURST_COUNT, tokenCount + (nowNanos - refillNanos) * tokensPerNano);
    refillNanos = nowNanos;
    if (tokenCount >= 1) {
      tokenCount--;
      return true;
    }
    // Arrivals above the rate keep the bucket empty, so none of them bypasses the backlog's limit.
    tokenCount = 0;
    long windowNanos = demand.budget().getTimeoutNanos() / 3;
    long answerCount =
        answerTimesNanos.stream()
            .takeWhile(timeNanos -> nowNanos - timeNanos <= windowNanos)
            .count();
    return waiting
        .get()
        .hasCapacity(demand.user(), 1, Math.max(MIN_WAITING_LIMIT, (int) answerCount));
  }
}
