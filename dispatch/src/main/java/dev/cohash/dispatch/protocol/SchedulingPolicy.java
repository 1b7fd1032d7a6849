package dev.cohash.dispatch.protocol;

/**
 * What a node needs to schedule a {@link Task} among others.
 *
 * @param queryId random, and the same in all rounds of a query; it seeds the order of the buckets
 * @param user shares each node equally with other users
 * @param sampleShare the share of its work, up to 1, that precedes the completion of other tasks
 * @param minUnitsPerPartition the sampling units into which a bucketed partition is cut at least
 */
public record SchedulingPolicy(
    long queryId, String user, Goal goal, double sampleShare, int minUnitsPerPartition) {
  /** The share of all data that a query reads before any other query is completed. */
  public static final double SAMPLE_FRACTION = 1.0 / 16;

  /**
   * What a part of the data is worth to the query.
   *
   * @param requiresExact whether the task continues past its deadline, until it is canceled
   * @param usefulShare the share of its work below which the answer is expected to be too imprecise
   * @param maxShare the share of each partition's buckets after which the task ends
   */
  public record Goal(boolean requiresExact, double usefulShare, double maxShare) {
    /** A sample gives estimates. */
    public static final Goal ESTIMATE = new Goal(false, 0, 1);

    /** A sample gives only some of the rows, as for a listing or the top customers. */
    public static final Goal PREFER_EXACT = new Goal(false, 1, 1);

    /** A few buckets show how many the query needs. */
    public static final Goal PILOT = new Goal(false, 1, 1.0 / 32);

    /** The query has no answer until these few buckets are read. */
    public static final Goal FIRST_WAVE = new Goal(false, 0, PILOT.maxShare);

    public static final Goal REQUIRE_EXACT = new Goal(true, 1, 1);

    /** Returns whether no wave reads fewer buckets. */
    public boolean isSmallest() {
      return maxShare <= FIRST_WAVE.maxShare;
    }
  }

  /** Returns the policy of a task that belongs to no user's query. */
  public static SchedulingPolicy createInternal() {
    return new SchedulingPolicy(0, "", Goal.REQUIRE_EXACT, 1, 1);
  }
}
