package dev.cohash.estimation;

/**
 * The part of a round's result that an answer uses, within the buckets that the round counted.
 *
 * @param share of the data in those buckets
 * @param isComplete false for any sample, even if {@code share} rounds to 1
 */
public record ResultSample(double share, boolean isComplete) {
  public static final ResultSample COMPLETE = new ResultSample(1, true);
}
