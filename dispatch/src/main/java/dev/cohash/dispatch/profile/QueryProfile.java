package dev.cohash.dispatch.profile;

import dev.cohash.engine.profile.OperatorProfiler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the rounds of all waves of one query, also of those that fail. Thread-safe. */
public final class QueryProfile {
  /** The query log keeps many profiles, and a query may have any number of rounds. */
  private static final int MAX_ROUND_COUNT = 32;

  private final OperatorProfiler coordinatorProfiler;
  private final List<RoundProfile> rounds = new ArrayList<>();
  private int omittedRoundCount;

  /**
   * @param profilesOperators whether each operator is measured too, which slows the query
   */
  public QueryProfile(boolean profilesOperators) {
    coordinatorProfiler = OperatorProfiler.createProfiler(profilesOperators);
  }

  public boolean profilesOperators() {
    return coordinatorProfiler.isEnabled();
  }

  /** Returns the profiler of the merges and plans that run on the coordinator. */
  public OperatorProfiler getCoordinatorProfiler() {
    return coordinatorProfiler;
  }

  public synchronized void addRound(RoundProfile round) {
    if (rounds.size() < MAX_ROUND_COUNT) {
      rounds.add(round);
    } else {
      omittedRoundCount++;
    }
  }

  /** Returns the rounds that have ended, in order of their start. */
  public synchronized List<RoundProfile> listRounds() {
    return rounds.stream().sorted(Comparator.comparingLong(RoundProfile::startNanos)).toList();
  }

  /** Returns the number of later rounds that {@link #listRounds} omits. */
  public synchronized int getOmittedRoundCount() {
    return omittedRoundCount;
  }
}
