package dev.cohash.dispatch.attempt;

import com.google.common.collect.Iterables;
import dev.cohash.dispatch.protocol.AttemptTiming;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.engine.profile.OperatorProfile;
import dev.cohash.rpc.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The timings of the attempts of one {@link AttemptGroup}. Confined to the event loop. */
public final class GroupMeter {
  /** Up to this many open attempts are in every report, since one of them will be the last. */
  private static final int MAX_STRAGGLER_COUNT = 4;

  private final List<Attempt> attempts;
  private final long startNanos;

  /** More open attempts are reported at doubling intervals, the next time at this age. */
  private long nextFullReportAgeNanos;

  /** {@code attempts} is a view of all attempts of the group. */
  GroupMeter(List<Attempt> attempts, long startNanos) {
    this.attempts = attempts;
    this.startNanos = startNanos;
  }

  /**
   * Returns the attempts on nodes, at any depth, with times that count from {@code originNanos}.
   */
  public List<AttemptTiming> listTimings(long originNanos, long nowNanos) {
    List<AttemptTiming> timings = new ArrayList<>();
    attempts.forEach(attempt -> attempt.getMeter().collectTimings(originNanos, nowNanos, timings));
    return timings;
  }

  /** Returns the totals of the operators on all peers that have reported. */
  public List<OperatorProfile> mergeOperators() {
    // The attempts on one node report the same totals, and so do two aggregators of one cell.
    Map<Address, List<OperatorProfile>> operatorsByPeer = new LinkedHashMap<>();
    for (Attempt attempt : attempts) {
      Timings timings = attempt.getMeter().getLatestTimings();
      if (timings != null
          && !timings.operators().isEmpty()
          && (attempt.isDirect() || !attempt.getMeter().isCanceled())) {
        operatorsByPeer.merge(attempt.getPeer(), timings.operators(), GroupMeter::selectLater);
      }
    }
    return OperatorProfile.mergeTrees(Iterables.concat(operatorsByPeer.values()));
  }

  private static List<OperatorProfile> selectLater(
      List<OperatorProfile> first, List<OperatorProfile> second) {
    return OperatorProfile.sumCpuNanos(first) > OperatorProfile.sumCpuNanos(second)
        ? first
        : second;
  }

  /** Returns the timings for an aggregator's next report, which omit what it has sent before. */
  Timings drainTimings(long nowNanos, boolean isFinal) {
    long ageNanos = nowNanos - startNanos;
    boolean includesOpen =
        isFinal
            || ageNanos >= nextFullReportAgeNanos
            || attempts.stream().filter(attempt -> attempt.getMeter().isOpen()).count()
                <= MAX_STRAGGLER_COUNT;
    if (includesOpen) {
      nextFullReportAgeNanos = 2 * ageNanos;
    }
    List<AttemptTiming> timings = new ArrayList<>();
    for (Attempt attempt : attempts) {
      AttemptMeter meter = attempt.getMeter();
      if (meter.isOpen() ? includesOpen : !meter.isReported) {
        meter.isReported = !meter.isOpen();
        meter.collectTimings(startNanos, nowNanos, timings);
      }
    }
    return new Timings(ageNanos, 0, null, timings, mergeOperators());
  }
}
