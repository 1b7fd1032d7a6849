package dev.cohash.rpc.query;

import dev.cohash.rpc.RemoteError;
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

  Progress getProgress();

  @Nullable RemoteError getError();

  /** Stops all work. */
  void closeSource();
}
