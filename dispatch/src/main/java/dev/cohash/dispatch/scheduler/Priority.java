package dev.cohash.dispatch.scheduler;

import java.util.Comparator;

/** The claim of a job to the next free core. The smallest wins. */
record Priority(Phase phase, FairShare.Status userStatus, long key)
    implements Comparable<Priority> {
  /** In order of priority. */
  enum Phase {
    /** Its result is due, so its workers finish the steps that they have. */
    CLOSING,
    /** It is part of a first wave. The key is the time until its deadline. */
    FIRST_WAVE,

    /** It lacks its first sample. The key grows with the core time that it has used. */
    SAMPLING,
    /** It is owed core time by the other jobs of its user. */
    OWED,
    /** It can reach its useful share in time. The key grows with the core time that this needs. */
    NARROWING,
    /** It can become exact in time. The key grows with the core time that it still needs. */
    COMPLETING,
    /** It cannot become exact, but a larger sample narrows its intervals. */
    REFINING,
    /** It is a write, or must be exact and is predicted to fail. */
    BACKGROUND,
  }

  private static final Comparator<Priority> ORDER =
      Comparator.<Priority, Boolean>comparing(priority -> priority.phase != Phase.CLOSING)
          .thenComparing(Priority::userStatus)
          .thenComparing(Priority::phase)
          .thenComparingLong(Priority::key);

  /** Returns this priority without the precedence of a first sample. */
  Priority dropSamplingPrecedence() {
    return phase == Phase.FIRST_WAVE || phase == Phase.SAMPLING
        ? new Priority(Phase.REFINING, userStatus, key)
        : this;
  }

  @Override
  public int compareTo(Priority other) {
    return ORDER.compare(this, other);
  }
}
