package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import java.util.List;

/** Runs or describes the stages of a {@link ShufflePlanner}. Given parts have equal outputs. */
public interface ShuffleBackend {
  /** The index of the Input whose only value is the index of the current range, a bigint. */
  int RANGE_INDEX_INPUT = -1;

  /**
   * Sends all rows of {@code parts} to their ranges.
   *
   * @return the index of the Input that reads a range
   */
  int exchangeRows(List<Part> parts, ExchangeSink.Partitioning partitioning, int rangeCount);

  /** Returns a leaf for any site with all rows of {@code parts}, in the order of their ranges. */
  PlanNode collectRows(List<Part> parts);

  /**
   * Returns an Input with all rows of {@code parts}, which are in ranges, in the order of those. It
   * is the only leaf of the final plan, which has only projections, filters and limits.
   */
  PlanNode streamRows(List<Part> parts);

  /** Returns a sample of the values of {@code keys} in {@code parts}, sorted by them. */
  KeySample sampleKeys(List<Part> parts, List<SortKey> keys);
}
