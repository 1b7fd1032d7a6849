package dev.cohash.coordinator.dispatch;

import dev.cohash.common.query.MissingReason;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.Usage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The execution of one fragment, as seen by the coordinator. Confined to the event loop. */
sealed interface Dispatch permits TreeDispatch, ReplicatedDispatch {
  /**
   * A fragment's result before its rows are decoded.
   *
   * @param missing the partitions of which no bucket is counted
   */
  record Outcome(
      List<PartialResult> results,
      PartitionSet included,
      Map<MissingReason, PartitionSet> missing,
      Usage usage) {}

  void startDispatch();

  /** Returns whether nothing more can arrive, or nothing more is needed. */
  boolean isFinished();

  @Nullable RemoteError getError();

  /** Cancels the outstanding work and returns what has arrived. */
  Outcome closeDispatch();
}
