package dev.cohash.dispatch.attempt;

import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Produces the results of one attempt, by executing or aggregating. Confined to the event loop. */
public interface ResultSource {
  /** Starts the work for {@code partitions} and stops all other work. The set only shrinks. */
  void setRequired(PartitionSet partitions);

  /** Moves the deadline to {@code timeNanos} if that is earlier. */
  void limitDeadline(long timeNanos);

  /** Returns the finished results, which are disjoint subsets of the required partitions. */
  List<PartialResult> getResults();

  /** Returns whether waiting longer would add nothing to the next report. */
  boolean isReportDue();

  /** Updates the progress for the last report, which is due after {@code timeout}. */
  default void requestFinalReports(Duration timeout) {}

  /** Undoes {@link #requestFinalReports}, if it has been called. */
  default void resumePolling() {}

  /** Returns whether the progress is still being updated after {@link #requestFinalReports}. */
  default boolean awaitsFinalReports() {
    return false;
  }

  Progress getProgress();

  /** Returns the timings for the next report, which answers a final poll if {@code isFinal}. */
  Timings drainTimings(boolean isFinal);

  @Nullable RemoteError getError();

  /** Stops all work. */
  void closeSource();
}
