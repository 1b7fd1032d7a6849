package dev.cohash.common.query;

import dev.cohash.common.plan.Fragment;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** Runs the fragments of one query, all at one load version and on one planned sample. */
public interface FragmentRunner {
  /**
   * Runs {@code fragment}, and completes when nothing more can arrive or at {@code deadlineNanos},
   * a value of {@link #getTimeNanos}. Missing partitions are not a failure; an error in the query,
   * such as a division by zero, completes the future with a {@code SqlException}.
   */
  CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos);

  /** Returns the time by the only clock that an execution of the query reads. */
  default long getTimeNanos() {
    return System.nanoTime();
  }

  /**
   * Names, before the first fragment runs, partitions that a sample should include beside the
   * random ones. A runner that does not choose its own sample ignores them.
   */
  default void preferPartitions(BitSet partitions) {}

  /** Returns empty if the planned sample is not all of the data, since a shuffle needs that. */
  default Optional<ShuffleRunner> findShuffleRunner() {
    return Optional.empty();
  }

  /**
   * Returns the partition count of the planned sample, if {@link #requirePartitions} can change it.
   */
  default OptionalInt findSampleSize() {
    return OptionalInt.empty();
  }

  /** Names, before the first fragment runs, partitions that replace random ones of the sample. */
  default void requirePartitions(BitSet partitions) {}
}
