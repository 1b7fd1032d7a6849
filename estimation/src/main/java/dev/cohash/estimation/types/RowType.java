package dev.cohash.estimation.types;

import com.google.common.collect.Comparators;

/** How the rows that are computed for a relation relate to its true rows. */
public enum RowType {
  /** The true rows, whose values may be estimates. */
  COMPLETE,
  /** The seen groups, which are nearly all. */
  MOST_GROUPS,
  /** The seen groups. They represent the unseen ones only in sums of totals. */
  SEEN_GROUPS,
  /** The true rows of a random sample of the families. */
  SAMPLE,
  /** A sample with unequal weights, or of parts of families, which serves only for totals. */
  WEIGHTED_SAMPLE,
  /** The seen groups, weighted so that their count, which is all that is read, is extrapolated. */
  COUNTED_GROUPS,
  /** Rows that estimates or unseen rows select. Each has a status, but no aggregate is sound. */
  BOUNDED;

  boolean isSample() {
    return this == SAMPLE || this == WEIGHTED_SAMPLE;
  }

  /** Returns whether each row is a true row that represents no other. */
  boolean isUnscaled() {
    return compareTo(SEEN_GROUPS) <= 0;
  }

  /** Returns the type of the union of these rows and {@code other}. */
  RowType uniteWith(RowType other) {
    if (this == BOUNDED || other == BOUNDED || isSample() == other.isSample()) {
      return Comparators.max(this, other);
    }
    return this == COMPLETE || other == COMPLETE ? WEIGHTED_SAMPLE : BOUNDED;
  }
}
