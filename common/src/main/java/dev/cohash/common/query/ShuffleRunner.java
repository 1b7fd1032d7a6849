package dev.cohash.common.query;

/** Opens the shuffles of one query. Thread-safe. */
public interface ShuffleRunner {
  ShuffleCosts getCosts();

  /** Returns a shuffle on the live nodes, without those that an earlier shuffle has lost. */
  Shuffle openShuffle();
}
