package dev.cohash.common.query;

/** Why a partition is absent from a result. */
public enum MissingReason {
  /** The planned sample excluded it. */
  SAMPLED,
  /** No replica was reachable and current. */
  DOWN,
  /** It was requested, but no replica was known to have started it by the deadline. */
  LATE,
  /** A replica was executing it at the deadline, so its absence may depend on its data. */
  CUT_OFF,
}
