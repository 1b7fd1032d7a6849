package dev.cohash.storage;

/** The result of applying a batch to one partition. */
public enum ApplyOutcome {
  /** The replica includes the batch, through this call or an earlier one. */
  APPLIED,
  /** The replica lacks an earlier batch, has diverged, or was dropped as corrupt. */
  BASE_MISMATCH,
  /** The store holds no intact delta of the batch for the partition. */
  DELTA_MISSING,
  /** The deltas are staged, but applying them failed. The replica is unchanged. */
  FAILED
}
