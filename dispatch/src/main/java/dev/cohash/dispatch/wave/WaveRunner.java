package dev.cohash.dispatch.wave;

import dev.cohash.common.error.SqlException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Computes the answers of one query. The scheduler calls it on its event loop, so no method may
 * block. Its owner stops all its work once the query has a result.
 */
public interface WaveRunner<T> {
  /**
   * Starts {@code wave}; called once for each kind, or again after {@link #stopLastWave} or for a
   * retry.
   *
   * @param activityListener receives each change of the wave's activity, on any thread
   */
  CompletableFuture<WaveAnswer<T>> startWave(Wave wave, Consumer<Activity> activityListener);

  /**
   * Starts to answer from a sample of the groups that the last wave gathers. The result is empty if
   * they are few.
   */
  default CompletableFuture<Optional<WaveAnswer<T>>> startGroupSample() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns the phase of the last wave, which has started. */
  default ExecutionPhase getPhase() {
    return ExecutionPhase.OTHER;
  }

  /** Returns whether a smaller answer may be returned although the last wave has {@code error}. */
  default boolean isAvoidableBySample(SqlException error) {
    return false;
  }

  /**
   * Returns why the last wave, which has failed with {@code error} and holds no memory, should run
   * again; empty if the error is final.
   *
   * @param wasConcurrent whether another query of this coordinator was open beside that wave
   */
  Optional<RetryCause> findRetryCause(SqlException error, boolean wasConcurrent);

  /** Returns whether the query is a write, whose retries await the other writes of its role. */
  default boolean isWrite() {
    return false;
  }

  /** Stops the last wave, whose result is then ignored. */
  void stopLastWave();
}
